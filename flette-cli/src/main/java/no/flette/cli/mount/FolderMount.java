package no.flette.cli.mount;

import static no.flette.cli.mount.ErrnoException.callLibc;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Home;
import no.flette.cli.setup.SelectionEditor;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.os.NativeLibrary;
import no.flette.platform.os.OperatingSystem;
import org.cryptomator.jfuse.api.Fuse;
import org.cryptomator.jfuse.api.FuseBuilder;
import org.cryptomator.jfuse.api.FuseMountFailedException;

/** Shows one folder with files on demand at a mount point, through FUSE on Linux. */
public final class FolderMount {
  public static final String DEFAULT_LIBRARY = "libfuse3.so.3";

  /** Cached attributes would cut a file whose installed version is larger than the listed one. */
  private static final String OPTIONS =
      "attr_timeout=0,entry_timeout=0,max_threads=64,default_permissions,auto_unmount,subtype=flette";

  private static final int CONTEXT_PID_OFFSET = 16;
  private static final int DL_INFO_POINTER_COUNT = 4;
  private static final int MAX_PATH_BYTES = 4096;
  private static final Duration UNMOUNT_POLL_INTERVAL = Duration.ofMillis(500);

  private FolderMount() {}

  /** Mounts the folder, runs {@code onMounted}, and returns after the mount has been removed. */
  public static void runMount(
      Home home,
      String name,
      Path mountPoint,
      String libraryName,
      Runnable onMounted,
      Consumer<String> reportError)
      throws IOException {
    if (OperatingSystem.CURRENT != OperatingSystem.LINUX) {
      throw new IOException("the mount needs Linux; use 'flette open' or the web page instead");
    }
    SelectionEditor folder = SelectionEditor.openFolder(home, name);
    if (!DeviceSettings.readSettings(home)
        .cacheBytesByFolderName()
        .containsKey(folder.folderName())) {
      throw new IOException(
          "%s has all files already; 'flette folder on-demand' changes that"
              .formatted(folder.root()));
    }
    Path directory = requireMountPoint(home, mountPoint);
    AbsentTree absent = new AbsentTree(new DeviceClient(home), folder.folderName());
    absent.listNames("");
    NativeLibrary library = NativeLibrary.loadLibrary(libraryName);
    FuseBuilder builder = Fuse.builder();
    builder.setLibraryPath(findLibraryPath(library, libraryName));
    // The kernel has already applied the umask of the calling application.
    callLibc("umask", 0);
    IntSupplier getCallerId = () -> getCallerId(library);
    HiddenFiles hiddenFiles = new HiddenFiles(folder.root(), getCallerId, reportError);
    Fuse fuse =
        builder.build(
            new MountOperations(
                new OverlayTree(folder.root(), absent, hiddenFiles, reportError),
                new ConfiguredRoot(home, folder.folderName(), folder.root()),
                builder.errno(),
                getCallerId,
                reportError));
    String sourceName = MountTable.createSourceName(home);
    try {
      fuse.mount("flette", directory, "-o", OPTIONS + ",fsname=" + sourceName);
      onMounted.run();
      while (!MountTable.listMountPoints(sourceName).isEmpty()) {
        Thread.sleep(UNMOUNT_POLL_INTERVAL);
      }
    } catch (FuseMountFailedException | InterruptedException error) {
      throw new IOException(
          "the mount at %s failed: %s".formatted(directory, error.getMessage()), error);
    }
  }

  private static Path requireMountPoint(Home home, Path mountPoint) throws IOException {
    removeStaleMount(mountPoint.toAbsolutePath());
    Path directory = FileSystems.canonicalizePath(mountPoint.toAbsolutePath());
    if (DeviceSettings.readSettings(home).rootsByFolderName().values().stream()
        .anyMatch(directory::startsWith)) {
      throw new IOException("the mount point %s is inside a working copy".formatted(directory));
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
      if (entries.findAny().isPresent()) {
        throw new IOException("the mount point %s is not empty".formatted(directory));
      }
    }
    return directory;
  }

  /** libfuse's {@code auto_unmount} can miss a crash, after which the mount point has no status. */
  private static void removeStaleMount(Path mountPoint) throws IOException {
    if (!Files.exists(mountPoint) && !Files.notExists(mountPoint)) {
      new ProcessBuilder("fusermount3", "-u", "-z", "--", mountPoint.toString())
          .inheritIO()
          .start()
          .onExit()
          .join();
    }
  }

  /** jfuse needs the absolute path, which the dynamic linker reports for a symbol. */
  private static String findLibraryPath(NativeLibrary library, String name) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(ValueLayout.ADDRESS, DL_INFO_POINTER_COUNT);
      callLibc("dladdr", library.findSymbol("fuse_get_context"), info);
      return info.get(ValueLayout.ADDRESS, 0).reinterpret(MAX_PATH_BYTES).getString(0);
    } catch (IllegalArgumentException error) {
      throw new IOException(
          "cannot load %s; install the package fuse3, or name the library with --library"
              .formatted(name),
          error);
    }
  }

  private static int getCallerId(NativeLibrary library) {
    return MemorySegment.ofAddress(library.callFunction("fuse_get_context").value())
        .reinterpret(CONTEXT_PID_OFFSET + Integer.BYTES)
        .get(ValueLayout.JAVA_INT, CONTEXT_PID_OFFSET);
  }
}
