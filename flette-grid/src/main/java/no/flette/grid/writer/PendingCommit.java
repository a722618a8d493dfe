package no.flette.grid.writer;

import com.google.protobuf.ByteString;
import no.flette.grid.format.Envelope;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.proto.PendingCommitProto;
import no.flette.grid.trust.Commits;
import no.flette.platform.net.Network;

/** A commit and its segment's header: enough to make any server a holder after a restart. */
record PendingCommit(SignedCommit commit, ByteString header) {
  private static final Envelope ENVELOPE =
      new Envelope("pending commit", 1, Network.MAX_FRAME_BYTES);

  static PendingCommit parseCommit(ByteString bytes) throws FormatException {
    PendingCommitProto proto =
        ENVELOPE.unwrapMessage(bytes.toByteArray(), PendingCommitProto.parser());
    return new PendingCommit(Commits.parseCommit(proto.getCommit()), proto.getHeader());
  }

  ByteString toBytes() {
    return ByteString.copyFrom(
        ENVELOPE.wrapMessage(
            PendingCommitProto.newBuilder().setCommit(commit.signed()).setHeader(header).build()));
  }
}
