package no.flette.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalRunTest {
  @Test
  void keepsEveryPromiseInAShortRunWithFaults(@TempDir Path path) throws IOException {
    PlanOptions options = new PlanOptions();
    options.duration = Duration.ofSeconds(25);
    options.serverCount = 12;
    options.deviceCount = 3;
    options.burstFileCount = 300;
    RunDirectory directory = new RunDirectory(path);
    options.createRun(directory);

    Report report = LocalRun.runPlan(directory, 0);

    assertThat(report.listViolatedPromises()).as(report.toString()).isEmpty();
    assertThat(report.getCheckCount(Promise.P1)).isGreaterThan(options.burstFileCount);
    assertThat(report.getCheckCount(Promise.REPAIR)).isOne();
  }
}
