package no.flette.grid.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.grid.backup.BackupCatalog.Base;
import no.flette.grid.backup.BackupCatalog.Block;
import no.flette.grid.backup.BackupCatalog.Run;
import no.flette.grid.content.ChunkStore.ChunkRead;
import no.flette.grid.trust.Checkpoints;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Decrypts every chunk of one folder's backup, and checks that every version has all its chunks.
 */
public final class BackupVerifier {
  /**
   * The backup is intact if there are no {@code problems}.
   *
   * @param endMillis the time of the last complete run, if there is one
   * @param warnings repaired damage, and the parts that the grid did not serve
   */
  public record Report(
      long byteCount, @Nullable Long endMillis, List<String> warnings, List<String> problems) {}

  private final Scheduler scheduler;
  private final BackupCatalog catalog;
  private final BackupChunks chunks;
  private final HistoryReader reader;
  private final ContentWalk walk;
  private final Problems warnings = new Problems();
  private final Problems problems = new Problems();
  private long byteCount;

  public BackupVerifier(Scheduler scheduler, BackupCatalog catalog) {
    this.scheduler = scheduler;
    this.catalog = catalog;
    this.chunks = new BackupChunks(scheduler, catalog);
    this.reader = chunks.createReader();
    this.walk = new ContentWalk(scheduler, catalog::hasChunk, reader, BackupVerifier::failChunks);
  }

  /** {@code onProgress} receives the bytes that have been read so far. */
  public CompletableFuture<Report> verifyBackup(LongConsumer onProgress) {
    if (catalog.findKeyProblem().isPresent()) {
      return completedFuture(
          new Report(0, null, List.of(), catalog.findKeyProblem().stream().toList()));
    }
    if (catalog.isUnreadable()) {
      problems.addProblem("no volume is readable; the key may belong to another grid");
    } else if (catalog.readableVolumes.isEmpty() && !catalog.damageByVolume.isEmpty()) {
      problems.addProblem("all volumes in the directory %s are lost".formatted(catalog.folderId));
    }
    return chunks
        .scrubVolumes(volumeBytes -> {
          byteCount += volumeBytes;
          onProgress.accept(byteCount);
        })
        .thenCompose(_ -> {
          catalog.listDamage(/* isRepaired= */ false).forEach(problems::addProblem);
          DotSet completeDots = catalog.collectCompleteDots();
          List<Block> blocks =
              catalog.blocks.stream().filter(block -> catalog.hasChunks(block.chunks())).toList();
          return AsyncLoop.runForEach(
              scheduler, blocks, 1, block -> verifyBlock(block, completeDots));
        })
        .thenCompose(_ -> AsyncLoop.runForEach(scheduler, catalog.bases, 1, this::verifyBase))
        .thenCompose(_ -> AsyncLoop.runForEach(scheduler, listMilestones(), 1, this::verifyBase))
        .thenApply(_ -> verifyRuns());
  }

  private static CompletableFuture<Map<Hash, IOException>> failChunks(List<ChunkRead> reads) {
    Map<Hash, IOException> errorsByHash = new HashMap<>();
    reads.forEach(read ->
        errorsByHash.put(read.chunk().hash(), BackupChunks.createMissingError(read.chunk())));
    return completedFuture(errorsByHash);
  }

  private CompletableFuture<Void> verifyBlock(Block block, DotSet completeDots) {
    return reader
        .readCommits(block)
        .thenCompose(commits ->
            walk.walkCommits(
                commits, (dots, message) -> reportPart(completeDots.containsAll(dots), message)));
  }

  private CompletableFuture<Void> verifyBase(Base base) {
    String part = "the header of checkpoint " + base.checkpoint().id();
    return Futures.recoverFromFailure(
        reader
            .readHeader(base)
            .thenCompose(checkpoint ->
                walk.walkCheckpoint(
                    checkpoint, (_, message) -> reportPart(base.isComplete(), message))),
        error -> problems.addProblem(ContentWalk.describeProblem(part, error)));
  }

  private void reportPart(boolean wasCopied, String message) {
    if (wasCopied) {
      problems.addProblem(message);
    } else {
      warnings.addProblem("never copied: " + message);
    }
  }

  private List<Base> listMilestones() {
    return catalog.milestonesById.values().stream()
        .map(BackupCatalog.MilestoneCopy::pages)
        .toList();
  }

  private boolean hasArchive() {
    return listMilestones().stream()
        .anyMatch(pages ->
            pages.isComplete()
                && pages.checkpoint().device().equals(Checkpoints.ADMINISTRATOR_NAME));
  }

  private Report verifyRuns() {
    DotSet logDots = catalog.collectLogDots();
    DotSet lostDots =
        catalog.blocks.stream()
            .map(Block::dots)
            .reduce(DotSet.EMPTY, DotSet::computeUnion)
            .computeDifference(logDots);
    Long endMillis = null;
    for (Run run : catalog.runs) {
      DotSet baseDots = BackupCatalog.collectBaseDots(catalog.bases.subList(0, run.baseCount()));
      lostDots =
          lostDots.computeUnion(
              run.vector().computeDifference(baseDots).computeDifference(logDots));
      if (!run.isPartial()) {
        endMillis = run.timeMillis();
      }
    }
    if (!lostDots.isEmpty()) {
      problems.addProblem(
          "the commits of %d changes are lost, so the trees of their times cannot be restored"
              .formatted(lostDots.countDots()));
    }
    if (catalog.hasUnknownEntries() && !catalog.isUnreadable()) {
      problems.addProblem("a volume and its summary are both lost, so its entries are unknown");
    }
    if (endMillis == null && !hasArchive() && !catalog.isFolderPurged()) {
      problems.addProblem("no run is complete");
    }
    String repairOutcome =
        problems.listMessages().isEmpty()
            ? "; a later run has repaired it"
            : "; a later run has copied only what the grid still had";
    catalog
        .listDamage(/* isRepaired= */ true)
        .forEach(line -> warnings.addProblem(line + repairOutcome));
    for (String path : catalog.listLostSummaries()) {
      problems.addProblem(path + ": missing or damaged; the next run writes it again");
    }
    return new Report(byteCount, endMillis, warnings.listMessages(), problems.listMessages());
  }
}
