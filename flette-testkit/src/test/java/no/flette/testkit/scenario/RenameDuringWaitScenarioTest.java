package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.platform.Scheduler;
import org.junit.jupiter.api.Test;

/** A wait covers what was acknowledged before it, also if a later rename moves that. */
class RenameDuringWaitScenarioTest extends BaseScenarioTest {
  @Test
  void syncWaitCoversAnInstallBelowARenamedDirectory() throws IOException {
    writeAndSync(alpha, "D/a", "first");
    runFor(5);
    setPaused(beta, true);
    alpha.writeText("D/b", "second");
    alpha.awaitAcknowledged();
    AtomicBoolean isInstalled = new AtomicBoolean();
    Scheduler scheduler = beta.getEnvironment().scheduler();
    scheduler.execute(() ->
        scheduler.observeFuture(
            beta.getProgram().awaitSynced(),
            _ -> isInstalled.set(beta.listEntries().containsKey("F/b"))));
    runFor(1);

    beta.getDisk().renamePath("D", "F");
    cluster.getWorld().runFor(Duration.ofMillis(100));
    setPaused(beta, false);
    runFor(10);

    assertThat(isInstalled).isTrue();
  }
}
