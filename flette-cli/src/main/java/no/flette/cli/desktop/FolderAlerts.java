package no.flette.cli.desktop;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.device.DeviceApi;
import no.flette.device.claims.FileClaim;
import no.flette.device.history.HistoryApi;
import no.flette.device.work.BlockedPath;
import org.jspecify.annotations.Nullable;

/** Compares successive samples of one folder, and reports each event once. No I/O. */
public final class FolderAlerts {
  private static final int MAX_LINE_COUNT = 3;

  /** A device that starts or reconnects cannot save for a moment. */
  private static final Duration SAVE_PROBLEM_DELAY = Duration.ofSeconds(30);

  /** The conflicts of a long catch-up are collected into one alert per interval. */
  private static final Duration CONFLICT_INTERVAL = Duration.ofSeconds(30);

  /**
   * The state of the folder at one time.
   *
   * @param conflictPaths the first of the {@code conflictCount} paths
   * @param sharedDocuments those that are open both here and on another device
   * @param openClaims those of other devices whose document is open here
   * @param saveProblem why the folder as a whole cannot save its changes
   */
  public record Sample(
      long conflictCount,
      List<String> conflictPaths,
      List<HistoryApi.MassDelete> massDeletes,
      List<DeviceApi.OpenDocument> sharedDocuments,
      List<FileClaim> openClaims,
      List<BlockedPath> unsavedPaths,
      @Nullable String saveProblem) {}

  private final String folderName;
  private Sample previous =
      new Sample(0, List.of(), List.of(), List.of(), List.of(), List.of(), null);
  private Sample conflictBaseline = previous;
  private @Nullable Long conflictAlertNanos;
  private @Nullable Long problemStartNanos;
  private boolean isProblemReported;

  public FolderAlerts(String folderName) {
    this.folderName = folderName;
  }

  /** Returns the alerts for what is new in {@code sample}, taken at a monotonic time. */
  public List<Alert> addSample(Sample sample, long nowNanos) {
    List<Alert> alerts = new ArrayList<>(addSaveProblem(sample.saveProblem(), nowNanos));
    addAlert(alerts, "New conflict", describeNewConflicts(sample, nowNanos));
    addAlert(
        alerts,
        "Many files were deleted",
        streamAdded(
                previous.massDeletes(),
                sample.massDeletes(),
                HistoryApi.MassDelete::restoreTimeMillis)
            .map(delete ->
                "%s%s deleted at least %d files in %s"
                    .formatted(
                        delete.isRestore() ? "A restore on " : "",
                        delete.device(),
                        delete.deleteCount(),
                        formatPath(delete.directory()))));
    addAlert(
        alerts,
        "A colleague also has this document open",
        streamAdded(previous.sharedDocuments(), sample.sharedDocuments(), document -> document)
            .map(document -> formatPath(document.path()) + " is open on " + document.device()));
    addAlert(
        alerts,
        "A colleague has claimed this document",
        streamAdded(
                previous.openClaims(),
                sample.openClaims(),
                claim -> List.of(claim.path(), claim.device()))
            .map(claim -> formatPath(claim.path()) + " is claimed by " + claim.device()));
    addAlert(
        alerts,
        "Work cannot be saved",
        streamAdded(previous.unsavedPaths(), sample.unsavedPaths(), BlockedPath::path)
            .map(blocked -> formatPath(blocked.path()) + ": " + blocked.reason()));
    previous = sample;
    return alerts;
  }

  /** Like {@link #addSample}, for a folder of which nothing else is known. */
  public List<Alert> addSaveProblem(@Nullable String problem, long nowNanos) {
    if (problem == null) {
      problemStartNanos = null;
      isProblemReported = false;
    } else if (problemStartNanos == null) {
      problemStartNanos = nowNanos;
    } else if (!isProblemReported && nowNanos - problemStartNanos >= SAVE_PROBLEM_DELAY.toNanos()) {
      isProblemReported = true;
      return List.of(new Alert("Changes are only on this computer", folderName + ": " + problem));
    }
    return List.of();
  }

  private Stream<String> describeNewConflicts(Sample sample, long nowNanos) {
    if (conflictAlertNanos != null && nowNanos - conflictAlertNanos < CONFLICT_INTERVAL.toNanos()) {
      return Stream.empty();
    }
    Sample baseline = conflictBaseline;
    conflictBaseline = sample;
    // A path that enters a truncated list may be an old conflict.
    List<String> lines =
        baseline.conflictCount() > baseline.conflictPaths().size()
            ? List.of()
            : streamAdded(baseline.conflictPaths(), sample.conflictPaths(), path -> path)
                .map(this::formatPath)
                .toList();
    if (sample.conflictCount() - baseline.conflictCount() > lines.size()) {
      lines = List.of("%s has %d conflicts".formatted(folderName, sample.conflictCount()));
    }
    conflictAlertNanos = lines.isEmpty() ? null : nowNanos;
    return lines.stream();
  }

  private String formatPath(String path) {
    return path.isEmpty() ? folderName : folderName + "/" + path;
  }

  private static <T> Stream<T> streamAdded(
      List<T> before, List<T> after, Function<T, Object> getKey) {
    Set<Object> knownKeys = before.stream().map(getKey).collect(Collectors.toSet());
    return after.stream().filter(element -> !knownKeys.contains(getKey.apply(element)));
  }

  private static void addAlert(List<Alert> alerts, String title, Stream<String> descriptions) {
    List<String> lines = descriptions.toList();
    if (!lines.isEmpty()) {
      String suffix = lines.size() > MAX_LINE_COUNT ? "\nand more" : "";
      alerts.add(
          new Alert(
              title,
              lines.stream().limit(MAX_LINE_COUNT).collect(Collectors.joining("\n", "", suffix))));
    }
  }
}
