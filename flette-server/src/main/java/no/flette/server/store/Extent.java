package no.flette.server.store;

import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.server.proto.ExtentRow;
import no.flette.server.proto.Location;
import no.flette.server.proto.ShareRecord;

/** A range of this server's share of a pack that is contiguous in one volume record. */
public record Extent(FolderId folderId, ExtentRow row) {
  static PackRange getRecordRange(ShareRecord record) {
    return new PackRange(
        new PackId(record.getPackHigh(), record.getPackLow()),
        record.getOffset(),
        record.getLength());
  }

  public PackRange getRange() {
    return new PackRange(
        getRecordRange(row.getRecord()).packId(), row.getOffset(), row.getLength());
  }

  /** Returns the key of this extent in {@code table}. */
  public byte[] encodeKey(Table table) {
    PackRange range = getRange();
    return table.encodeKey(
        folderId.value(), range.packId().high(), range.packId().low(), range.getEnd());
  }

  /** Returns the position of the data, and a bound on the size of a record with only this range. */
  Location getLocation() {
    int checksumBytes = Integer.BYTES * Math.ceilDiv(row.getLength(), RecordFormat.BLOCK_BYTES);
    return Location.newBuilder()
        .setVolumeId(row.getVolumeId())
        .setPosition(row.getDataPosition() + row.getOffset() - row.getRecord().getOffset())
        .setSize(RecordFormat.MAX_SHARE_PREFIX_BYTES + checksumBytes + row.getLength())
        .build();
  }

  Extent withRange(PackRange range) {
    return new Extent(
        folderId, row.toBuilder().setOffset(range.offset()).setLength(range.length()).build());
  }

  Extent withEarlierMilestones(long digest) {
    return new Extent(folderId, row.toBuilder().setEarlierMilestonesDigest(digest).build());
  }

  Extent withDamage(boolean isDamaged) {
    return new Extent(folderId, row.toBuilder().setIsDamaged(isDamaged).build());
  }
}
