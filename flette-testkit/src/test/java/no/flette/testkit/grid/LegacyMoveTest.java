package no.flette.testkit.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.Lineage;
import no.flette.core.LogRecord;
import no.flette.grid.content.Upload;
import no.flette.platform.Lane;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An offline device deletes entries, and then merges a rename that an earlier release wrote. */
class LegacyMoveTest {
  private final Map<FileId, DotSet> versionDotsByNode = new HashMap<>();
  private TestClient writer;

  @ParameterizedTest
  @CsvSource({
    "false, Draft/a, Draft Draft/b",
    "false, Draft,   Draft Draft/b",
    "true,  Draft,   Final Final/a",
    "true,  Draft/a, Final"
  })
  void renamedEntrySurvivesItsDelete(
      boolean movesDirectory, String deletedPath, String expectedPaths) throws IOException {
    SimulatedCluster cluster = TestClient.startServers(10);
    writer = new TestClient(cluster, 2);
    Upload upload = writer.uploadFiles(Lane.BULK, TestClient.generateBytes(100));
    FileId directory = createEntry("Draft", new Item.Directory(), List.of());
    FileId file =
        createEntry(
            "Draft/a", new Item.File(upload.getContents().getFirst(), 0, false), List.of(upload));
    SimulatedDevice deleter = cluster.getDevice(0);
    deleter.startProcess();
    cluster.getDevice(1).startProcess();
    cluster.awaitSynced();
    deleter.setIsolated(true);
    cluster.getWorld().runFor(Duration.ofMinutes(1));
    deleter.getDisk().deleteRecursively(deletedPath);
    if (movesDirectory) {
      moveEntry(directory, "Final", 0);
      moveEntry(file, "Final/a", 1);
    } else {
      moveEntry(file, "Draft/b", 0);
    }
    cluster.getWorld().runFor(Duration.ofMinutes(1));

    deleter.setIsolated(false);
    cluster.getWorld().runFor(Duration.ofMinutes(1));

    for (SimulatedDevice device : List.of(deleter, cluster.getDevice(1))) {
      assertThat(device.listEntries()).containsOnlyKeys(expectedPaths.split(" ", -1));
    }
  }

  /** Any dot serves as that of the creation, which this record then edits. */
  private FileId createEntry(String path, Item item, List<Upload> uploads) throws IOException {
    FileId node = new FileId(path, new Dot(1, path.length()));
    Lineage lineage = new Lineage(node.nonce(), null);
    Change save = new Change.Save(item, 0, 0, DotSet.EMPTY, List.of(), lineage);
    versionDotsByNode.put(node, commitRecord(node, path, save, uploads));
    return node;
  }

  private void moveEntry(FileId node, String targetPath, int depth) throws IOException {
    Change move =
        new Change.Location(node.homePath(), 1 - depth, depth, versionDotsByNode.get(node), 1);
    commitRecord(node, targetPath, move, List.of());
  }

  private DotSet commitRecord(FileId node, String path, Change change, List<Upload> uploads)
      throws IOException {
    boolean isSave = change instanceof Change.Save;
    LogRecord record =
        new LogRecord(
            LegacyRecords.createChain(node, path),
            change,
            0,
            isSave,
            DotSet.EMPTY,
            DotSet.EMPTY,
            DotSet.EMPTY,
            DotSet.EMPTY,
            isSave ? null : node.homePath());
    return writer
        .commitSegment(writer.prepareSegment(List.of(record), uploads))
        .segment()
        .getDots();
  }
}
