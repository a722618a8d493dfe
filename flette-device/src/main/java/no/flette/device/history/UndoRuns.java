package no.flette.device.history;

import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Version;
import no.flette.device.engine.Restorations;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.LogSearch;
import no.flette.grid.history.UndoPlan;
import no.flette.grid.history.UndoQueries;
import no.flette.platform.Errors;
import org.jspecify.annotations.Nullable;

/** Runs the undos of one folder, one at a time, and remembers the last one. */
final class UndoRuns {
  private static final int MAX_PREVIEW_COUNT = 32;

  /** A dry run of the undo of the records {@code dots}, and the digest of its report. */
  private record Preview(String device, long sinceMillis, DotSet dots, long digest) {}

  private final SequencedMap<String, Preview> previewsById = new LinkedHashMap<>();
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
    return startRun(run ->
        UndoQueries.readPlan(search, context.getScheduler(), device, sinceMillis, _ -> true)
            .thenCompose(plan ->
                readVersions(plan)
                    .thenCompose(versions -> applyPlan(plan, versions, run.report, isDryRun))
                    .thenRun(() -> {
                      if (isDryRun) {
                        addPreview(
                            run.id,
                            new Preview(
                                device, sinceMillis, plan.undoneDots(), run.report.getDigest()));
                      }
                    })));
  }

  /** Undoes only the records that the dry run {@code previewId} saw, if it still has its result. */
  HistoryApi.Undo confirmPreview(String previewId) throws IOException {
    Preview preview = previewsById.get(previewId);
    if (preview == null) {
      throw new IOException(
          "preview '%s' is unknown or has expired; preview the undo again".formatted(previewId));
    }
    return startRun(run ->
        UndoQueries.readPlan(
                search,
                context.getScheduler(),
                preview.device(),
                preview.sinceMillis(),
                preview.dots()::containsDot)
            .thenCompose(plan ->
                readVersions(plan)
                    .thenCompose(versions -> applyIfUnchanged(plan, versions, preview, run))));
  }

  private CompletableFuture<Void> applyIfUnchanged(
      UndoPlan plan, Map<Dot, Version> versions, Preview preview, Run run) {
    UndoReport present = new UndoReport();
    return applyPlan(plan, versions, present, true)
        .thenCompose(_ ->
            present.getDigest() == preview.digest()
                ? applyPlan(plan, versions, run.report, false)
                : CompletableFuture.failedFuture(
                    new IOException(
                        "listed paths have changed since the preview; nothing was undone, so preview the undo again")));
  }

  private void addPreview(String id, Preview preview) {
    previewsById.put(id, preview);
    if (previewsById.size() > MAX_PREVIEW_COUNT) {
      previewsById.pollFirstEntry();
    }
  }

  private Run startRun(Function<Run, CompletableFuture<Void>> work) throws IOException {
    if (lastRun != null && !lastRun.completion.isDone()) {
      throw new IOException("an undo is already running in folder " + context.folderName());
    }
    Run run = new Run();
    lastRun = run;
    context
        .getScheduler()
        .observeFuture(
            work.apply(run),
            _ -> run.finishRun(null),
            error -> run.finishRun(Errors.describeError(error)));
    return run;
  }

  private CompletableFuture<Map<Dot, Version>> readVersions(UndoPlan plan) {
    return UndoQueries.readVersions(
        search, plan.collectFormerDots().computeUnion(plan.collectRestrictedDots()));
  }

  private CompletableFuture<Void> applyPlan(
      UndoPlan plan, Map<Dot, Version> versions, UndoReport report, boolean isDryRun) {
    Restorations destination = isDryRun ? restorations.createDryRun() : restorations;
    return new DeviceUndo(context, destination, plan, versions, report, () -> requireSynced(plan))
        .applyPlan();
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
