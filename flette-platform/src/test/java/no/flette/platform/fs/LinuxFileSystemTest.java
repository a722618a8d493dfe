package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import no.flette.platform.fs.Watcher.Event;
import no.flette.platform.fs.Watcher.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LinuxFileSystemTest extends HostFileSystemContract {
  @Override
  FileSystem openFileSystem(Path root) throws IOException {
    return FileSystems.openRoot(root);
  }

  @Test
  void rootMayBeReachedThroughALinkAndCreatedLater() throws IOException {
    Path link = Files.createSymbolicLink(root.resolveSibling("link"), root);
    FileSystem later = FileSystems.openRoot(link.resolve("later"));
    assertThat(later.statPath("")).isNull();
    fileSystem.createDirectory("later");
    later.createDirectory("child");
    assertThat(root.resolve("later/child")).isDirectory();
  }

  /** Like sshfs, procfs has neither a known type nor a block device. */
  @Test
  void unknownTypeWithoutABlockDeviceIsANetworkDrive() throws IOException {
    assertThat(FileSystems.openRoot(Path.of("/proc")).isNetworkDrive()).isTrue();
    assertThat(FileSystems.openRoot(Path.of("/dev/shm")).isNetworkDrive()).isFalse();
  }

  @Test
  void accessTimeShowsOnlyAReadThatPrecedesTheSave() throws Exception {
    runShell("for f in before after never; do echo old > $f; touch -m -d @1 $f; done; sleep 0.05");
    runShell("cat before > /dev/null; sleep 0.05; for f in *; do echo new > $f; done; sleep 0.05");
    runShell("cat after > /dev/null");
    long birthNanos = fileSystem.readBirthNanos("before");
    assumeTrue(birthNanos != 0 && fileSystem.readAccessMillis("before") > birthNanos / 1_000_000);
    long versionNanos = 1_000_000_000;

    assertThat(fileSystem.showsReadOfVersion("before", versionNanos, versionNanos)).isTrue();
    assertThat(fileSystem.showsReadOfVersion("after", versionNanos, versionNanos)).isFalse();
    assertThat(fileSystem.showsReadOfVersion("never", versionNanos, versionNanos)).isFalse();
  }

  @Test
  void treeChangeTimeShowsAMoveIntoALargeTree() throws Exception {
    runShell("mkdir -p a/b/c; touch file; (cd a; seq 50001 | xargs touch); sleep 0.05");
    long changeNanos = fileSystem.readTreeChangeNanos("", "a");
    runShell("mv file a/b/c");
    assertThat(fileSystem.readTreeChangeNanos("", "a")).isGreaterThan(changeNanos);
  }

  @Test
  void treeChangeTimeShowsAMoveBelowInvalidNames() throws Exception {
    runShell("mkdir -p \"$(printf 'a\\377/b\\377/c')\" outside; ln -s ../outside a*/; touch file");
    long changeNanos = fileSystem.readTreeChangeNanos("", "a\ufffd");
    runShell("sleep 0.05; touch outside/file");
    assertThat(fileSystem.readTreeChangeNanos("", "a\ufffd")).isEqualTo(changeNanos);
    runShell("mv file a*/b*/c");
    assertThat(fileSystem.readTreeChangeNanos("", "a\ufffd")).isGreaterThan(changeNanos);
  }

  @Test
  void watcherTellsWhichRenamesAreUnpaired() throws IOException {
    fileSystem.createDirectory("unwatched");
    writeFile("unwatched/file", "a");
    try (var _ = startWatcher("")) {
      writeFile("saved", "b");
      fileSystem.deleteFile("saved");
      writeFile("source", "c");
      fileSystem.renamePath("source", "unwatched/target");
      fileSystem.renamePath("unwatched/file", "target");
      waitForEvent(Watcher.Kind.UNPAIRED_RENAME, "target");
      assertThat(events)
          .filteredOn(event -> event.kind() == Watcher.Kind.UNPAIRED_RENAME)
          .extracting(Watcher.Event::path)
          .containsExactly("source", "target");
    }
  }

  @Test
  void detectsMountPoints() throws IOException {
    assertThat(FileSystems.openRoot(Path.of("/")).statPath("proc").isMountPoint()).isTrue();
  }

  @Test
  void overlongPathIsAnErrorAndNeverAbsent() {
    assertThatIOException()
        .isThrownBy(() -> fileSystem.statPath("directory/".repeat(500) + "file"))
        .withMessageContaining("exceed the limit of 4095");
  }

  @Test
  void listsDirectoryLargerThanTheReadBuffer() throws IOException {
    for (int index = 0; index < 1000; index++) {
      writeFile("x".repeat(200) + index, "");
    }
    assertThat(fileSystem.listDirectory("")).hasSize(1000).doesNotHaveDuplicates();
  }

  @Test
  void detectsWritersButNotReaders() throws IOException {
    writeFile("file", "a");
    try (var _ = Files.newInputStream(root.resolve("file"))) {
      assertThat(fileSystem.probeWriters("file")).isEqualTo(WriterState.CLOSED);
      try (var _ = Files.newOutputStream(root.resolve("file"))) {
        assertThat(fileSystem.probeWriters("file")).isEqualTo(WriterState.OPEN);
      }
    }
  }

  @Test
  void leaseBreaksNeitherTerminateTheProcessNorFailTheWriter() throws Exception {
    writeFile("file", "");
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          executor.submit(() -> {
            runShell("i=0; while [ $i -lt 5000 ]; do printf x >> file; i=$((i + 1)); done");
            return null;
          });
      while (!writer.isDone()) {
        fileSystem.isOpenForWriting("file");
      }
      writer.get();
    }
    assertThat(fileSystem.statPath("file").size()).isEqualTo(5000);
  }

  @Test
  void watcherSeparatesWritingFromClosing() throws IOException {
    try (var _ = startWatcher("")) {
      try (OutputStream output = Files.newOutputStream(root.resolve("file"))) {
        output.write(1);
        waitForEvent(Kind.WRITING, "file");
        assertThat(events).doesNotContain(new Event(Kind.CHANGED, "file"));
      }
      waitForEvent(Kind.CHANGED, "file");
      Files.createLink(root.resolve("hard-link"), root.resolve("file"));
      waitForEvent(Kind.CHANGED, "hard-link");
      assertThat(events)
          .contains(new Event(Kind.CLOSED, "file"))
          .doesNotContain(new Event(Kind.CLOSED, "hard-link"));
    }
  }

  @Test
  void watchSurvivesLateEventsOfThePreviousDirectoryWithItsPath() throws IOException {
    fileSystem.createDirectory("directory");
    try (Watcher watcher = startWatcher("", "directory")) {
      for (int index = 0; index < 100; index++) {
        fileSystem.renamePath("directory", "moved" + index);
        fileSystem.createDirectory("directory");
        watcher.addDirectory("directory");
        writeFile("directory/file" + index, "a");
        waitForEvent(Kind.CHANGED, "directory/file" + index);
      }
    }
  }

  @Test
  void replacedRootCausesOverflowAndCanBeWatchedAgain() throws IOException {
    try (Watcher watcher = startWatcher("")) {
      Files.move(root, root.resolveSibling("moved"));
      waitForEvent(Kind.OVERFLOW, "");
      events.clear();
      Files.createDirectory(root);
      watcher.addDirectory("");
      fileSystem.createDirectory("child");
      waitForEvent(Kind.CHANGED, "child");
      fileSystem.deleteDirectory("child");
      Files.delete(root);
      waitForEvent(Kind.OVERFLOW, "");
    }
  }

  @Test
  void kernelQueueOverflowIsReported() throws IOException {
    Path limitFile = Path.of("/proc/sys/fs/inotify/max_queued_events");
    int queueLimit = Integer.parseInt(Files.readAllLines(limitFile).getFirst());
    writeFile("first", "");
    var batcher = new EventBatcher(getScheduler(), events::addAll);
    try (Watcher watcher = InotifyWatcher.startWatcher(new LinuxRoot(root.toString()), batcher)) {
      watcher.addDirectory("");
      // Blocks the reader thread after its first read. Each iteration queues four events.
      synchronized (batcher) {
        for (int index = 0; index < queueLimit / 4 + 2000; index++) {
          fileSystem.renamePath("first", "second");
          fileSystem.renamePath("second", "first");
        }
      }
      waitForEvent(Kind.OVERFLOW, "");
    }
  }

  @Test
  void spellingCheckAcceptsOnlyStoredNames() throws IOException {
    FileOperations.ensureDirectory(fileSystem, "Bygg/123/Gård");
    var linuxRoot = new LinuxRoot(root.toString());
    assertThat(LinuxSpelling.isExact(linuxRoot, "Bygg/123/Gård")).isTrue();
    assertThat(LinuxSpelling.isExact(linuxRoot, "BYGG/123/Gård")).isFalse();
    assertThat(LinuxSpelling.isExact(linuxRoot, "Bygg/123/gård")).isFalse();
  }
}
