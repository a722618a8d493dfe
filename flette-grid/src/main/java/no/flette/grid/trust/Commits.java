package no.flette.grid.trust;

import static no.flette.grid.format.FormatException.checkRange;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Segment;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.Placement;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.FeedBatch;
import no.flette.grid.proto.Signed;
import org.jspecify.annotations.Nullable;

/** Signs, parses and verifies commits. Thread-safe. */
public final class Commits {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_BODY_CHUNK_COUNT = 256;
  public static final int MAX_PAYLOAD_BYTES = 32 << 10;

  private static final int SIGNATURE_BYTES = 64;

  /**
   * The content of a new commit.
   *
   * @param previousHash null in a replica's first commit
   * @param pathFilter an empty one matches every search by path
   */
  public record Draft(
      FolderId folder,
      Replica replica,
      long firstCounter,
      int recordCount,
      Hash segmentId,
      List<ChunkRef> body,
      @Nullable Hash previousHash,
      ServerSet holders,
      ByteString pathFilter,
      boolean isImport) {}

  private Commits() {}

  /**
   * Signs {@code draft} with the key of the replica's device.
   *
   * @throws IllegalArgumentException if a field is outside the bounds that readers enforce
   */
  public static SignedCommit signCommit(Identity identity, Draft draft) {
    Hash previousHash = draft.previousHash();
    Commit commit =
        Commit.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setFolderId(draft.folder().value())
            .setDevice(draft.replica().device())
            .setReplicaId(draft.replica().getId())
            .setReplicaNonce(draft.replica().nonce())
            .setFirstCounter(draft.firstCounter())
            .setRecordCount(draft.recordCount())
            .setSegmentId(WireTypes.toProto(draft.segmentId()))
            .addAllBody(WireTypes.toChunkProtos(draft.body()))
            .setPreviousCommitHash(
                previousHash == null ? ByteString.EMPTY : WireTypes.toProto(previousHash))
            .setHolders(WireTypes.toProto(draft.holders()))
            .setIsSave(!draft.isImport())
            .setPathFilter(draft.pathFilter())
            .build();
    try {
      return parseCommit(identity.signPayload(DigestDomain.COMMIT, commit.toByteString()));
    } catch (FormatException e) {
      throw new IllegalArgumentException("invalid commit: " + e.getMessage(), e);
    }
  }

  /** Checks the bounds of every field and the replica ID, but not the signature. */
  public static SignedCommit parseCommit(Signed signed) throws FormatException {
    checkRange("commit size in bytes", signed.getPayload().size(), 0, MAX_PAYLOAD_BYTES);
    checkRange(
        "commit signature length", signed.getSignature().size(), SIGNATURE_BYTES, SIGNATURE_BYTES);
    Commit commit;
    try {
      commit = Commit.parseFrom(signed.getPayload());
    } catch (InvalidProtocolBufferException e) {
      throw new FormatException("commit is malformed: " + e.getMessage(), e);
    }
    FormatException.checkVersion("commit", commit.getFormatVersion(), FORMAT_VERSION);
    checkRange(
        "device name length", commit.getDeviceBytes().size(), 1, Names.MAX_DEVICE_NAME_BYTES);
    checkRange(
        "replica nonce length",
        commit.getReplicaNonce().size(),
        Replica.NONCE_BYTES,
        Replica.NONCE_BYTES);
    checkRange("record count", commit.getRecordCount(), 1, Segment.MAX_RECORD_COUNT);
    checkRange(
        "first counter",
        commit.getFirstCounter(),
        1,
        WireTypes.MAX_COUNTER - commit.getRecordCount() + 1);
    checkRange("body chunk count", commit.getBodyCount(), 1, MAX_BODY_CHUNK_COUNT);
    checkRange(
        "holder count", commit.getHolders().size(), Placement.HOLDER_COUNT, Placement.HOLDER_COUNT);
    if (new Replica(commit.getDevice(), commit.getReplicaNonce()).getId()
        != commit.getReplicaId()) {
      throw new FormatException(
          "replica ID does not belong to device '" + commit.getDevice() + "'");
    }
    ByteString previousHash = commit.getPreviousCommitHash();
    return new SignedCommit(
        DigestDomain.copySignedFields(signed),
        DigestDomain.COMMIT.computeDigest(signed.getPayload()),
        new FolderId(commit.getFolderId()),
        commit.getDevice(),
        new Dot(commit.getReplicaId(), commit.getFirstCounter()),
        commit.getRecordCount(),
        WireTypes.toHash(commit.getSegmentId()),
        WireTypes.fromChunkProtos(commit.getBodyList()),
        previousHash.isEmpty() ? null : WireTypes.toHash(previousHash),
        WireTypes.toServerSet(commit.getHolders()),
        !commit.getIsSave());
  }

  /**
   * Checks that the commit's device signed it and has or once had write access to the folder. A
   * commit stays valid after a revocation; a server refuses new ones with {@link
   * Membership#canWrite}.
   */
  public static void verifyCommit(SignedCommit commit, Membership membership) throws IOException {
    if (!membership.wasWriter(commit.device(), commit.folder())) {
      throw new IOException(
          "device '" + commit.device() + "' has no write grant for folder " + commit.folder());
    }
    if (!membership.isSignedBy(commit.device(), commit.hash(), commit.signed().getSignature())) {
      throw new IOException(
          "commit " + commit.firstDot() + " is not signed by device '" + commit.device() + "'");
    }
  }

  /** Returns the commits of {@code batch} by their dots. One invalid commit rejects all. */
  public static Map<DotSet, SignedCommit> verifyBatch(FeedBatch batch, Membership membership)
      throws IOException {
    Map<DotSet, SignedCommit> commits = new LinkedHashMap<>();
    for (Announcement announcement : batch.getAnnouncementsList()) {
      SignedCommit commit = parseAndVerify(announcement.getCommit(), membership);
      commits.put(commit.getDots(), commit);
    }
    return commits;
  }

  public static SignedCommit parseAndVerify(Signed signed, Membership membership)
      throws IOException {
    SignedCommit commit = parseCommit(signed);
    verifyCommit(commit, membership);
    return commit;
  }
}
