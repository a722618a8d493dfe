package no.flette.device.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.device.history.UndoStatus.Outcome;
import no.flette.device.history.UndoStatus.PathOutcome;
import no.flette.platform.Errors;
import no.flette.platform.Futures;

/** Collects the outcomes of one undo. */
final class UndoReport {
  private static final int MAX_LISTED_PATH_COUNT = 100_000;

  private final Map<Outcome, Long> counts = new EnumMap<>(Outcome.class);
  private final List<PathOutcome> paths = new ArrayList<>();

  private long resolvedCount;

  /** The sum of the hashes of all outcomes, which arrive in any order. */
  private long digest;

  void countResolution() {
    resolvedCount++;
  }

  long getDigest() {
    return digest;
  }

  void addOutcome(PathOutcome path) {
    // The reason of a skip can change while its path stays as it is.
    digest +=
        NewPathRemover.hashPath(path.outcome() == Outcome.SKIPPED ? path.path() : path.toString());
    if (counts.merge(path.outcome(), 1L, Long::sum) <= MAX_LISTED_PATH_COUNT) {
      paths.add(path);
    }
  }

  void skipRename(String path, String formerPath) {
    skipPath(path, "its former path '%s' is in use".formatted(formerPath));
  }

  void skipPath(String path, String reason) {
    addOutcome(new PathOutcome(Outcome.SKIPPED, path, null, reason));
  }

  /**
   * Reports {@code outcome} if {@code isChanged} yields true. If that fails, the path is skipped,
   * unless {@code startRetry} repeats the change where a colleague's rename has taken it.
   */
  CompletableFuture<Void> observeChange(
      PathOutcome outcome,
      CompletableFuture<Boolean> isChanged,
      Supplier<Optional<CompletableFuture<Void>>> startRetry) {
    return isChanged
        .thenAccept(result -> {
          if (result) {
            addOutcome(outcome);
          }
        })
        .exceptionallyCompose(error -> {
          String reason = Errors.describeError(Futures.requireIoException(error));
          return startRetry
              .get()
              .orElseGet(() -> {
                skipPath(outcome.path(), reason);
                return CompletableFuture.completedFuture(null);
              });
        });
  }

  UndoStatus.Counts getCounts() {
    return new UndoStatus.Counts(
        getCount(Outcome.RESTORED),
        getCount(Outcome.REMOVED),
        getCount(Outcome.RENAMED),
        getCount(Outcome.CHANGED_SINCE),
        resolvedCount,
        getCount(Outcome.SKIPPED));
  }

  List<PathOutcome> listPaths() {
    return paths.stream()
        .sorted(Comparator.comparing(PathOutcome::outcome).thenComparing(PathOutcome::path))
        .toList();
  }

  private long getCount(Outcome outcome) {
    return counts.getOrDefault(outcome, 0L);
  }
}
