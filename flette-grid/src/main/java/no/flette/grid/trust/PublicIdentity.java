package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HexFormat;
import no.flette.grid.format.Envelope;
import no.flette.grid.proto.PublicIdentityProto;
import no.flette.platform.net.Fingerprint;

/** The public keys of a node, which the administrator needs to enroll it. */
public record PublicIdentity(
    Fingerprint fingerprint, ByteString signingKey, ByteString exchangeKey) {
  private static final Envelope ENVELOPE = new Envelope("public identity", 1, 4096);

  public static PublicIdentity parseIdentity(byte[] bytes) throws IOException {
    PublicIdentityProto proto = ENVELOPE.unwrapMessage(bytes, PublicIdentityProto.parser());
    Secrets.checkKeyLength("public identity's fingerprint", proto.getFingerprint());
    Secrets.checkKeyLength("public identity's signing key", proto.getSigningKey());
    Secrets.checkKeyLength("public identity's exchange key", proto.getExchangeKey());
    return fromProto(proto);
  }

  public byte[] toBytes() {
    return ENVELOPE.wrapMessage(toProto());
  }

  static PublicIdentity fromProto(PublicIdentityProto proto) {
    return new PublicIdentity(
        decodeFingerprint(proto.getFingerprint()), proto.getSigningKey(), proto.getExchangeKey());
  }

  PublicIdentityProto toProto() {
    return PublicIdentityProto.newBuilder()
        .setFingerprint(encodeFingerprint(fingerprint))
        .setSigningKey(signingKey)
        .setExchangeKey(exchangeKey)
        .build();
  }

  static Fingerprint decodeFingerprint(ByteString digest) {
    return new Fingerprint(HexFormat.of().formatHex(digest.toByteArray()));
  }

  static ByteString encodeFingerprint(Fingerprint fingerprint) {
    return ByteString.copyFrom(HexFormat.of().parseHex(fingerprint.hex()));
  }
}
