package no.flette.cli.command;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import no.flette.cli.api.Deadline;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.home.HomeLock;
import no.flette.cli.home.NodeKind;
import no.flette.cli.mount.MountTable;
import no.flette.device.DeviceApi.Status;
import no.flette.platform.Errors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "wait",
    description = {
      "Wait until local changes are saved, or until the device is up to date.",
      "Exits with code 1 if an error blocks a local change, or if 'synced' finds the disk full."
          + " Open, ignored and unsyncable files are only listed. The daemon may restart meanwhile."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class WaitCommand extends HomeCommand {
  /** About 31 years, and the meaning of an omitted timeout. */
  private static final double MAX_TIMEOUT_SECONDS = 1e9;

  /** Bounds the query that explains a timeout. */
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);

  @Option(
      names = "--until",
      required = true,
      paramLabel = "CONDITION",
      description = {
        "acknowledged: every change made before the call is saved on 10 servers.",
        "synced: also, everything acknowledged anywhere before the call is in the working copy."
      })
  WaitCondition condition;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Exit with code 1 after this time. Default: no limit.")
  BigDecimal timeoutOption = BigDecimal.valueOf(MAX_TIMEOUT_SECONDS);

  @Override
  void runCommand() throws IOException {
    // A double option would accept '1d' as the literal 1.0.
    double timeoutSeconds = timeoutOption.doubleValue();
    if (timeoutSeconds < 0) {
      throw createUsageError("--timeout must be at least 0, found " + timeoutSeconds);
    }
    getHome().requireConfigFile(NodeKind.DEVICE);
    if (HomeLock.findDaemon(getHome()).isEmpty()) {
      printLine("waiting for a daemon to start in " + getHome());
    }
    DeviceClient client = createDeviceClient();
    Duration timeout =
        Duration.ofMillis(Math.round(Math.min(timeoutSeconds, MAX_TIMEOUT_SECONDS) * 1000));
    Deadline deadline = new Deadline(timeout);
    MountTable.flushMounts(getHome(), deadline);
    Optional<Status> reached;
    try (ProgressBar bar = createProgressBar()) {
      if (bar.isEnabled()) {
        Thread.startVirtualThread(() -> showProgress(client, bar));
      }
      reached = client.waitForStatus(condition, deadline.getRemaining());
    }
    if (reached.isEmpty()) {
      throw new IOException(
          "not %s after %s seconds: %s"
              .formatted(condition, timeoutSeconds, describeState(client)));
    }
    reached
        .get()
        .folders()
        .forEach((name, folder) -> {
          StatusText.formatProblems(name, folder).forEach(this::printLine);
          folder.warnings().stream()
              .filter(warning -> warning.path().isEmpty())
              .forEach(
                  warning -> printLine("warning for %s/: %s".formatted(name, warning.reason())));
        });
    printLine(condition.toString());
  }

  /** Polls until the bar is closed. The total is unknown, so the largest backlog stands for it. */
  private void showProgress(DeviceClient client, ProgressBar bar) {
    long peakCount = 0;
    while (bar.isEnabled()) {
      LockSupport.parkNanos(PROGRESS_INTERVAL.toNanos());
      try {
        Status status = client.getStatus(STATUS_TIMEOUT);
        long pendingCount =
            status.folders().values().stream()
                .mapToLong(folder ->
                    folder.queuedCount()
                        + (condition == WaitCondition.SYNCED ? folder.downloadCount() : 0))
                .sum();
        peakCount = Math.max(peakCount, pendingCount);
        String connectivity =
            status.isPaused()
                ? "paused"
                : "%d of %d servers".formatted(status.reachableServerCount(), status.serverCount());
        bar.showProgress(
            peakCount - pendingCount,
            peakCount,
            "%d changes left, %s".formatted(pendingCount, connectivity));
      } catch (IOException error) {
        bar.showProgress(0, 0, Errors.describeError(error));
      }
    }
  }

  private static String describeState(DeviceClient client) {
    try {
      return StatusText.formatStatus(client.getStatus(STATUS_TIMEOUT)).stream()
          .map(String::strip)
          .collect(Collectors.joining("; "));
    } catch (IOException error) {
      return Errors.describeError(error);
    }
  }
}
