package no.flette.server.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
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

  private final Index index;

  ExtentIndex(Index index) {
    this.index = index;
  }

  /** Returns the coalesced parts of {@code ranges} that are absent or known to be damaged. */
  public List<PackRange> findMissingRanges(FolderId folderId, Collection<PackRange> ranges) {
    List<PackRange> intact = new ArrayList<>();
    for (PackRange range : PackRanges.coalesce(ranges)) {
      for (Extent extent : findExtents(folderId, range)) {
        if (!extent.row().getIsDamaged()) {
          intact.add(extent.getRange());
        }
      }
    }
    return PackRanges.subtract(ranges, intact);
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
    return index.getLong(Table.SHARE_BYTES.encodeKey());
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
    List<PackRange> range = List.of(extent.getRange());
    List<PackRange> kept = new ArrayList<>();
    long addedBytes = 0;
    for (Extent old : findExtents(extent.folderId(), extent.getRange())) {
      if (isReplacing || old.row().getIsDamaged()) {
        index.deleteKey(old.encodeKey(Table.EXTENT));
        index.deleteKey(old.encodeKey(Table.DAMAGED_EXTENT));
        addedBytes +=
            putParts(old, PackRanges.subtract(List.of(old.getRange()), range))
                - old.row().getLength();
      } else {
        kept.add(old.getRange());
      }
    }
    addedBytes += putParts(extent, PackRanges.subtract(range, kept));
    index.putLong(Table.SHARE_BYTES.encodeKey(), getShareBytes() + addedBytes);
  }

  /**
   * Flags the part {@code range} of {@code extent}, unless it was replaced meanwhile. The extent
   * stays readable, because the failure may be transient and this may be one of the last 3 shares.
   */
  void markDamaged(Extent extent, PackRange range) {
    for (Extent current : findExtents(extent.folderId(), range)) {
      if (current.row().getVolumeId() == extent.row().getVolumeId()
          && current.row().getDataPosition() == extent.row().getDataPosition()
          && !current.row().getIsDamaged()) {
        List<PackRange> whole = List.of(current.getRange());
        List<PackRange> intact = PackRanges.subtract(whole, List.of(range));
        putParts(current, intact);
        putParts(current.withDamage(true), PackRanges.subtract(whole, intact));
      }
    }
  }

  /** Returns the total length of {@code parts}. */
  private long putParts(Extent extent, List<PackRange> parts) {
    for (PackRange range : parts) {
      Extent part = extent.withRange(range);
      index.putMessage(part.encodeKey(Table.EXTENT), part.row());
      if (part.row().getIsDamaged()) {
        index.putMessage(part.encodeKey(Table.DAMAGED_EXTENT), part.row());
      }
    }
    return PackRanges.sumLengths(parts);
  }

  private Extent parseExtent(Row row) {
    return new Extent(
        new FolderId(Table.readWord(row.key(), 0)), index.parseRow(row, ExtentRow.parser()));
  }
}
