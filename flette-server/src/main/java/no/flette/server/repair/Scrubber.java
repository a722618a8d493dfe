package no.flette.server.repair;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import no.flette.platform.Clock;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.server.proto.ScrubRow;
import no.flette.server.store.Extent;
import no.flette.server.store.Index;
import no.flette.server.store.ShareStore;
import no.flette.server.store.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads every extent once per interval; the store flags the damage. A restart resumes the pass. */
final class Scrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);

  /** The cost of a seek, expressed in bytes, so that small extents are limited too. */
  private static final int MIN_COST_BYTES = 64 << 10;

  private static final int EXTENTS_PER_SAVE = 256;

  private final Scheduler scheduler;
  private final Clock clock;
  private final ShareStore store;
  private final RateLimiter rateLimiter;
  private final Duration interval;
  private long passStartMillis;
  private long extentCount;

  Scrubber(
      Scheduler scheduler,
      Clock clock,
      ShareStore store,
      RateLimiter rateLimiter,
      Duration interval) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.store = store;
    this.rateLimiter = rateLimiter;
    this.interval = interval;
  }

  void startScrubbing() {
    ScrubRow stored = store.getRepairProgress().findScrubPosition();
    passStartMillis = stored == null ? clock.getWallMillis() : stored.getPassStartMillis();
    if (stored == null) {
      saveProgress(new byte[0]);
    }
    if (stored == null || stored.getNextKey().isEmpty()) {
      schedulePass();
    } else {
      scrubExtent(stored.getNextKey().toByteArray());
    }
  }

  private void schedulePass() {
    long elapsedMillis =
        Math.clamp(clock.getWallMillis() - passStartMillis, 0, interval.toMillis());
    scheduler.scheduleTask(
        interval.minusMillis(elapsedMillis),
        () -> {
          passStartMillis = clock.getWallMillis();
          scrubExtent(Table.EXTENT.encodeKey());
        });
  }

  private void scrubExtent(byte[] fromKey) {
    List<Extent> extents = store.getExtents().listExtents(Table.EXTENT, fromKey, 1);
    if (extents.isEmpty()) {
      LOGGER.info("Scrubbed all shares in {} ms", clock.getWallMillis() - passStartMillis);
      saveProgress(new byte[0]);
      schedulePass();
      return;
    }
    if (++extentCount % EXTENTS_PER_SAVE == 0) {
      saveProgress(fromKey);
    }
    Extent extent = extents.getFirst();
    byte[] nextKey = Index.getSuccessor(extent.encodeKey(Table.EXTENT));
    scheduler.observeFuture(
        rateLimiter
            .acquireBytes(Math.max(MIN_COST_BYTES, extent.getRange().length()))
            .thenCompose(
                _ -> store.readShares(Lane.BULK, extent.folderId(), List.of(extent.getRange()))),
        _ -> scrubExtent(nextKey),
        failure -> {
          LOGGER.warn("Scrubbing {} failed: {}", extent.getRange(), failure.toString());
          scrubExtent(nextKey);
        });
  }

  private void saveProgress(byte[] nextKey) {
    ScrubRow row =
        ScrubRow.newBuilder()
            .setPassStartMillis(passStartMillis)
            .setNextKey(ByteString.copyFrom(nextKey))
            .build();
    store.getRepairProgress().saveScrubPosition(row);
  }
}
