package no.flette.server.store;

import java.util.ArrayList;
import java.util.List;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedHeader;
import no.flette.platform.store.KeyValueStore.Row;
import no.flette.server.proto.Location;
import no.flette.server.proto.PrepareRecord;
import no.flette.server.proto.PreparedRow;
import org.jspecify.annotations.Nullable;

/** The prepared segments that have no commit. The caller commits the index. */
public final class PreparedIndex {
  /** A prepared segment and its parsed header. */
  public record Segment(FolderId folderId, ParsedHeader header, PrepareRecord record) {
    public byte[] encodeKey() {
      return PreparedIndex.encodeKey(folderId, header.segmentId());
    }
  }

  private final Index index;
  private final VolumeIndex volumes;

  PreparedIndex(Index index, VolumeIndex volumes) {
    this.index = index;
    this.volumes = volumes;
  }

  public @Nullable PrepareRecord findRecord(FolderId folderId, Hash segmentId) {
    PreparedRow row = index.getMessage(encodeKey(folderId, segmentId), PreparedRow.parser());
    return row == null ? null : row.getRecord();
  }

  /** Returns the segments from {@code fromKey} whose keys start with {@code prefix}. */
  public List<Segment> listSegments(byte[] prefix, byte[] fromKey, int limit) {
    List<Segment> segments = new ArrayList<>();
    for (Row row : index.scanPrefix(prefix, fromKey, limit)) {
      PrepareRecord record = index.parseRow(row, PreparedRow.parser()).getRecord();
      try {
        segments.add(
            new Segment(
                new FolderId(Table.readWord(row.key(), 0)),
                ParsedHeader.parseHeader(record.getHeader()),
                record));
      } catch (FormatException _) {
        throw index.invalidateIndex(row.key());
      }
    }
    return segments;
  }

  void putRecord(FolderId folderId, Hash segmentId, PrepareRecord record, Location location) {
    removeRecord(folderId, segmentId);
    byte[] key = encodeKey(folderId, segmentId);
    index.putMessage(key, PreparedRow.newBuilder().setRecord(record).setLocation(location).build());
    volumes.addLocation(location, key);
  }

  /** Returns whether the segment was prepared. Its references are the caller's concern. */
  boolean removeRecord(FolderId folderId, Hash segmentId) {
    byte[] key = encodeKey(folderId, segmentId);
    PreparedRow row = index.getMessage(key, PreparedRow.parser());
    if (row != null) {
      index.deleteKey(key);
      volumes.removeLocation(row.getLocation());
    }
    return row != null;
  }

  static byte[] encodeKey(FolderId folderId, Hash id) {
    return Table.PREPARED.encodeKey(
        folderId.value(), id.word0(), id.word1(), id.word2(), id.word3());
  }
}
