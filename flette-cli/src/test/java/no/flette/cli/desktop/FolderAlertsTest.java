package no.flette.cli.desktop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import no.flette.device.claims.FileClaim;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FolderAlertsTest {
  private final FolderAlerts alerts = new FolderAlerts("a");

  @Test
  void conflictIsReportedOnceAndALaterOneAfterTheInterval() {
    assertThat(addSample(0, null, "one")).containsExactly("a/one");
    assertThat(addSample(5, null, "two")).isEmpty();
    assertThat(addSample(30, null, "two")).containsExactly("a/two");
    assertThat(addSample(90, null, "two")).isEmpty();
  }

  @Test
  void saveProblemIsReportedOnceAndOnlyIfItLasts() {
    assertThat(addSample(0, "offline")).isEmpty();
    assertThat(addSample(25, null)).isEmpty();
    assertThat(addSample(30, "offline")).isEmpty();
    assertThat(addSample(60, "offline")).containsExactly("a: offline");
    assertThat(addSample(120, "offline")).isEmpty();
  }

  @Test
  void claimOfAnOpenDocumentIsReportedOnce() {
    FileClaim claim = new FileClaim("plan.dwg", "d001", "", 1, 2, false, false);
    FolderAlerts.Sample sample =
        new FolderAlerts.Sample(
            0, List.of(), List.of(), List.of(), List.of(claim), List.of(), null);

    assertThat(alerts.addSample(sample, 0))
        .map(Alert::body)
        .containsExactly("a/plan.dwg is claimed by d001");
    assertThat(alerts.addSample(sample, 1)).isEmpty();
  }

  private List<String> addSample(int seconds, @Nullable String problem, String... conflictPaths) {
    FolderAlerts.Sample sample =
        new FolderAlerts.Sample(
            conflictPaths.length,
            List.of(conflictPaths),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            problem);
    return alerts.addSample(sample, TimeUnit.SECONDS.toNanos(seconds)).stream()
        .map(Alert::body)
        .toList();
  }
}
