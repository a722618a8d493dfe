package no.flette.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CredentialsTest {
  @Test
  void redeemsACodeOnceAndNeverTakesItForTheToken() throws IOException {
    Credentials credentials = new Credentials(Credentials.CODE_LIFETIME);
    String code = credentials.createCode();

    assertThat(credentials.isAuthorized("Bearer " + code)).isFalse();
    assertThat(credentials.isAuthorized("Bearer " + credentials.redeemCode(code))).isTrue();
    assertThatIOException().isThrownBy(() -> credentials.redeemCode(code));
  }

  @Test
  void refusesAnExpiredCode() {
    Credentials credentials = new Credentials(Duration.ZERO);
    String code = credentials.createCode();

    assertThatIOException().isThrownBy(() -> credentials.redeemCode(code));
  }
}
