package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/**
 * {@code gamma} joins with an old copy while it can read a checkpoint, but only a part of the log.
 */
class JoinOutageScenarioTest extends BaseSpoolScenarioTest {
  @Test
  void oldFilesAreMatchedAfterTheOutage() throws IOException {
    gamma.getNode().crashNode();
    gamma.getNode().wipeStores();
    gamma.getDisk().replaceRoot();
    for (int index = 0; index < 8; index++) {
      gamma.writeText("old/" + index, "deleted " + index);
      alpha.writeText("old/" + index, "deleted " + index);
      alpha.awaitAcknowledged();
    }
    alpha.getDisk().deleteRecursively("old");
    for (int index = 0; index < 400; index++) {
      alpha.writeText("Import/" + index, "");
    }
    runFor(200);
    cluster
        .getServers()
        .subList(0, SERVER_COUNT - 3)
        .forEach(server -> server.getNode().crashNode());
    gamma.startProcess();
    runFor(300);
    cluster.startServers();
    syncAfterDelay();
    assertThat(alpha.listEntries()).doesNotContainKey("old");
    assertThat(gamma.listEntries()).doesNotContainKey("old");
  }
}
