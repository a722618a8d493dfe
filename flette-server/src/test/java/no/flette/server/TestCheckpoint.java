package no.flette.server;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
import no.flette.core.ChunkRef;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.proto.PutCheckpoint;
import no.flette.grid.proto.PutShares;
import no.flette.grid.proto.Request;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.Identity;

/** A signed checkpoint with one reference page, in which each live segment is a group. */
record TestCheckpoint(SignedCheckpoint checkpoint, ByteString header, Pack pack, PackRange range) {
  static TestCheckpoint createCheckpoint(
      RandomGenerator random,
      Identity identity,
      FolderId folderId,
      long timeMillis,
      List<TestSegment> live,
      DotSet deadDots)
      throws IOException {
    DotSet vector =
        live.stream()
            .map(segment -> segment.commit().getDots())
            .reduce(deadDots, DotSet::computeUnion);
    PackBuilder builder = new PackBuilder(random, PageCodec.PUBLIC_KEYS);
    ChunkRef page =
        builder.appendChunk(
            PageCodec.encodeReferences(
                live.stream()
                    .map(segment ->
                        new PageCodec.ReferenceGroup(
                            segment.commit().holders(), List.of(segment.range())))
                    .toList()));
    ByteString header = ParsedCheckpoint.encodeHeader(vector, List.of(List.of(page)), List.of());
    Checkpoints.Draft draft =
        new Checkpoints.Draft(
            folderId,
            "writer",
            timeMillis,
            Hash.computeHash(header.toByteArray()),
            live.size(),
            new ServerSet(TestGrid.FIRST_TEN),
            /* isVerified= */ true);
    return new TestCheckpoint(
        Checkpoints.signCheckpoint(identity, draft), header, builder.buildPack(), page.range());
  }

  Request.Builder createPutShares(int server) {
    ByteString share = ByteString.copyFrom(pack.encodeShares(List.of(server)).getFirst());
    return createRequest()
        .setPutShares(PutShares.newBuilder().addShares(ShareMessages.createShare(range, share)));
  }

  Request.Builder createPutCheckpoint() {
    return createRequest()
        .setPutCheckpoint(
            PutCheckpoint.newBuilder().setCheckpoint(checkpoint.signed()).setHeader(header));
  }

  private Request.Builder createRequest() {
    return Request.newBuilder().setFolderId(checkpoint.folder().value());
  }
}
