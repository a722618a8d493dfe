package no.flette.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.platform.fs.Watcher;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private interface DiskAction {
    void run(SimulatedDisk disk) throws IOException;
  }

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("node");

  @Test
  void powerLossLeavesUnsyncedFileMissingEmptyZeroedOrComplete() throws IOException {
    assertThat(collectPowerLossOutcomes(disk -> writeFile(disk, "a", "xy")))
        .containsExactlyInAnyOrder("", "a=", "a=0", "a=00", "a=x", "a=xy");
  }

  @Test
  void deletedFileThatAPowerLossRestoresIsReadableAgain() throws IOException {
    Set<String> outcomes =
        collectPowerLossOutcomes(disk -> {
          writeFile(disk, "a", "x");
          disk.syncPaths(List.of("a", ""));
          disk.makeUnreadable("a");
          disk.deleteFile("a");
          disk.makeAllReadable();
        });
    assertThat(outcomes).containsExactlyInAnyOrder("", "a=x");
  }

  @Test
  void fileSyncDoesNotPersistDirectoryEntry() throws IOException {
    Set<String> outcomes =
        collectPowerLossOutcomes(disk -> {
          writeFile(disk, "a", "xy");
          disk.syncPaths(List.of("a"));
        });
    assertThat(outcomes).containsExactlyInAnyOrder("", "a=xy");
  }

  @Test
  void powerLossKeepsSyncedFileAndMayRevertOverwrite() throws IOException {
    Set<String> outcomes =
        collectPowerLossOutcomes(disk -> {
          writeFile(disk, "a", "x");
          disk.syncPaths(List.of("a", ""));
          writeFile(disk, "a", "y");
        });
    assertThat(outcomes).containsExactlyInAnyOrder("a=x", "a=y");
  }

  @Test
  void powerLossNeverLosesOrDuplicatesReplacedFile() throws IOException {
    Set<String> outcomes =
        collectPowerLossOutcomes(disk -> {
          writeFile(disk, "source", "n");
          writeFile(disk, "target", "o");
          disk.syncAll();
          disk.createDirectory("d");
          disk.replaceFile("source", "target", "d/old");
        });
    assertThat(outcomes)
        .containsExactlyInAnyOrder("source=n target=o", "source=o target=n", "d/old=o target=n");
  }

  @Test
  void independentDirectoryOperationsPersistInAnyOrder() throws IOException {
    Set<String> outcomes =
        collectPowerLossOutcomes(disk -> {
          writeFile(disk, "a", "");
          writeFile(disk, "b", "");
        });
    assertThat(outcomes).containsExactlyInAnyOrder("", "a=", "b=", "a= b=");
  }

  @Test
  void macosFoldsNamesButStatRequiresExactSpelling() throws IOException {
    node.setFileSystemProfile(FileSystemProfile.MACOS);
    SimulatedDisk disk = node.getDisk("disk");
    writeFile(disk, "M\u00e5l", "x");
    assertThat(disk.statPath("ma\u030al")).isNull();
    assertThatThrownBy(() -> disk.createDirectory("ma\u030al"))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void windowsBlocksRenameOnlyForHandlesOfOtherPrograms() throws IOException {
    node.setFileSystemProfile(FileSystemProfile.WINDOWS);
    SimulatedDisk disk = node.getDisk("disk");
    writeFile(disk, "a", "x");
    try (FileHandle _ = node.getFileSystem("disk").openFile("a", OpenMode.READ)) {
      disk.renamePath("a", "b");
    }
    try (FileHandle _ = disk.openFile("b", OpenMode.READ)) {
      assertThatThrownBy(() -> disk.renamePath("b", "c")).hasMessageContaining("sharing violation");
    }
    assertThatThrownBy(() -> writeFile(disk, "con.txt", "")).hasMessageContaining("reserves");
  }

  @Test
  void fullDiskWritesPrefixAndFails() throws IOException {
    SimulatedDisk disk = node.getDisk("disk");
    disk.setUsableBytes(2);
    assertThatThrownBy(() -> writeFile(disk, "a", "xyz")).hasMessageContaining("No space");
    assertThat(describeFiles(disk)).isEqualTo("a=xy");
  }

  @Test
  void watcherReportsRegisteredDirectoriesOnly() throws IOException {
    SimulatedDisk disk = node.getDisk("disk");
    disk.createDirectory("d");
    List<Watcher.Event> events = new ArrayList<>();
    disk.createWatcher(node.getEnvironment().scheduler(), events::addAll).addDirectory("");
    writeFile(disk, "a", "x");
    disk.renamePath("a", "d/a");
    world.runFor(Duration.ofSeconds(1));
    assertThat(events)
        .containsExactly(
            new Watcher.Event(Watcher.Kind.WRITING, "a"),
            new Watcher.Event(Watcher.Kind.CHANGED, "a"),
            new Watcher.Event(Watcher.Kind.UNPAIRED_RENAME, "a"),
            new Watcher.Event(Watcher.Kind.REMOVED, "a"));
  }

  @Test
  void snapshotClonesDiskToAnotherNode() throws IOException {
    writeFile(node.getDisk("disk"), "a", "x");
    SimulatedNode.Snapshot snapshot = node.takeSnapshot();
    writeFile(node.getDisk("disk"), "a", "y");
    SimulatedNode clone = world.addNode("clone");
    clone.restoreSnapshot(snapshot);
    assertThat(describeFiles(clone.getDisk("disk"))).isEqualTo("a=x");
  }

  private static Set<String> collectPowerLossOutcomes(DiskAction action) throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 1000; seed++) {
      SimulatedNode node = new SimulatedWorld(seed).addNode("node");
      action.run(node.getDisk("disk"));
      node.losePower();
      outcomes.add(describeFiles(node.getDisk("disk")));
    }
    return outcomes;
  }

  private static String describeFiles(SimulatedDisk disk) throws IOException {
    List<String> files = new ArrayList<>();
    for (var entry : disk.listRecursively().entrySet()) {
      if (entry.getValue().type() == FileStat.Type.FILE) {
        String content = new String(disk.readFile(entry.getKey()), UTF_8);
        files.add(entry.getKey() + "=" + content.replace('\0', '0'));
      }
    }
    return String.join(" ", files);
  }

  private static void writeFile(SimulatedDisk disk, String path, String content)
      throws IOException {
    disk.writeFile(path, content.getBytes(UTF_8));
  }
}
