package no.flette.server.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.PackRanges;
import no.flette.platform.store.KeyValueStore.Row;
import no.flette.server.proto.ExtentRow;

/**
 * Maps pack ranges to volume positions. Extents never overlap and are keyed by their end offset, so
 * one seek finds the extent of an offset. Only durable bytes are indexed.
 */
public final class ExtentIndex {
  private static final int FIRST_SCAN_ROWS = 2;
  private static final int NEXT_SCAN_ROWS = 64;

  /** The result of {@link #locateRanges}. */
  public record Lookup(List<PackRange> missingRanges, Set<Long> volumeIds) {}

  private final Index index;
  private final VolumeIndex volumes;
  private long lossCount;

  ExtentIndex(Index index, VolumeIndex volumes) {
    this.volumes = volumes;
    this.index = index;
  }

  /** Returns the coalesced parts of {@code ranges} that are absent or known to be damaged. */
  public List<PackRange> findMissingRanges(FolderId folderId, Collection<PackRange> ranges) {
    return locateRanges(folderId, ranges).missingRanges();
  }

  /**
   * Returns the result of {@link #findMissingRanges}, and the volumes that have the other parts.
   */
  public Lookup locateRanges(FolderId folderId, Collection<PackRange> ranges) {
    Set<Long> volumeIds = new TreeSet<>();
    List<PackRange> intact = new ArrayList<>();
    for (PackRange range : PackRanges.coalesceRanges(ranges)) {
      for (Extent extent : findExtents(folderId, range)) {
        if (!extent.row().getIsDamaged()) {
          if (volumes.findStamp(extent.row().getVolumeId()) == null) {
            // Only a stale page can name a volume that compaction has deleted.
            throw index.invalidateIndex(extent.encodeKey(Table.EXTENT));
          }
          intact.add(extent.getRange());
          volumeIds.add(extent.row().getVolumeId());
        }
      }
    }
    return new Lookup(PackRanges.subtractRanges(ranges, intact), volumeIds);
  }

  /**
   * Returns extents from {@code fromKey} of {@link Table#EXTENT} or {@link Table#DAMAGED_EXTENT}.
   */
  public List<Extent> listExtents(Table table, byte[] fromKey, int limit) {
    return index.scanPrefix(table.encodeKey(), fromKey, limit).stream()
        .map(this::parseExtent)
        .toList();
  }

  public long getShareBytes() {
    byte[] prefix = Table.SHARE_BYTES.encodeKey();
    return index.scanPrefix(prefix, prefix, Integer.MAX_VALUE).stream()
        .mapToLong(index::parseLong)
        .sum();
  }

  long getShareBytes(FolderId folderId) {
    return index.getLong(Table.SHARE_BYTES.encodeKey(folderId.value()));
  }

  /** Returns a number that changes whenever a range is freed or found damaged. */
  public long getLossCount() {
    return lossCount;
  }

  /** Unlike {@link #findMissingRanges}, omits the extents that have failed a read. */
  public List<PackRange> findAbsentRanges(FolderId folderId, List<PackRange> ranges) {
    return PackRanges.subtractRanges(
        ranges,
        ranges.stream()
            .flatMap(range -> findExtents(folderId, range).stream())
            .map(Extent::getRange)
            .toList());
  }

  /** Returns whether any byte of {@code ranges} is stored. */
  public boolean containsAny(FolderId folderId, List<PackRange> ranges) {
    return ranges.stream().anyMatch(range -> !findExtents(folderId, range).isEmpty());
  }

  /** Returns the extents that overlap {@code range}, in order. */
  List<Extent> findExtents(FolderId folderId, PackRange range) {
    long high = range.packId().high();
    long low = range.packId().low();
    byte[] prefix = Table.EXTENT.encodeKey(folderId.value(), high, low);
    List<Extent> extents = new ArrayList<>();
    int next = range.offset();
    for (int limit = FIRST_SCAN_ROWS; next < range.getEnd(); limit = NEXT_SCAN_ROWS) {
      byte[] fromKey = Table.EXTENT.encodeKey(folderId.value(), high, low, next + 1L);
      List<Row> rows = index.scanPrefix(prefix, fromKey, limit);
      for (Row row : rows) {
        Extent extent = parseExtent(row);
        if (extent.getRange().offset() >= range.getEnd()) {
          return extents;
        }
        extents.add(extent);
        next = extent.getRange().getEnd();
      }
      if (rows.size() < limit) {
        break;
      }
    }
    return extents;
  }

  /**
   * Indexes the parts of {@code extent} that have no intact copy.
   *
   * @param isReplacing whether it also replaces extents that are not known to be damaged
   */
  void insertExtent(Extent extent, boolean isReplacing) {
    List<PackRange> kept = new ArrayList<>();
    for (Extent old : findExtents(extent.folderId(), extent.getRange())) {
      if (isReplacing || old.row().getIsDamaged()) {
        removePart(old, extent.getRange());
      } else {
        kept.add(old.getRange());
      }
    }
    putParts(extent, PackRanges.subtractRanges(List.of(extent.getRange()), kept));
  }

  /** Points the parts of {@code copy} that are still indexed to it. */
  void moveExtent(Extent copy) {
    List<PackRange> whole = List.of(copy.getRange());
    List<Extent> originals = findExtents(copy.folderId(), copy.getRange());
    List<PackRange> present = originals.stream().map(Extent::getRange).toList();
    for (PackRange range :
        PackRanges.subtractRanges(whole, PackRanges.subtractRanges(whole, present))) {
      insertExtent(copy.withRange(range), true);
    }
    for (Extent original : originals) {
      long digest = original.row().getEarlierMilestonesDigest();
      if (digest != 0) {
        setEarlierMilestones(copy.folderId(), original.getRange(), digest);
      }
    }
  }

  /**
   * Records that the milestones with {@code digest} cannot depend on this copy of {@code range}.
   */
  void setEarlierMilestones(FolderId folderId, PackRange range, long digest) {
    for (Extent extent : findExtents(folderId, range)) {
      List<PackRange> whole = List.of(extent.getRange());
      removePart(extent, range);
      putParts(
          extent.withEarlierMilestones(digest),
          PackRanges.subtractRanges(whole, PackRanges.subtractRanges(whole, List.of(range))));
    }
  }

  void freeRange(FolderId folderId, PackRange range) {
    lossCount++;
    findExtents(folderId, range).forEach(extent -> removePart(extent, range));
  }

  /**
   * Flags the part {@code range} of {@code extent}, unless it was replaced meanwhile. The extent
   * stays readable, because the failure may be transient and this may be one of the last 3 shares.
   */
  void markDamaged(Extent extent, PackRange range) {
    lossCount++;
    for (Extent current : findExtents(extent.folderId(), range)) {
      if (current.row().getVolumeId() == extent.row().getVolumeId()
          && current.row().getDataPosition() == extent.row().getDataPosition()
          && !current.row().getIsDamaged()) {
        List<PackRange> whole = List.of(current.getRange());
        List<PackRange> intact = PackRanges.subtractRanges(whole, List.of(range));
        removePart(current, range);
        putParts(current.withDamage(true), PackRanges.subtractRanges(whole, intact));
      }
    }
  }

  private void removePart(Extent extent, PackRange range) {
    index.deleteKey(extent.encodeKey(Table.EXTENT));
    if (extent.row().getIsDamaged()) {
      index.deleteKey(extent.encodeKey(Table.DAMAGED_EXTENT));
    }
    volumes.removeLocation(extent.getLocation());
    index.addToLong(
        Table.SHARE_BYTES.encodeKey(extent.folderId().value()), -extent.row().getLength());
    putParts(extent, PackRanges.subtractRanges(List.of(extent.getRange()), List.of(range)));
  }

  private void putParts(Extent extent, List<PackRange> parts) {
    for (PackRange range : parts) {
      Extent part = extent.withRange(range);
      index.putMessage(part.encodeKey(Table.EXTENT), part.row());
      if (part.row().getIsDamaged()) {
        index.putMessage(part.encodeKey(Table.DAMAGED_EXTENT), part.row());
      }
      volumes.addLocation(part.getLocation(), part.encodeKey(Table.EXTENT));
      index.addToLong(Table.SHARE_BYTES.encodeKey(extent.folderId().value()), range.length());
    }
  }

  private Extent parseExtent(Row row) {
    return new Extent(
        new FolderId(Table.readWord(row.key(), 0)), index.parseRow(row, ExtentRow.parser()));
  }
}
