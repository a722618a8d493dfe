package no.flette.server.retention;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import no.flette.grid.FolderId;
import no.flette.platform.Clock;
import no.flette.server.repair.Recovery;
import no.flette.server.repair.RetentionPolicy;
import no.flette.server.store.Receipts;
import no.flette.server.store.ReferenceIndex;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;
import org.jspecify.annotations.Nullable;

/**
 * Frees the ranges of one folder that nothing on this server references. Beside a milestone whose
 * pages it has not read, it frees only what was uploaded later.
 */
final class RangeCollector implements BackgroundJob.Step {
  private static final int BATCH_PACK_COUNT = 64;

  private final Clock clock;
  private final FolderId folderId;
  private final Receipts receipts;
  private final ShareStore store;
  private final Recovery recovery;
  private long lastUploadMillis;
  private long nextPassMillis = Long.MIN_VALUE;
  private byte @Nullable [] passKey;

  RangeCollector(
      Clock clock, FolderId folderId, Receipts receipts, ShareStore store, Recovery recovery) {
    this.clock = clock;
    this.folderId = folderId;
    this.receipts = receipts;
    this.store = store;
    this.recovery = recovery;
    this.lastUploadMillis = clock.getWallMillis();
  }

  void recordUpload() {
    lastUploadMillis = clock.getWallMillis();
  }

  /**
   * Throws while a missing reference is no evidence, because a base or a milestone may list the
   * range.
   */
  void requirePins() throws IOException {
    requireBasePins();
    if (store.refreshUnpinnedDigest(folderId) != 0) {
      throw new IOException("a milestone of folder " + folderId + " is not pinned yet");
    }
  }

  @Override
  public CompletableFuture<Long> runStep() throws IOException {
    long digest = store.refreshUnpinnedDigest(folderId);
    requireBasePins();
    ReferenceIndex references = store.getReferences();
    long delayMillis = 0;
    for (int count = 0; count < BATCH_PACK_COUNT && delayMillis <= 0; count++) {
      delayMillis =
          digest != 0
              ? takeOrphan(references::releaseOrphan)
              : references.collectReleasedPack(folderId)
                  ? 0
                  : takeOrphan(references::collectOrphan);
    }
    if (digest != 0) {
      delayMillis = Math.min(delayMillis, collectLaterUploads(digest));
    }
    store.getIndex().commitWrites();
    return BackgroundJob.continueAfter(Math.max(delayMillis, BackgroundJob.BATCH_PAUSE_MILLIS));
  }

  private void requireBasePins() throws IOException {
    if (!recovery.knowsBases()
        || store.getCheckpoints().listCurrentBases(folderId).stream().anyMatch(this::isUnpinned)) {
      throw new IOException("the base checkpoint of folder " + folderId + " is not pinned yet");
    }
  }

  private boolean isUnpinned(StoredCheckpoint stored) {
    return store.getGroups().findProgress(stored) == null;
  }

  /**
   * Continues a pass over the released packs, and returns the delay before the next step. The packs
   * that it keeps stay queued, so passes have an interval.
   */
  private long collectLaterUploads(long digest) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
    if (nowMillis >= nextPassMillis) {
      passKey = store.getReferences().collectLaterUploads(folderId, digest, passKey);
      if (passKey == null) {
        nextPassMillis =
            nowMillis + RetentionPolicy.of(receipts, folderId).getThinningDelayMillis();
      }
    }
    return passKey == null ? nextPassMillis - nowMillis : 0;
  }

  /**
   * Passes the oldest orphan to {@code action} if it is due or wholly referenced; otherwise returns
   * the delay.
   */
  private long takeOrphan(BiConsumer<FolderId, ReferenceIndex.Orphan> action) {
    ReferenceIndex.Orphan orphan = store.getReferences().findFirstOrphan(folderId);
    if (orphan == null) {
      return BackgroundJob.IDLE;
    }
    long nowMillis = clock.getWallMillis();
    lastUploadMillis = Math.min(lastUploadMillis, nowMillis);
    long delayMillis =
        RetentionPolicy.of(receipts, folderId)
                .getOrphanDeadline(orphan.timeMillis(), lastUploadMillis)
            - nowMillis;
    if (delayMillis > 0
        && !store.getReferences().findUnreferencedRanges(folderId, orphan.packId()).isEmpty()) {
      return delayMillis;
    }
    action.accept(folderId, orphan);
    return 0;
  }
}
