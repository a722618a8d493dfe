package no.flette.device.history;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.device.engine.Restorations;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.LogSearch;
import no.flette.grid.history.UndoPlan;
import no.flette.grid.history.UndoQueries;
import no.flette.platform.Errors;
import org.jspecify.annotations.Nullable;

/** Runs the undos of one folder, one at a time, and remembers the last one. */
final class UndoRuns {
  private final FolderContext context;
  private final LogSearch search;
  private final Restorations restorations;
  private final Supplier<CompletableFuture<Boolean>> awaitSynced;
  private @Nullable Run lastRun;

  /** {@code awaitSynced} returns whether the folder came into sync in time. */
  UndoRuns(
      FolderContext context,
      LogSearch search,
      Restorations restorations,
      Supplier<CompletableFuture<Boolean>> awaitSynced) {
    this.context = context;
    this.search = search;
    this.restorations = restorations;
    this.awaitSynced = awaitSynced;
  }

  HistoryApi.Undo startUndo(String device, long sinceMillis, boolean isDryRun) throws IOException {
    if (lastRun != null && !lastRun.completion.isDone()) {
      throw new IOException("an undo is already running in folder " + context.folderName());
    }
    Run run = new Run();
    lastRun = run;
    Restorations destination = isDryRun ? restorations.createDryRun() : restorations;
    context
        .getScheduler()
        .observeFuture(
            UndoQueries.readPlan(search, context.getScheduler(), device, sinceMillis)
                .thenCompose(plan ->
                    UndoQueries.readVersions(
                            search,
                            plan.collectFormerDots().computeUnion(plan.collectRestrictedDots()))
                        .thenCompose(versions ->
                            new DeviceUndo(
                                    context,
                                    destination,
                                    plan,
                                    versions,
                                    run.report,
                                    () -> requireSynced(plan))
                                .applyPlan(isDryRun))),
            _ -> run.finishRun(null),
            error -> run.finishRun(Errors.describeError(error)));
    return run;
  }

  HistoryApi.Undo getUndo(String id) throws IOException {
    if (lastRun == null || !lastRun.id.equals(id)) {
      throw new IOException(
          "undo '%s' is unknown; if the device restarted, repeat the undo to complete it"
              .formatted(id));
    }
    return lastRun;
  }

  private CompletableFuture<Void> requireSynced(UndoPlan plan) {
    return awaitSynced
        .get()
        .thenCompose(isSynced ->
            isSynced && context.index().getKnowledge().containsAll(plan.undoneDots())
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(
                    new IOException(
                        "folder %s did not come into sync; see 'flette status', and repeat the undo"
                            .formatted(context.folderName()))));
  }

  private final class Run implements HistoryApi.Undo {
    private final String id = HexFormat.of().toHexDigits(context.environment().random().nextLong());
    private final UndoReport report = new UndoReport();
    private final CompletableFuture<UndoStatus> completion = new CompletableFuture<>();

    @Override
    public UndoStatus getStatus() {
      return completion.isDone()
          ? completion.resultNow()
          : new UndoStatus(id, context.folderName(), false, report.getCounts(), List.of(), null);
    }

    @Override
    public CompletableFuture<UndoStatus> awaitCompletion() {
      return completion.copy();
    }

    private void finishRun(@Nullable String error) {
      completion.complete(
          new UndoStatus(
              id, context.folderName(), true, report.getCounts(), report.listPaths(), error));
    }
  }
}
