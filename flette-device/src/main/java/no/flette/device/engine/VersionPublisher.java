package no.flette.device.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.RecordSealer;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.grid.content.Upload;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Publishes stored content at a path that the working copy does not have. */
record VersionPublisher(EngineState state, SealSteps seals) {
  /**
   * Replaces the versions {@code base} of {@code path}. Completes once the commit is queued.
   * Deleting the other versions instead would lose the file if two devices chose differently.
   *
   * @param kept null for a directory that has no version
   */
  CompletableFuture<Void> publishVersion(String path, @Nullable Version kept, DotSet base) {
    FolderContext context = state.context();
    Item item = kept == null ? new Item.Directory() : kept.item();
    return publishRecords(
        kept,
        () ->
            new RecordSealer(context.index())
                .sealEdit(path, item, base, kept, context.environment().clock().getWallMillis()));
  }

  /**
   * Commits the records of {@code seal}, if there are any. They may refer to the content of {@code
   * kept}.
   */
  CompletableFuture<Void> publishRecords(@Nullable Version kept, Supplier<List<LogRecord>> seal) {
    FolderContext context = state.context();
    CompletableFuture<List<Upload>> stored =
        kept != null && kept.item() instanceof Item.File file && file.content().size() > 0
            ? context
                .content()
                .reuseContents(Lane.INTERACTIVE, List.of(file.content()), kept.holders())
                .thenApply(List::of)
            : CompletableFuture.completedFuture(List.of());
    return stored.thenCompose(uploads -> {
      CompletableFuture<Void> started = new CompletableFuture<>();
      CompletableFuture<Void> committed =
          started.thenCompose(_ -> commitRecords(seal.get(), uploads));
      seals.addSegment(
          Lane.INTERACTIVE,
          () -> {
            started.complete(null);
            return Futures.ignoreIoFailure(committed);
          });
      return committed;
    });
  }

  /** Replaces {@code lost}, whose segment the servers have lost, by an equal version. */
  void republishVersion(String path, Version lost, int failureCount) {
    Scheduler scheduler = state.context().getScheduler();
    if (state.context().index().getEntry(path).getLive().contains(lost)) {
      scheduler.observeFuture(
          publishVersion(path, lost, DotSet.of(lost.dot())),
          _ -> {},
          _ ->
              scheduler.scheduleTask(
                  Backoff.getDelay(failureCount),
                  () -> republishVersion(path, lost, failureCount + 1)));
    }
  }

  private CompletableFuture<Void> commitRecords(List<LogRecord> records, List<Upload> uploads) {
    if (records.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    FolderIndex index = state.context().index();
    return state
        .context()
        .log()
        .prepareSegment(Lane.INTERACTIVE, index.getKnowledge(), records, uploads)
        .thenAccept(prepared -> {
          List<String> mergedPaths = new ArrayList<>();
          index.mergeSegment(prepared.segment(), mergedPaths::add);
          mergedPaths.forEach(path -> state.requestIfUnsettled(path, Lane.INTERACTIVE));
          state.outbox().addCommit(prepared, List.of());
        });
  }
}
