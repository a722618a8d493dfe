package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import no.flette.device.history.HistoryApi;
import no.flette.grid.proto.CheckpointList;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Response;
import org.junit.jupiter.api.Test;

/** One node's wrong clock or wrong report leaves the history correct (I11). */
class HistoryFaultScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void offlineQueriesLeaveNoBarriersThatFailASyncWait() throws IOException {
    writeAndSync(alpha, "plan", "text");
    gamma.setIsolated(true);
    runFor(60);
    for (int count = 0; count < 300; count++) {
      assertThatThrownBy(() -> readHistory(gamma, "plan")).isInstanceOf(IOException.class);
    }
    cluster.getWorld().scheduleTask(Duration.ofSeconds(5), () -> gamma.setIsolated(false));

    gamma.awaitSynced();
  }

  @Test
  void restoreUndoesTheEditOfADeviceWithASlowClock() throws IOException {
    writeAndSync(alpha, "site/plan.dwg", "correct");
    HistoryApi.Time time = markTime();
    gamma.getNode().shiftWallClock(Duration.ofDays(-3));
    writeAndSync(gamma, "site/plan.dwg", "damaged");

    restorePath(beta, "site", time);

    assertEverywhere(Map.of("site/plan.dwg", "correct"));
  }

  @Test
  void restoreFindsTheEditOfADeviceWithAFastClock() throws IOException {
    gamma.getNode().shiftWallClock(Duration.ofDays(3));
    cluster.getServer(0).getNode().shiftWallClock(Duration.ofDays(3));
    cluster.getServer(1).getNode().shiftWallClock(Duration.ofDays(3));
    writeAndSync(gamma, "site/plan.dwg", "correct");
    HistoryApi.Time time = markTime();
    writeAndSync(alpha, "site/plan.dwg", "damaged");

    restorePath(beta, "site", time);

    assertEverywhere(Map.of("site/plan.dwg", "correct"));
  }

  @Test
  void baseFlagOfOneServerHidesNoVersion() throws IOException {
    writeAndSync(alpha, "plan.dwg", "first");
    writeAndSync(alpha, "plan.dwg", "second");
    AtomicInteger flagCount = new AtomicInteger();
    cluster
        .getWorld()
        .getNetwork()
        .setFrameRewriter((sender, message, bytes) -> {
          Frame frame = (Frame) message;
          if (!sender.equals(cluster.getServer(0).getNode())
              || !frame.getResponse().hasCheckpoints()) {
            return bytes;
          }
          CheckpointList.Builder list = CheckpointList.newBuilder();
          for (CheckpointStatus status : frame.getResponse().getCheckpoints().getEntriesList()) {
            list.addEntries(status.toBuilder().setIsBase(true));
            flagCount.incrementAndGet();
          }
          return frame.toBuilder()
              .setResponse(Response.newBuilder().setCheckpoints(list))
              .build()
              .toByteArray();
        });

    runFor(300);

    assertThat(flagCount).hasPositiveValue();
    assertThat(listVersions(beta, "plan.dwg")).hasSize(2);
  }
}
