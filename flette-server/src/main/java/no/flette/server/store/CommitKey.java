package no.flette.server.store;

import java.util.Comparator;
import no.flette.core.Dot;
import no.flette.grid.FolderId;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.proto.SegmentKey;
import no.flette.server.proto.LogRow;

/** The name of a commit in one server's index: its folder and its last dot. */
public record CommitKey(FolderId folderId, long replicaId, long lastCounter) {
  public static final Comparator<CommitKey> ORDER =
      Comparator.<CommitKey>comparingLong(key -> key.folderId().value())
          .thenComparingLong(CommitKey::replicaId)
          .thenComparingLong(CommitKey::lastCounter);

  public static CommitKey of(SignedCommit commit) {
    return new CommitKey(
        commit.folder(),
        commit.firstDot().replicaId(),
        commit.firstDot().counter() + commit.recordCount() - 1);
  }

  public static CommitKey of(LogRow row) {
    return new CommitKey(new FolderId(row.getFolderId()), row.getReplicaId(), row.getLastCounter());
  }

  public static CommitKey of(SegmentKey key) {
    return new CommitKey(new FolderId(key.getFolderId()), key.getReplicaId(), key.getLastCounter());
  }

  static CommitKey decodeKey(byte[] key, int firstWord) {
    return new CommitKey(
        new FolderId(Table.readWord(key, firstWord)),
        Table.readWord(key, firstWord + 1),
        Table.readWord(key, firstWord + 2));
  }

  public Dot getLastDot() {
    return new Dot(replicaId, lastCounter);
  }

  /** Returns the key of this commit in {@code table}. */
  public byte[] encodeKey(Table table) {
    return table.encodeKey(folderId.value(), replicaId, lastCounter);
  }

  public SegmentKey toProto() {
    return SegmentKey.newBuilder()
        .setFolderId(folderId.value())
        .setReplicaId(replicaId)
        .setLastCounter(lastCounter)
        .build();
  }
}
