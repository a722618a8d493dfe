package no.flette.server.store;

import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.proto.SegmentKey;

/**
 * Names a set of ranges that are repaired and released together.
 *
 * @param id the replica of a segment, or the first word of a checkpoint ID
 * @param number the last counter of a segment, or the number of a reference group
 */
public record PinKey(FolderId folderId, SegmentKey.Kind kind, long id, long number) {
  public static PinKey of(CommitKey key) {
    return new PinKey(key.folderId(), SegmentKey.Kind.SEGMENT, key.replicaId(), key.lastCounter());
  }

  public static PinKey of(SegmentKey key) throws FormatException {
    if (key.getKind() == SegmentKey.Kind.UNRECOGNIZED) {
      throw new FormatException("key kind " + key.getKindValue() + " is unknown");
    }
    return new PinKey(
        new FolderId(key.getFolderId()), key.getKind(), key.getReplicaId(), key.getLastCounter());
  }

  static PinKey ofPages(FolderId folderId, Hash checkpointId) {
    return new PinKey(folderId, SegmentKey.Kind.PAGES, checkpointId.word0(), -1);
  }

  static PinKey decodeKey(byte[] key, int firstWord) {
    return new PinKey(
        new FolderId(Table.readWord(key, firstWord)),
        SegmentKey.Kind.forNumber((int) Table.readWord(key, firstWord + 1)),
        Table.readWord(key, firstWord + 2),
        Table.readWord(key, firstWord + 3));
  }

  /** Returns the key of this pin in {@code table}. */
  public byte[] encodeKey(Table table) {
    return table.encodeKey(folderId.value(), kind.getNumber(), id, number);
  }

  public SegmentKey toProto() {
    return toCommitKey().toProto().toBuilder().setKind(kind).build();
  }

  CommitKey toCommitKey() {
    return new CommitKey(folderId, id, number);
  }
}
