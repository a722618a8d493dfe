package no.flette.grid.format;

import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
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
    ServerSet holders) {
  public static DotSet collectDots(List<SignedCommit> commits) {
    return DotSet.ofIntervals(
        commits.stream().map(commit -> commit.getDots().getInterval(0)).toList());
  }

  public DotSet getDots() {
    return DotSet.ofRange(
        firstDot.replicaId(), firstDot.counter(), firstDot.counter() + recordCount - 1);
  }
}
