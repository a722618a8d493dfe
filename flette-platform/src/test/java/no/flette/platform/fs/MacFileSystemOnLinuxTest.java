package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static no.flette.platform.fs.MacAcl.DIRECTORY_INHERIT;
import static no.flette.platform.fs.MacAcl.FILE_INHERIT;
import static no.flette.platform.fs.MacAcl.INHERITED;
import static no.flette.platform.fs.MacAcl.LIMIT_INHERIT;
import static no.flette.platform.fs.MacAcl.ONLY_INHERIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.platform.os.NativeLibrary.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Runs the macOS code with Linux substitutes for {@code renamex_np} and FSEvents. */
@EnabledOnOs(OS.LINUX)
class MacFileSystemOnLinuxTest extends HostFileSystemContract {
  private final Map<String, MacAcl> aclsByName = new HashMap<>();
  private final Set<WriterTable.FileId> writtenFiles = new HashSet<>();
  private boolean hasRenameFlags = true;
  private volatile Watcher inotify;

  @Override
  FileSystem openFileSystem(Path root) {
    return new NioFileSystem(
        root,
        new MacHost() {
          @Override
          Result callRename(Path source, Path target, int flags) {
            // The kernel would let the superuser rename in a read-only directory.
            if (isReadOnly(source.getParent()) || isReadOnly(target.getParent())) {
              return new Result(-1, Errno.EACCES);
            }
            int linuxFlags = flags == RENAME_EXCL ? 1 : 2;
            int base = Descriptor.AT_FDCWD;
            return hasRenameFlags
                ? LIBC.callFunction("renameat2", base, source, base, target, linuxFlags)
                : new Result(-1, ENOTSUP);
          }

          @Override
          Result callDelete(Path file) {
            return file.endsWith("mapped")
                ? new Result(-1, EBUSY)
                : LIBC.callFunction("unlink", file);
          }

          @Override
          Set<WriterTable.FileId> listWrittenFiles() {
            return Set.copyOf(writtenFiles);
          }

          @Override
          Closeable suspendAccessTimes(Path file) throws IOException {
            Object accessTime = Files.getAttribute(file, "lastAccessTime");
            return () -> Files.setAttribute(file, "lastAccessTime", accessTime);
          }

          @Override
          MacAcl readAcl(Path entry) {
            return aclsByName.getOrDefault(entry.getFileName().toString(), MacAcl.EMPTY);
          }

          @Override
          void writeAcl(Path entry, MacAcl acl) {
            aclsByName.put(entry.getFileName().toString(), MacAcl.decodeAcl(acl.encodeAcl()));
          }

          @Override
          public TreeWatch watchTree(Path directory, Consumer<List<Watcher.Event>> listener)
              throws IOException {
            inotify =
                FileSystems.openRoot(root)
                    .createWatcher(
                        getScheduler(),
                        batch -> {
                          watchAllDirectories();
                          listener.accept(batch);
                        });
            watchAllDirectories();
            return inotify::close;
          }
        });
  }

  @Test
  void volumeWithoutRenameFlagsKeepsTheRenameContract() throws IOException {
    hasRenameFlags = false;
    writeFile("source", "new");
    writeFile("target", "old");
    assertThatThrownBy(() -> fileSystem.renamePath("source", "target"))
        .isInstanceOf(FileAlreadyExistsException.class);
    fileSystem.replaceFile("source", "target", "displaced");
    assertThat(readFile("target")).isEqualTo("new");
    assertThat(readFile("displaced")).isEqualTo("old");
  }

  @Test
  void fileIsClosedOnlyIfANewListingLacksItAndNoOtherUserMayWrite() throws IOException {
    List<String> paths = List.of("closed", "open", "shared");
    Path directory = Path.of(fileSystem.getRootPath());
    for (String path : paths) {
      writeFile(path, "text");
      Files.setAttribute(directory.resolve(path), "unix:mode", path.equals("shared") ? 0664 : 0644);
    }
    assertThat(fileSystem.probeWriters("open")).isEqualTo(WriterState.UNKNOWN);
    writtenFiles.add(MacHost.readFileId(directory.resolve("open"), fileSystem.statPath("open")));

    assertThat(fileSystem.selectClosedFiles(paths)).containsExactly("closed");
    assertThat(fileSystem.selectClosedFiles(List.of("missing"))).isEmpty();
  }

  @Test
  void busyFileIsNotDeleted() throws IOException {
    writeFile("mapped", "text");
    writeFile("closed", "text");

    assertThat(fileSystem.isInUse("mapped", "link")).isTrue();
    assertThat(fileSystem.isInUse("closed", "link")).isFalse();
    assertThat(fileSystem.deleteUnlessBusy("mapped", fileSystem.statPath("mapped"))).isFalse();
    assertThat(fileSystem.deleteUnlessBusy("closed", fileSystem.statPath("closed"))).isTrue();

    assertThat(fileSystem.listNames("")).containsExactly("mapped");
  }

  @Test
  void fileThatIsWrittenJustBeforeItsDeleteIsPutBack() throws IOException {
    writeFile("plan", "text");
    FileStat examined = fileSystem.statPath("plan");
    Files.writeString(Path.of(fileSystem.getRootPath(), "plan"), "late save");

    assertThat(fileSystem.deleteUnlessBusy("plan", examined)).isFalse();

    assertThat(readFile("plan")).isEqualTo("late save");
  }

  @Test
  void movedOpenFileIsNotConfusedWithItsSuccessor() throws IOException {
    try (FileHandle file = fileSystem.openFile("file", OpenMode.CREATE_NEW)) {
      fileSystem.renamePath("file", "moved");
      writeFile("file", "successor");
      file.writeBytes(0, ByteBuffer.allocate(3));
      assertThat(file.getStat().size()).isEqualTo(3);
      assertThat(file.getStat().inode()).isEqualTo(fileSystem.statPath("moved").inode());
    }
  }

  @Test
  void eventCallbackReportsVanishedFilesAndLostEvents() throws Throwable {
    writeFile("plan", "a");
    try (Arena arena = Arena.ofConfined()) {
      long[] paths =
          Stream.of(root + "/plan", root + "/a/gone", root + "/", root.getParent().toString())
              .mapToLong(path -> arena.allocateFrom(path).address())
              .toArray();
      MemorySegment flags = arena.allocateFrom(JAVA_INT, 0x1000, 0x300, 0x400, 0x1);
      MemorySegment none = MemorySegment.NULL;
      Linker.nativeLinker()
          .downcallHandle(
              FsEventStream.createCallback(root, events::addAll), FsEventStream.CALLBACK)
          .invokeExact(none, none, 4L, arena.allocateFrom(JAVA_LONG, paths), flags, none);
    }
    assertThat(events)
        .containsExactly(
            new Watcher.Event(Watcher.Kind.CHANGED, "plan"),
            new Watcher.Event(Watcher.Kind.REMOVED, "a/gone"),
            EventBatcher.OVERFLOW);
  }

  @Test
  void successorOfAReadOnlyDirectoryKeepsItsModeAndGetsItsFiles() throws IOException {
    fileSystem.createDirectory("issued");
    writeFile("issued/plan", "first");
    Files.setAttribute(root.resolve("issued"), "unix:mode", 0550);
    fileSystem.createDirectory("archive");
    writeFile("staged", "second");

    fileSystem.inheritAccess("archive", "issued", Permissions.DEFAULT);
    fileSystem.renamePath("issued/plan", "archive/plan");
    fileSystem.replaceFile("staged", "archive/plan", "displaced");
    assertThat(readFile("archive/plan")).isEqualTo("second");
    fileSystem.deleteFile("archive/plan");

    for (String directory : List.of("issued", "archive")) {
      assertThat(Files.getAttribute(root.resolve(directory), "unix:mode")).isEqualTo(040550);
    }
  }

  @Test
  void replacedFileKeepsItsInheritedAclEntries() throws IOException {
    writeFile("plan", "first");
    writeFile("staged", "second");
    aclsByName.put("plan", createAcl(0, INHERITED));
    fileSystem.inheritAccess("staged", "plan", Permissions.DEFAULT);
    assertThat(aclsByName).containsEntry("staged", createAcl(0, INHERITED));
  }

  @Test
  void newEntriesInheritTheAclOfTheirDirectoryOnly() throws IOException {
    fileSystem.createDirectory("issued");
    fileSystem.createDirectory("directory");
    writeFile("file", "new");
    aclsByName.put("file", createAcl(INHERITED, INHERITED, INHERITED));
    int bothTypes = FILE_INHERIT | DIRECTORY_INHERIT;
    aclsByName.put(
        "issued", createAcl(0, bothTypes | ONLY_INHERIT, DIRECTORY_INHERIT | LIMIT_INHERIT));
    fileSystem.inheritAccess("file", "issued/new", Permissions.DEFAULT);
    fileSystem.inheritAccess("directory", "issued/new", Permissions.DEFAULT);
    assertThat(aclsByName)
        .containsEntry("file", createAcl(INHERITED))
        .containsEntry("directory", createAcl(INHERITED | bothTypes, INHERITED));
  }

  /** Returns a list that denies reading, with one entry per element of {@code inheritanceFlags}. */
  private static MacAcl createAcl(int... inheritanceFlags) {
    return new MacAcl(
        0,
        IntStream.of(inheritanceFlags)
            .mapToObj(flags -> new MacAcl.Entry(new UUID(1, 2), flags | 2, 2))
            .toList());
  }

  private static boolean isReadOnly(Path directory) {
    try {
      return ((int) Files.getAttribute(directory, "unix:mode") & 0200) == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void watchAllDirectories() {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path directory :
          paths.filter(path -> Files.isDirectory(path, NOFOLLOW_LINKS)).toList()) {
        inotify.addDirectory(root.relativize(directory).toString());
      }
    } catch (IOException | UncheckedIOException _) {
      // The tree changed, and that change's event repeats the walk.
    }
  }
}
