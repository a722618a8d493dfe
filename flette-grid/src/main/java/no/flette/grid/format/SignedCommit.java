package no.flette.grid.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.proto.ChunkProto;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.Signed;
import org.jspecify.annotations.Nullable;

/**
 * A well-formed commit. Only {@code Commits.verify} shows that its signature is valid.
 *
 * @param hash the digest that the signature covers, which identifies the commit
 * @param previousHash null in a replica's first commit
 */
public record SignedCommit(
    Signed signed,
    Hash hash,
    FolderId folder,
    String device,
    Dot firstDot,
    int recordCount,
    Hash segmentId,
    List<ChunkRef> body,
    @Nullable Hash previousHash,
    ServerSet holders,
    boolean isImport) {
  public static DotSet collectDots(List<SignedCommit> commits) {
    return DotSet.ofIntervals(
        commits.stream().map(commit -> commit.getDots().getInterval(0)).toList());
  }

  /**
   * Returns a {@link Signed} without a signature, whose commit has only the dots, the path filter
   * and the filter's key epoch.
   */
  public ByteString encodeSummary() {
    try {
      Commit.Builder summary =
          Commit.newBuilder()
              .setReplicaId(firstDot.replicaId())
              .setFirstCounter(firstDot.counter())
              .setRecordCount(recordCount)
              .setPathFilter(Commit.parseFrom(signed.getPayload()).getPathFilter())
              .addBody(ChunkProto.newBuilder().setKeyEpoch(body.getFirst().keyEpoch()));
      return Signed.newBuilder().setPayload(summary.build().toByteString()).build().toByteString();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("commit " + firstDot + " was parsed before", e);
    }
  }

  public DotSet getDots() {
    return DotSet.ofRange(
        firstDot.replicaId(), firstDot.counter(), firstDot.counter() + recordCount - 1);
  }
}
