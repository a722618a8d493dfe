package no.flette.server.store;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.PackRanges;
import no.flette.platform.Clock;
import no.flette.platform.store.KeyValueStore.Row;
import no.flette.server.proto.ReferenceRow;
import org.jspecify.annotations.Nullable;

/**
 * The references to each pack, and the packs that may have unreferenced bytes. A pack is queued
 * when it is written or loses a reference, so collection never scans the store. The caller commits.
 */
public final class ReferenceIndex {
  private static final int SCAN_ROW_COUNT = 64;

  /** The holder of references. A segment is one owner while it is prepared and when committed. */
  record Owner(FolderId folderId, long high, long low) {
    static Owner of(PinKey key) {
      return new Owner(key.folderId(), key.id(), key.number());
    }

    static Owner ofSegment(FolderId folderId, Hash segmentId) {
      return new Owner(folderId, segmentId.word0(), segmentId.word1());
    }

    private byte[] encodeKey(PackId packId) {
      return Table.REFERENCE.encodeKey(folderId.value(), packId.high(), packId.low(), high, low);
    }
  }

  /** A pack that was written, or whose segment was aborted, at a wall-clock time. */
  public record Orphan(PackId packId, long timeMillis) {}

  private final Index index;
  private final Clock clock;
  private final ExtentIndex extents;
  private final PackQueue orphans;
  private final PackQueue releasedPacks;
  private Consumer<FolderId> listener = _ -> {};

  ReferenceIndex(Index index, Clock clock, ExtentIndex extents) {
    this.index = index;
    this.clock = clock;
    this.extents = extents;
    this.orphans = new PackQueue(index, Table.ORPHAN);
    this.releasedPacks = new PackQueue(index, Table.RELEASED);
  }

  /** Sets the callback that runs, inside the transaction, when a pack is queued. */
  public void setListener(Consumer<FolderId> newListener) {
    listener = newListener;
  }

  /** Returns the folder's oldest queued orphan. */
  public @Nullable Orphan findFirstOrphan(FolderId folderId) {
    byte[] key = orphans.findFirstKey(folderId);
    return key == null ? null : new Orphan(decodePackId(key, 2), Table.readWord(key, 1));
  }

  /** Frees the unreferenced bytes of {@code orphan} and dequeues it. */
  public void collectOrphan(FolderId folderId, Orphan orphan) {
    index.deleteKey(encodeOrphanKey(folderId, orphan));
    freeUnreferencedRanges(folderId, orphan.packId());
  }

  /** Frees the unreferenced bytes of one released pack, and returns false if none was queued. */
  public boolean collectReleasedPack(FolderId folderId) {
    byte[] key = releasedPacks.findFirstKey(folderId);
    if (key != null) {
      index.deleteKey(key);
      freeUnreferencedRanges(folderId, decodePackId(key, 1));
    }
    return key != null;
  }

  /** Dequeues {@code orphan}, and leaves its unreferenced bytes to {@link #collectLaterUploads}. */
  public void releaseOrphan(FolderId folderId, Orphan orphan) {
    index.deleteKey(encodeOrphanKey(folderId, orphan));
    if (!findUnreferencedRanges(folderId, orphan.packId()).isEmpty()) {
      releasedPacks.addKey(folderId, encodeReleasedKey(folderId, orphan.packId()));
    }
  }

  /**
   * Frees the unreferenced bytes that were uploaded after the milestones with {@code digest}, in
   * some released packs from {@code fromKey}. A pack with other unreferenced bytes stays queued.
   *
   * @return the key at which to continue, or null at the end
   */
  public byte @Nullable [] collectLaterUploads(
      FolderId folderId, long digest, byte @Nullable [] fromKey) {
    byte[] prefix = Table.RELEASED.encodeKey(folderId.value());
    List<Row> rows = index.scanPrefix(prefix, fromKey == null ? prefix : fromKey, SCAN_ROW_COUNT);
    for (Row row : rows) {
      List<PackRange> unreferenced = findUnreferencedRanges(folderId, decodePackId(row.key(), 1));
      List<PackRange> kept =
          unreferenced.stream()
              .flatMap(range -> extents.findExtents(folderId, range).stream())
              .filter(extent -> extent.row().getEarlierMilestonesDigest() != digest)
              .map(Extent::getRange)
              .toList();
      PackRanges.subtractRanges(unreferenced, kept)
          .forEach(range -> extents.freeRange(folderId, range));
      if (kept.isEmpty()) {
        index.deleteKey(row.key());
      }
    }
    return rows.size() < SCAN_ROW_COUNT ? null : Index.getSuccessor(rows.getLast().key());
  }

  /** Returns whether some released bytes may not be freed yet. */
  public boolean hasReleasedPacks(FolderId folderId) {
    return releasedPacks.findFirstKey(folderId) != null;
  }

  void addOrphan(FolderId folderId, PackId packId) {
    orphans.addKey(
        folderId,
        encodeOrphanKey(folderId, new Orphan(packId, Math.max(0, clock.getWallMillis()))));
    listener.accept(folderId);
  }

  void addRanges(Owner owner, List<PackRange> ranges) {
    Map<PackId, ReferenceRow.Builder> rows = new LinkedHashMap<>();
    for (PackRange range : ranges) {
      rows.computeIfAbsent(range.packId(), _ -> ReferenceRow.newBuilder())
          .addOffsets(range.offset())
          .addLengths(range.length());
    }
    rows.forEach((packId, row) -> index.putMessage(owner.encodeKey(packId), row.build()));
  }

  /** Removes references whose bytes may be collected at once. */
  void releaseRanges(Owner owner, List<PackRange> ranges) {
    for (PackId packId : listPacks(ranges)) {
      index.deleteKey(owner.encodeKey(packId));
      releasedPacks.addKey(owner.folderId(), encodeReleasedKey(owner.folderId(), packId));
    }
    listener.accept(owner.folderId());
  }

  /** Removes references whose bytes get a grace period, since a writer may seal them again. */
  void orphanRanges(Owner owner, List<PackRange> ranges) {
    for (PackId packId : listPacks(ranges)) {
      index.deleteKey(owner.encodeKey(packId));
      addOrphan(owner.folderId(), packId);
    }
  }

  private void freeUnreferencedRanges(FolderId folderId, PackId packId) {
    findUnreferencedRanges(folderId, packId).forEach(range -> extents.freeRange(folderId, range));
  }

  public List<PackRange> findUnreferencedRanges(FolderId folderId, PackId packId) {
    List<PackRange> unreferenced =
        extents.findExtents(folderId, new PackRange(packId, 0, Integer.MAX_VALUE)).stream()
            .map(Extent::getRange)
            .toList();
    byte[] prefix = Table.REFERENCE.encodeKey(folderId.value(), packId.high(), packId.low());
    byte[] fromKey = prefix;
    while (!unreferenced.isEmpty()) {
      List<Row> rows = index.scanPrefix(prefix, fromKey, SCAN_ROW_COUNT);
      unreferenced = PackRanges.subtractRanges(unreferenced, parseRanges(packId, rows));
      if (rows.size() < SCAN_ROW_COUNT) {
        break;
      }
      fromKey = Index.getSuccessor(rows.getLast().key());
    }
    return unreferenced;
  }

  private List<PackRange> parseRanges(PackId packId, List<Row> rows) {
    List<PackRange> ranges = new ArrayList<>();
    for (Row row : rows) {
      ReferenceRow reference = index.parseRow(row, ReferenceRow.parser());
      for (int i = 0; i < reference.getOffsetsCount(); i++) {
        ranges.add(new PackRange(packId, reference.getOffsets(i), reference.getLengths(i)));
      }
    }
    return ranges;
  }

  private static List<PackId> listPacks(List<PackRange> ranges) {
    return ranges.stream().map(PackRange::packId).distinct().toList();
  }

  private static byte[] encodeOrphanKey(FolderId folderId, Orphan orphan) {
    return Table.ORPHAN.encodeKey(
        folderId.value(), orphan.timeMillis(), orphan.packId().high(), orphan.packId().low());
  }

  private static byte[] encodeReleasedKey(FolderId folderId, PackId packId) {
    return Table.RELEASED.encodeKey(folderId.value(), packId.high(), packId.low());
  }

  private static PackId decodePackId(byte[] key, int firstWord) {
    return new PackId(Table.readWord(key, firstWord), Table.readWord(key, firstWord + 1));
  }
}
