package no.flette.grid.trust;

import static no.flette.grid.format.FormatException.checkRange;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.time.Duration;
import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Checkpoint;
import no.flette.grid.proto.Signed;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Signs, parses and verifies checkpoints. Thread-safe. */
public final class Checkpoints {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_PAYLOAD_BYTES = 1 << 10;

  public static final Duration MAX_KEEP_DURATION = Duration.ofDays(36_525);

  /** The writer of a milestone that the administrator signs. It is not a valid device name. */
  public static final String ADMINISTRATOR_NAME = "(admin)";

  /** The content of a new checkpoint. */
  public record Draft(
      FolderId folder,
      String device,
      long timeMillis,
      Hash headerHash,
      long entryCount,
      ServerSet holders,
      boolean isVerified) {}

  private Checkpoints() {}

  /**
   * Signs {@code draft} with the key of its device.
   *
   * @throws IllegalArgumentException if a field is outside the bounds that readers enforce
   */
  public static SignedCheckpoint signCheckpoint(Identity identity, Draft draft) {
    return parseOwnCheckpoint(identity.signPayload(DigestDomain.CHECKPOINT, encodeDraft(draft, 0)));
  }

  static ByteString encodeDraft(Draft draft, long keepMillis) {
    return Checkpoint.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setFolderId(draft.folder().value())
        .setDevice(draft.device())
        .setTimeMillis(draft.timeMillis())
        .setHeaderHash(WireTypes.toProto(draft.headerHash()))
        .setEntryCount(draft.entryCount())
        .setHolders(WireTypes.toProto(draft.holders()))
        .setIsVerified(draft.isVerified())
        .setKeepMillis(keepMillis)
        .build()
        .toByteString();
  }

  static SignedCheckpoint parseOwnCheckpoint(Signed signed) {
    try {
      return parseCheckpoint(signed);
    } catch (FormatException e) {
      throw new IllegalArgumentException("invalid checkpoint: " + e.getMessage(), e);
    }
  }

  /** Checks the bounds of every field, but not the signature. */
  public static SignedCheckpoint parseCheckpoint(Signed signed) throws FormatException {
    checkRange("checkpoint size in bytes", signed.getPayload().size(), 0, MAX_PAYLOAD_BYTES);
    checkRange(
        "checkpoint signature length",
        signed.getSignature().size(),
        Ed25519.SIGNATURE_SIZE,
        Ed25519.SIGNATURE_SIZE);
    Checkpoint checkpoint;
    try {
      checkpoint = Checkpoint.parseFrom(signed.getPayload());
    } catch (InvalidProtocolBufferException e) {
      throw new FormatException("checkpoint is malformed: " + e.getMessage(), e);
    }
    FormatException.checkVersion("checkpoint", checkpoint.getFormatVersion(), FORMAT_VERSION);
    checkRange(
        "device name length", checkpoint.getDeviceBytes().size(), 1, Names.MAX_DEVICE_NAME_BYTES);
    long keepMillis =
        checkRange(
            "keep duration in ms", checkpoint.getKeepMillis(), 0, MAX_KEEP_DURATION.toMillis());
    DigestDomain domain = keepMillis > 0 ? DigestDomain.MILESTONE : DigestDomain.CHECKPOINT;
    return new SignedCheckpoint(
        DigestDomain.copySignedFields(signed),
        domain.computeDigest(signed.getPayload()),
        new FolderId(checkpoint.getFolderId()),
        checkpoint.getDevice(),
        checkpoint.getTimeMillis(),
        WireTypes.toHash(checkpoint.getHeaderHash()),
        checkRange("entry count", checkpoint.getEntryCount(), 0, Integer.MAX_VALUE),
        WireTypes.toServerSet(checkpoint.getHolders()),
        checkpoint.getIsVerified(),
        keepMillis);
  }

  /**
   * Checks that the checkpoint's device signed it and has or once had write access to the folder.
   * Like a commit, a checkpoint stays valid after a revocation.
   */
  public static void verifyCheckpoint(SignedCheckpoint checkpoint, Membership membership)
      throws IOException {
    if (checkpoint.isMilestone()) {
      throw new FormatException(checkpoint.id() + " is a milestone; expected a checkpoint");
    }
    verifyWriter(checkpoint, membership);
  }

  /** Like {@link #verifyCheckpoint}, for a milestone. The administrator may have signed it. */
  public static void verifyMilestone(SignedCheckpoint milestone, Membership membership)
      throws IOException {
    if (!milestone.isMilestone()) {
      throw new FormatException(milestone.id() + " is a checkpoint; expected a milestone");
    }
    if (!milestone.device().equals(ADMINISTRATOR_NAME)) {
      verifyWriter(milestone, membership);
    } else if (!membership.isSignedByAdministrator(
        milestone.id(), milestone.signed().getSignature())) {
      throw new IOException("milestone " + milestone.id() + " is not signed by the administrator");
    }
  }

  private static void verifyWriter(SignedCheckpoint checkpoint, Membership membership)
      throws IOException {
    String device = checkpoint.device();
    if (!membership.wasWriter(device, checkpoint.folder())) {
      throw new IOException(
          "device '" + device + "' has no write grant for folder " + checkpoint.folder());
    }
    if (!membership.isSignedBy(device, checkpoint.id(), checkpoint.signed().getSignature())) {
      throw new IOException(
          "checkpoint " + checkpoint.id() + " is not signed by device '" + device + "'");
    }
  }
}
