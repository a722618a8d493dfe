package no.flette.grid.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import no.flette.core.Hash;
import no.flette.grid.format.FormatException;
import org.junit.jupiter.api.Test;

class IdentityTest {
  private final Identity identity = Identity.generateIdentity(new SplittableRandom(1));

  @Test
  void generationDependsOnlyOnTheSeed() {
    assertThat(Identity.generateIdentity(new SplittableRandom(1)).toBytes())
        .isEqualTo(identity.toBytes());
    assertThat(Identity.generateIdentity(new SplittableRandom(2)).getFingerprint())
        .isNotEqualTo(identity.getFingerprint());
  }

  @Test
  void certificateIsSelfSignedAndMatchesFingerprint() throws Exception {
    var certificate =
        CertificateFactory.getInstance("X.509")
            .generateCertificate(identity.toTlsCredentials().certificate().newInput());
    certificate.verify(certificate.getPublicKey());
    assertThat(Hash.computeHash(certificate.getPublicKey().getEncoded()))
        .hasToString(identity.getFingerprint().hex());
  }

  @Test
  void serializationRoundTrips() throws IOException {
    Identity parsed = Identity.parseIdentity(identity.toBytes());
    assertThat(parsed.toTlsCredentials()).isEqualTo(identity.toTlsCredentials());
    assertThat(PublicIdentity.parseIdentity(parsed.getPublicIdentity().toBytes()))
        .isEqualTo(identity.getPublicIdentity());
  }

  @Test
  void everyTruncationAndBitFlipIsDetected() {
    byte[] bytes = identity.toBytes();
    for (int i = 0; i < bytes.length; i++) {
      byte[] truncated = Arrays.copyOf(bytes, i);
      byte[] corrupt = bytes.clone();
      corrupt[i] ^= 4;
      assertThatThrownBy(() -> Identity.parseIdentity(truncated))
          .isInstanceOf(FormatException.class);
      assertThatThrownBy(() -> Identity.parseIdentity(corrupt)).isInstanceOf(FormatException.class);
    }
  }

  @Test
  void fileOfAnotherKindIsRejected() {
    byte[] privateBytes = identity.toBytes();
    byte[] publicBytes = identity.getPublicIdentity().toBytes();
    byte[] administratorBytes = Administrator.generateKeys(new SplittableRandom(2)).toBytes();
    for (byte[] bytes : List.of(publicBytes, administratorBytes)) {
      assertThatThrownBy(() -> Identity.parseIdentity(bytes)).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> Membership.parseMembership(bytes, SignatureVerifier.ED25519))
          .isInstanceOf(IOException.class);
    }
    assertThatThrownBy(() -> PublicIdentity.parseIdentity(privateBytes))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> Administrator.parseKeys(privateBytes)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> Administrator.parseKeys(publicBytes)).isInstanceOf(IOException.class);
  }
}
