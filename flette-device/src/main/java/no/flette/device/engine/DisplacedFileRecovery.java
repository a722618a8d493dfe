package no.flette.device.engine;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import no.flette.core.DotSet;
import no.flette.device.disk.DisplacedName;
import no.flette.device.disk.Orphans;
import no.flette.device.index.Entry;
import no.flette.device.index.IndexCursor;
import no.flette.device.publish.Spool;
import no.flette.device.work.FolderContext;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the displaced saves among the {@link Orphans} as concurrent versions (P3), and reports
 * the other files until the user removes them.
 */
public final class DisplacedFileRecovery {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);
  private static final int PAGE_ENTRY_COUNT = 1024;

  private final FolderContext context;
  private final Spool spool;
  private final EngineState state;

  /** The saves that are queued, or whose path the folder no longer has. */
  private final Set<String> examinedPaths = new HashSet<>();

  /** Those of them that are in the spool or already published. */
  private final Set<String> queuedPaths = new HashSet<>();

  private @Nullable String problem;

  DisplacedFileRecovery(EngineState state) {
    this.context = state.context();
    this.spool = state.spool();
    this.state = state;
    queuedPaths.addAll(spool.listDisplacedFiles());
    examinedPaths.addAll(queuedPaths);
  }

  /**
   * Completes when each orphan is queued or reported. Call after the rebuild, when the index has
   * the paths that the saves belong to.
   */
  public CompletableFuture<Void> recoverSaves() {
    Set<String> skippedPaths = Set.copyOf(examinedPaths);
    return FolderContext.recoverFromFailure(
        context
            .getScheduler()
            .offloadWork(Lane.BULK, () -> collectOrphans(skippedPaths))
            .thenCompose(
                orphans -> queueSaves(orphans.saves()).thenRun(() -> finishPass(orphans.paths()))),
        error -> {
          problem = "cannot search for the files of a lost index: " + Errors.describeError(error);
          schedulePass();
        });
  }

  public Optional<String> getProblem() {
    return Optional.ofNullable(problem);
  }

  private Orphans collectOrphans(Set<String> skippedPaths) throws IOException {
    Orphans orphans = Orphans.collectOrphans(context.workingCopy(), skippedPaths);
    context.workingCopy().verifyRoot();
    return orphans;
  }

  private CompletableFuture<Void> queueSaves(List<Orphans.Save> saves) {
    saves.forEach(save -> examinedPaths.add(save.orphanPath()));
    Map<Long, List<Orphans.Save>> savesByDigest =
        saves.stream().collect(Collectors.groupingBy(save -> save.name().pathDigest()));
    return new IndexCursor(context.index(), PAGE_ENTRY_COUNT)
        .visitEntries(
            context.getScheduler(),
            () -> !saves.isEmpty(),
            entry ->
                savesByDigest
                    .getOrDefault(DisplacedName.computePathDigest(entry.path()), List.of())
                    .forEach(save -> queueSave(entry, save)));
  }

  private void queueSave(Entry entry, Orphans.Save save) {
    queuedPaths.add(save.orphanPath());
    if (entry.getLive().stream()
        .noneMatch(version -> save.snapshot().hasContentOf(version.item()))) {
      state.addDisplacedSave(entry.path(), save.orphanPath(), save.snapshot(), DotSet.EMPTY);
    }
  }

  private void finishPass(List<String> paths) {
    Set<String> spooledPaths = spool.listDisplacedFiles();
    List<String> published =
        paths.stream()
            .filter(path -> queuedPaths.contains(path) && !spooledPaths.contains(path))
            .toList();
    if (!published.isEmpty()) {
      context.syncIndex(Lane.BULK, () -> context.discardFiles(published));
    }
    String roots =
        paths.stream()
            .filter(path -> !queuedPaths.contains(path))
            .map(Orphans::getRoot)
            .distinct()
            .collect(Collectors.joining(", "));
    problem =
        roots.isEmpty()
            ? null
            : "a lost index left private files that may include unpublished saves; examine and then delete "
                + roots;
    if (!paths.isEmpty()) {
      schedulePass();
    }
  }

  private void schedulePass() {
    context
        .getScheduler()
        .scheduleTask(
            POLL_INTERVAL, () -> context.getScheduler().observeFuture(recoverSaves(), _ -> {}));
  }
}
