package no.flette.device.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.merged.IndexMetadata;
import no.flette.device.index.migration.IndexMigration;
import no.flette.device.index.rows.RootBinding;
import no.flette.device.index.rows.RootIdentity;
import no.flette.device.work.QueueBudgets;
import no.flette.grid.FolderId;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RootEvidenceTest {
  private static final List<String> MARKER_NAMES = List.of("root-v1-marker");

  @ParameterizedTest
  @CsvSource({"64, 100, true", "100, 100, false", "136, 100, false", "64, -1, false"})
  void shorterShownLogIsARestoreForAnIndexWithoutAnIdentity(
      long actualSize, long indexedSize, boolean isRestore) throws IOException {
    SimulatedNode node = new SimulatedWorld(1).addNode("device");
    IndexMetadata metadata = openIndex(node).getMetadata();
    metadata.finishRebuild();
    metadata.setRootMarkers(MARKER_NAMES);
    metadata.setShownLogSize(indexedSize);

    RootEvidence evidence =
        new RootEvidence(MARKER_NAMES, List.of(), null, 0, 0, 0, actualSize, false);

    assertThat(evidence.findRestoreSign(metadata).isPresent()).isEqualTo(isRestore);
    assertThat(evidence.isOlderThan(metadata)).isEqualTo(isRestore);
  }

  @ParameterizedTest
  @CsvSource({
    "unchanged, 1000000100, 7, 8, false",
    "copied with its birth time, 1000000100, 7, 9, true",
    "remounted, 1000000100, 17, 18, false",
    "renamed on FAT, 1010000000, 7, 9, false"
  })
  void markerWithAnotherInodeIsACopy(
      String history, long birthNanos, long identityInode, long markerInode, boolean isRestore) {
    List<String> names =
        List.of(MarkerNames.createName(new FolderId(1), List.of(), new SplittableRandom(1)));
    RootBinding binding =
        new RootBinding(names, new RootIdentity(7, 1, birthNanos), 0, birthNanos, 8, "");
    RootEvidence evidence =
        new RootEvidence(
            names,
            List.of(),
            new RootIdentity(identityInode, 1, birthNanos),
            0,
            birthNanos,
            markerInode,
            0,
            false);
    assertThat(evidence.findRestoreSign(binding).isPresent()).as(history).isEqualTo(isRestore);
  }

  @Test
  void storeThatWasCopiedWithItsBirthTimeIsNoOriginal() throws IOException {
    SimulatedNode node = new SimulatedWorld(1).addNode("device");
    FolderIndex index = openIndex(node);
    index.recordStoreInode();
    index.close();
    assertThat(openIndex(node).hasOriginalStore()).isTrue();
    node.restoreStoresWithBirthTimes(node.takeSnapshot());
    assertThat(openIndex(node).hasOriginalStore()).isFalse();
  }

  private static FolderIndex openIndex(SimulatedNode node) throws IOException {
    return new FolderIndex(
        node.getEnvironment().scheduler(),
        node.getStores().openStore("index"),
        QueueBudgets.createDefault().cachedEntries(),
        IndexMigration.createMigration(node.getEnvironment().clock()));
  }
}
