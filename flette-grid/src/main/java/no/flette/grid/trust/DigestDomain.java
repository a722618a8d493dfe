package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import no.flette.core.Hash;
import no.flette.grid.proto.Signed;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** The purpose of a digest. A signature made for one purpose is invalid for any other. */
enum DigestDomain {
  STATEMENT("flette statement v1\0"),
  COMMIT("flette commit v1\0"),
  ENROLLMENT_CODE("flette enrollment v1\0"),
  CHECKPOINT("flette checkpoint v1\0"),
  MILESTONE("flette milestone v1\0"),
  REPLICA_ID("flette replica v1\0");

  private final String prefix;

  DigestDomain(String prefix) {
    this.prefix = prefix;
  }

  Hash computeDigest(ByteString payload) {
    return Hash.computeHash(ByteString.copyFromUtf8(prefix).concat(payload).toByteArray());
  }

  Signed signPayload(ByteString payload, ByteString secret, ByteString publicKey) {
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    byte[] digest = computeDigest(payload).toBytes();
    Ed25519.sign(
        secret.toByteArray(),
        0,
        publicKey.toByteArray(),
        0,
        digest,
        0,
        digest.length,
        signature,
        0);
    return Signed.newBuilder()
        .setPayload(payload)
        .setSignature(ByteString.copyFrom(signature))
        .build();
  }

  /** Drops unsigned unknown fields, and any reference to the frame that carried {@code signed}. */
  static Signed copySignedFields(Signed signed) {
    return Signed.newBuilder()
        .setPayload(ByteString.copyFrom(signed.getPayload().asReadOnlyByteBuffer()))
        .setSignature(ByteString.copyFrom(signed.getSignature().asReadOnlyByteBuffer()))
        .build();
  }
}
