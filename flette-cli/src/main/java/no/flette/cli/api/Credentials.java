package no.flette.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bearer token of the local API, and the single-use codes by which a browser obtains it. A URL
 * ends up in the browser's history, so it carries a code and never the token.
 */
final class Credentials {
  static final Duration CODE_LIFETIME = Duration.ofMinutes(5);
  private static final int MAX_CODE_COUNT = 16;
  private static final int SECRET_BYTES = 32;

  private record LoginCode(String value, Deadline expiry) {}

  private final SecureRandom random = new SecureRandom();
  private final String token = createSecret();
  private final Deque<LoginCode> codes = new ArrayDeque<>();
  private final Duration codeLifetime;

  Credentials(Duration codeLifetime) {
    this.codeLifetime = codeLifetime;
  }

  String getToken() {
    return token;
  }

  boolean isAuthorized(@Nullable String authorizationHeader) {
    return isEqual(Objects.requireNonNullElse(authorizationHeader, ""), "Bearer " + token);
  }

  synchronized String createCode() {
    if (codes.size() == MAX_CODE_COUNT) {
      codes.removeFirst();
    }
    codes.addLast(new LoginCode(createSecret(), new Deadline(codeLifetime)));
    return codes.getLast().value();
  }

  /** Invalidates {@code value} and returns the token. */
  synchronized String redeemCode(String value) throws IOException {
    codes.removeIf(code -> code.expiry().getRemaining().isZero());
    if (!codes.removeIf(code -> isEqual(value, code.value()))) {
      throw new IOException("the login code is unknown, expired or already used");
    }
    return token;
  }

  private String createSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    random.nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  private static boolean isEqual(String actual, String expected) {
    return MessageDigest.isEqual(actual.getBytes(UTF_8), expected.getBytes(UTF_8));
  }
}
