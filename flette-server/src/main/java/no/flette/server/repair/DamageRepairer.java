package no.flette.server.repair;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.format.PackRanges;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.server.repair.TableSweep.Progress;
import no.flette.server.store.Extent;
import no.flette.server.store.ShareData;
import no.flette.server.store.ShareStore;
import no.flette.server.store.Table;
import no.flette.server.store.WriteOrigin;
import no.flette.server.store.WritePurpose;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces extents that failed a read. */
final class DamageRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageRepairer.class);
  private static final int PARALLEL_EXTENT_COUNT = 8;
  private static final WriteOrigin ORIGIN = WriteOrigin.ofServer(WritePurpose.COMPLETION);

  private final ShareStore store;
  private final Rebuilder rebuilder;
  private final RateLimiter rateLimiter;

  DamageRepairer(ShareStore store, Rebuilder rebuilder, RateLimiter rateLimiter) {
    this.store = store;
    this.rebuilder = rebuilder;
    this.rateLimiter = rateLimiter;
  }

  /** A step of a {@link TableSweep}. An extent that cannot be repaired stays in the table. */
  CompletableFuture<Progress> repairExtents(byte[] fromKey) {
    List<Extent> extents =
        store.getExtents().listExtents(Table.DAMAGED_EXTENT, fromKey, PARALLEL_EXTENT_COUNT);
    return CompletableFuture.allOf(
            extents.stream()
                .filter(this::isReferenced)
                .map(this::repairExtent)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> new Progress(extents.getLast().encodeKey(Table.DAMAGED_EXTENT), true));
  }

  /**
   * Counts the referenced ones among the first {@code limit} damaged extents, and 1 for any more.
   */
  int countRepairs(int limit) {
    List<Extent> extents =
        store
            .getExtents()
            .listExtents(Table.DAMAGED_EXTENT, Table.DAMAGED_EXTENT.encodeKey(), limit);
    return Math.max(
        (int) extents.stream().filter(this::isReferenced).count(), extents.size() == limit ? 1 : 0);
  }

  /** No peer may have the shares of an interrupted upload, and nothing needs them. */
  private boolean isReferenced(Extent extent) {
    PackRange range = extent.getRange();
    return !PackRanges.subtractRanges(
            List.of(range),
            store.getReferences().findUnreferencedRanges(extent.folderId(), range.packId()))
        .isEmpty();
  }

  /** Reads the extent again first: after a transient failure, no peer is needed. */
  private CompletableFuture<Void> repairExtent(Extent extent) {
    PackRange range = extent.getRange();
    return rateLimiter
        .acquireBytes(range.length())
        .thenCompose(_ -> store.readShares(Lane.BULK, extent.folderId(), List.of(range)))
        .thenCompose(data ->
            data.getFirst().isEmpty()
                ? rebuilder
                    .rebuildRanges(
                        Lane.BULK, ORIGIN, extent.folderId(), List.of(range), ServerSet.EMPTY)
                    .thenAccept(_ -> {})
                : store.putShares(
                    Lane.BULK,
                    ORIGIN,
                    extent.folderId(),
                    List.of(new ShareData(range, data.getFirst()))))
        .exceptionally(error -> {
          LOGGER.debug("Repairing {} failed", range, Futures.requireIoException(error));
          return null;
        });
  }
}
