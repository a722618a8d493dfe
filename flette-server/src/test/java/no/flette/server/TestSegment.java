package no.flette.server;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.random.RandomGenerator;
import no.flette.core.ChunkRef;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.GetShares;
import no.flette.grid.proto.Prepare;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.SegmentHeader;
import no.flette.grid.proto.Share;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Replica;

/** A signed segment with one record and one pack of random bytes, whose first part is the body. */
record TestSegment(
    SignedCommit commit, ByteString header, PackRange range, List<byte[]> fragments) {
  static DotSet collectDots(List<TestSegment> segments) {
    return SignedCommit.collectDots(segments.stream().map(TestSegment::commit).toList());
  }

  static TestSegment createSegment(
      RandomGenerator random,
      Identity identity,
      FolderId folderId,
      Replica replica,
      long counter,
      int shareBytes,
      List<Integer> holders) {
    PackRange range =
        new PackRange(new PackId(random.nextLong(), random.nextLong()), 0, shareBytes);
    byte[][] fragments = new byte[ReedSolomon.FRAGMENT_COUNT][shareBytes];
    for (byte[] fragment : fragments) {
      random.nextBytes(fragment);
    }
    ByteString header =
        SegmentHeader.newBuilder()
            .setFormatVersion(1)
            .setReplicaId(replica.getId())
            .setFirstCounter(counter)
            .setRecordCount(1)
            .addReferences(WireTypes.toProto(range))
            .build()
            .toByteString();
    Hash segmentId = Hash.computeHash(header.toByteArray());
    ChunkRef body =
        new ChunkRef(new PackRange(range.packId(), 0, Math.min(100, shareBytes)), 0, 1, segmentId);
    Commits.Draft draft =
        new Commits.Draft(
            folderId,
            replica,
            counter,
            1,
            segmentId,
            List.of(body),
            null,
            new ServerSet(holders),
            ByteString.EMPTY,
            /* isImport= */ false);
    return new TestSegment(Commits.signCommit(identity, draft), header, range, List.of(fragments));
  }

  List<Integer> getHolders() {
    return commit.holders().numbers();
  }

  Share encodeShare(int server) {
    byte[] share =
        ReedSolomon.encodeShares(fragments.toArray(byte[][]::new), range.length(), List.of(server))
            .getFirst();
    return ShareMessages.createShare(range, ByteString.copyFrom(share));
  }

  Request.Builder createPrepare(Share... shares) {
    return createRequest()
        .setPrepare(Prepare.newBuilder().setHeader(header).addAllShares(List.of(shares)));
  }

  Request.Builder createPutCommit() {
    return createRequest().setPutCommit(PutCommit.newBuilder().setCommit(commit.signed()));
  }

  Request.Builder createGetShares() {
    return createRequest().setGetShares(GetShares.newBuilder().addRanges(WireTypes.toProto(range)));
  }

  Request.Builder createRequest() {
    return Request.newBuilder().setFolderId(commit.folder().value());
  }
}
