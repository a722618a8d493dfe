package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.random.RandomGenerator;
import no.flette.grid.format.Envelope;
import no.flette.grid.proto.IdentityProto;
import no.flette.grid.proto.PublicIdentityProto;
import no.flette.grid.proto.Signed;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.TlsCredentials;

/** The private keys of a node: P-256 for TLS, Ed25519 for commits, X25519 for folder keys. */
public final class Identity {
  public static final String FILE_NAME = "identity";

  private static final Envelope ENVELOPE = new Envelope("identity", 1, 4096);

  private final IdentityProto keys;
  private final PublicIdentity publicIdentity;

  private Identity(IdentityProto keys) {
    this.keys = keys;
    this.publicIdentity = PublicIdentity.fromProto(keys.getPublicIdentity());
  }

  /** Generates an identity whose bytes depend only on {@code random}. */
  public static Identity generateIdentity(RandomGenerator random) {
    TlsKeyPair tls = TlsKeyPair.generateKeyPair(random);
    ByteString signingSecret = Secrets.generateSecret(random);
    ByteString exchangeSecret = Secrets.generateSecret(random);
    return new Identity(
        IdentityProto.newBuilder()
            .setPublicIdentity(
                PublicIdentityProto.newBuilder()
                    .setFingerprint(ByteString.copyFrom(tls.fingerprint().toBytes()))
                    .setSigningKey(Secrets.computeSigningKey(signingSecret))
                    .setExchangeKey(Secrets.computeExchangeKey(exchangeSecret)))
            .setTlsPrivateKey(tls.credentials().privateKey())
            .setTlsCertificate(tls.credentials().certificate())
            .setSigningSecret(signingSecret)
            .setExchangeSecret(exchangeSecret)
            .build());
  }

  public static Identity parseIdentity(byte[] bytes) throws IOException {
    IdentityProto keys = ENVELOPE.unwrapMessage(bytes, IdentityProto.parser());
    Secrets.checkKeyLength("identity's signing secret", keys.getSigningSecret());
    Secrets.checkKeyLength("identity's exchange secret", keys.getExchangeSecret());
    return new Identity(keys);
  }

  public static Identity loadIdentity(FileSystem home) throws IOException {
    return parseIdentity(FileOperations.readAll(home, FILE_NAME));
  }

  public byte[] toBytes() {
    return ENVELOPE.wrapMessage(keys);
  }

  public PublicIdentity getPublicIdentity() {
    return publicIdentity;
  }

  public Fingerprint getFingerprint() {
    return publicIdentity.fingerprint();
  }

  public TlsCredentials toTlsCredentials() {
    return new TlsCredentials(keys.getTlsPrivateKey(), keys.getTlsCertificate());
  }

  Signed signPayload(DigestDomain domain, ByteString payload) {
    return domain.signPayload(payload, keys.getSigningSecret(), publicIdentity.signingKey());
  }

  ByteString computeSharedSecret(ByteString exchangeKey) {
    return Secrets.computeSharedSecret(keys.getExchangeSecret(), exchangeKey);
  }
}
