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
  private final Identity identity = Identity.generate(new SplittableRandom(1));

  @Test
  void generationDependsOnlyOnTheSeed() {
    assertThat(Identity.generate(new SplittableRandom(1)).toBytes()).isEqualTo(identity.toBytes());
    assertThat(Identity.generate(new SplittableRandom(2)).getFingerprint())
        .isNotEqualTo(identity.getFingerprint());
  }

  @Test
  void certificateIsSelfSignedAndMatchesFingerprint() throws Exception {
    var certificate =
        CertificateFactory.getInstance("X.509")
            .generateCertificate(identity.toTlsCredentials().certificate().newInput());
    certificate.verify(certificate.getPublicKey());
    assertThat(Hash.compute(certificate.getPublicKey().getEncoded()))
        .hasToString(identity.getFingerprint().hex());
  }

  @Test
  void serializationRoundTrips() throws IOException {
    Identity parsed = Identity.parse(identity.toBytes());
    assertThat(parsed.toTlsCredentials()).isEqualTo(identity.toTlsCredentials());
    assertThat(PublicIdentity.parse(parsed.getPublicIdentity().toBytes()))
        .isEqualTo(identity.getPublicIdentity());
  }

  @Test
  void everyTruncationAndBitFlipIsDetected() {
    byte[] bytes = identity.toBytes();
    for (int i = 0; i < bytes.length; i++) {
      byte[] truncated = Arrays.copyOf(bytes, i);
      byte[] corrupt = bytes.clone();
      corrupt[i] ^= 4;
      assertThatThrownBy(() -> Identity.parse(truncated)).isInstanceOf(FormatException.class);
      assertThatThrownBy(() -> Identity.parse(corrupt)).isInstanceOf(FormatException.class);
    }
  }

  @Test
  void fileOfAnotherKindIsRejected() {
    byte[] privateBytes = identity.toBytes();
    byte[] publicBytes = identity.getPublicIdentity().toBytes();
    byte[] administratorBytes = Administrator.generate(new SplittableRandom(2)).toBytes();
    for (byte[] bytes : List.of(publicBytes, administratorBytes)) {
      assertThatThrownBy(() -> Identity.parse(bytes)).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> Membership.parse(bytes, SignatureVerifier.ED25519))
          .isInstanceOf(IOException.class);
    }
    assertThatThrownBy(() -> PublicIdentity.parse(privateBytes)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> Administrator.parse(privateBytes)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> Administrator.parse(publicBytes)).isInstanceOf(IOException.class);
  }
}
