package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that an adoption has hashed is gone before or after it is matched. */
class AdoptedFileScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void powerLossAfterAdoptingAnUnsyncedCopyChangesNothing(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    gamma.getNode().wipe();
    writeAndSync(alpha, "d/file", "text");
    gamma.writeText("d/file", "text");
    gamma.start();
    gamma.awaitSynced();

    gamma.getNode().losePower();
    gamma.start();

    assertEverywhere(Map.of("d/file", "text"));
  }

  @Test
  void deleteOfAnUnmatchedFileSparesALaterVersionWithTheSameBytes() throws IOException {
    gamma.getNode().wipe();
    gamma.writeText("file", "text");
    gamma.setIsolated(true);
    gamma.start();
    runFor(5);
    gamma.getDisk().deleteFile("file");
    runFor(5);
    alpha.writeText("file", "text");
    alpha.awaitAcknowledged();

    gamma.setIsolated(false);

    assertEverywhere(Map.of("file", "text"));
  }
}
