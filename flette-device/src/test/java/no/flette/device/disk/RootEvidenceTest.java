package no.flette.device.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexMetadata;
import no.flette.device.work.QueueBudgets;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RootEvidenceTest {
  private static final List<String> MARKER_NAMES = List.of("root-v1-marker");

  @ParameterizedTest
  @CsvSource({"64, 100, true", "100, 100, false", "136, 100, false", "64, -1, false"})
  void shorterShownLogIsARestoreForAnIndexWithoutAnIdentity(
      long actualSize, long indexedSize, boolean isRestore) throws IOException {
    SimulatedNode node = new SimulatedWorld(1).addNode("device");
    IndexMetadata metadata =
        new FolderIndex(
                node.getEnvironment().scheduler(),
                node.getStores().openStore("index"),
                QueueBudgets.createDefault().cachedEntries())
            .getMetadata();
    metadata.finishRebuild();
    metadata.setRootMarkers(MARKER_NAMES);
    metadata.setShownLogSize(indexedSize);

    RootEvidence evidence = new RootEvidence(MARKER_NAMES, List.of(), null, 0, 0, actualSize);

    assertThat(evidence.findRestoreSign(metadata).isPresent()).isEqualTo(isRestore);
    assertThat(evidence.isOlderThan(metadata)).isEqualTo(isRestore);
  }
}
