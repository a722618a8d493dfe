package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ten minutes of ordinary use on devices whose clocks differ. */
class SteadyUseScenarioTest extends BaseScenarioTest {
  private static final Duration DURATION = Duration.ofMinutes(10);
  private static final Duration MAX_WAIT = Duration.ofSeconds(60);
  private static final int DOCUMENT_COUNT = 12;
  private static final int FRAME_COUNT = 300;

  private record PendingWait(
      SimulatedDevice device, int startSeconds, CompletableFuture<?> result) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyWaitEndsWithinAMinute(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    beta.getNode().shiftWallClock(Duration.ofSeconds(60));
    gamma.getNode().shiftWallClock(Duration.ofSeconds(-45));
    for (int index = 0; index < FRAME_COUNT; index++) {
      for (String directory : List.of("cache/", "render/", "photos/")) {
        alpha.writeText(directory + index, directory + index);
      }
    }
    syncAfterDelay();

    Random random = new Random(seed);
    List<PendingWait> waits = new ArrayList<>();
    for (int seconds = 0; seconds < DURATION.toSeconds(); seconds++) {
      saveDocument(seconds, random);
      if (seconds % 2 == 0) {
        int index = seconds / 2;
        alpha.getDisk().deleteFile("cache/" + index);
        beta.writeText("render/" + index, "render/" + index);
        gamma.getDisk().renamePath("photos/" + index, "photos/site" + index);
      }
      for (SimulatedDevice device :
          seconds % 10 == 0 ? cluster.getDevices() : List.<SimulatedDevice>of()) {
        waits.add(new PendingWait(device, seconds, device.getProgram().awaitSynced()));
      }
      runFor(1);
      for (PendingWait wait : waits) {
        if (seconds + 1 - wait.startSeconds() == MAX_WAIT.toSeconds()) {
          assertThat(wait.result()).as("%s", wait).isCompleted();
        }
      }
    }
    runFor((int) MAX_WAIT.toSeconds());

    assertThat(waits).allSatisfy(wait -> assertThat(wait.result()).isCompleted());
    assertEverywhere(alpha.readAllTexts());
    assertThat(alpha.readAllTexts()).hasSize(2 * FRAME_COUNT + DOCUMENT_COUNT);
  }

  /** The devices take turns on each document every two minutes, with a pause for the handover. */
  private void saveDocument(int seconds, Random random) throws IOException {
    if (seconds % 120 < 70) {
      int index = random.nextInt(DOCUMENT_COUNT);
      // Few distinct contents, so that many saves are undos.
      cluster
          .getDevice((index + seconds / 120) % 3)
          .writeText("plan" + index, "revision " + random.nextInt(6));
    }
  }
}
