package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import no.flette.core.Permissions;
import no.flette.platform.EventLoop;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem.OpenMode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Extends the contract with cases that need a real directory. */
abstract class HostFileSystemContract extends FileSystemContract {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path temporaryDirectory;
  Path root;
  private final EventLoop loop = new EventLoop("test", Throwable::printStackTrace);

  FileSystem openFileSystem(Path root) throws IOException {
    return FileSystems.openRoot(root);
  }

  @Override
  protected FileSystem createFileSystem() throws IOException {
    root = Files.createDirectory(temporaryDirectory.toRealPath().resolve("root"));
    return openFileSystem(root);
  }

  @Override
  protected Scheduler getScheduler() {
    return loop;
  }

  @Override
  protected void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - startNanos).as("%s", events).isLessThan(TIMEOUT.toNanos());
      LockSupport.parkNanos(1_000_000);
    }
  }

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @ParameterizedTest
  @CsvSource({"none, false", "own, false", "read, true", "map, true"})
  void hardLinkShowsAForeignReadAfterTheFileIsReplaced(String access, boolean isRead)
      throws IOException {
    assumeTrue(
        fileSystem.recordsReads("scratch"), "the system reports reads, or the volume records none");
    try (FileHandle file = fileSystem.openFile("plan", FileSystem.OpenMode.CREATE_NEW)) {
      file.writeBytes(0, ByteBuffer.allocate(1));
      file.setAttributes(file.getStat().modifiedNanos(), Permissions.DEFAULT);
    }
    long modifiedNanos = fileSystem.statPath("plan").modifiedNanos();
    assertThat(fileSystem.showsRead("plan")).isFalse();
    fileSystem.createHardLink("plan", "link");
    try (FileChannel channel = FileChannel.open(Path.of(fileSystem.getRootPath(), "plan"));
        FileHandle ownFile = fileSystem.openFile("plan", FileSystem.OpenMode.READ);
        Arena arena = Arena.ofConfined()) {
      switch (access) {
        case "own" -> ownFile.readBytes(0, new byte[1], 0, 1);
        case "read" -> channel.read(ByteBuffer.allocate(1));
        case "map" -> channel.map(FileChannel.MapMode.READ_ONLY, 0, 1, arena).load();
        default -> {}
      }
    }
    fileSystem.deleteFile("plan");
    writeFile("plan", "successor");

    assertThat(fileSystem.showsReadOfVersion("link", modifiedNanos, modifiedNanos))
        .isEqualTo(isRead);
    assertThat(fileSystem.listNames("")).containsExactlyInAnyOrder("link", "plan");
  }

  @Test
  void replacedRootIsVisible() throws IOException {
    writeFile("old", "a");
    Files.move(root, root.resolveSibling("moved"));
    assertThat(fileSystem.statPath("")).isNull();
    assertThat(fileSystem.statPath("old")).isNull();
    Files.createDirectory(root);
    writeFile("new", "a");
    assertThat(fileSystem.listDirectory(""))
        .extracting(DirectoryEntry::name)
        .containsExactly("new");
  }

  @Test
  void errorsNameThePathAndTheCause() throws IOException {
    fileSystem.createDirectory("directory");
    writeFile("directory/file", "a");
    assertThatIOException()
        .isThrownBy(() -> fileSystem.deleteDirectory("directory"))
        .withMessage(root.resolve("directory") + ": Directory not empty");
    assertThatIOException()
        .isThrownBy(() -> fileSystem.deleteFile("directory"))
        .withMessage(root.resolve("directory") + ": Is a directory");
    assertThatIOException()
        .isThrownBy(() -> fileSystem.createDirectory("a\ud800"))
        .withMessageContaining("unpaired surrogate");
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void replaceInheritsReadAndWritePermissions() throws IOException {
    writeFile("target", "old");
    Files.setPosixFilePermissions(
        root.resolve("target"), PosixFilePermissions.fromString("rw-rw----"));
    try (FileHandle file = fileSystem.openFile("source", OpenMode.CREATE_NEW)) {
      file.setAttributes(0, true);
    }
    fileSystem.inheritAccess("source", "target", Permissions.of(Permissions.EXECUTABLE));
    fileSystem.replaceFile("source", "target", "displaced");
    assertThat(Files.getPosixFilePermissions(root.resolve("target")))
        .isEqualTo(PosixFilePermissions.fromString("rwxrwx---"));
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void fifoNeverBlocks() throws Exception {
    runShell("mkfifo fifo");
    assertThat(fileSystem.statPath("fifo").type()).isEqualTo(FileStat.Type.OTHER);
    assertThatIOException()
        .isThrownBy(() -> fileSystem.openFile("fifo", OpenMode.READ))
        .withMessageContaining("Not a regular file");
    assertThat(fileSystem.isOpenForWriting("fifo")).isFalse();
    fileSystem.syncPaths(List.of("fifo"));
  }

  @Test
  @DisabledOnOs({OS.WINDOWS, OS.MAC})
  void invalidUtf8NameIsListedWithOnlyItsChangeTime() throws Exception {
    runShell("touch \"$(printf 'a\\377')\"");
    runShell("ln a* link");
    long changeNanos = fileSystem.statPath("link").changeNanos();
    assertThat(fileSystem.listDirectory(""))
        .hasSize(2)
        .startsWith(new DirectoryEntry("a\ufffd", null, changeNanos));
  }

  void runShell(String command) throws Exception {
    Process process = new ProcessBuilder("sh", "-c", command).directory(root.toFile()).start();
    assertThat(process.waitFor()).isZero();
  }
}
