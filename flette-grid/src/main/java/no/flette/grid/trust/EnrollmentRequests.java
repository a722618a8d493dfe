package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Base64;
import java.util.Locale;
import no.flette.grid.format.Envelope;
import no.flette.grid.format.FormatException;
import no.flette.grid.proto.EnrollmentRequestProto;
import no.flette.platform.net.Address;

/** The text form of an {@link EnrollmentRequest}, and the code that authenticates it. */
public final class EnrollmentRequests {
  public static final String PREFIX = "flette-request:";
  private static final Envelope ENVELOPE = new Envelope("enrollment request", 1, 4096);

  /** Crockford's base 32, which omits the letters that look like digits. */
  private static final String CODE_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

  /** 80 bits: a substitute request can be searched for offline, so a 6-digit code is too short. */
  private static final int CODE_LENGTH = 16;

  private EnrollmentRequests() {}

  /** Returns one line of ASCII. */
  public static String formatRequest(EnrollmentRequest request) {
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(encodeRequest(request));
  }

  public static EnrollmentRequest parseRequest(String line) throws IOException {
    if (!line.startsWith(PREFIX)) {
      throw new FormatException("an enrollment request must start with '" + PREFIX + "'");
    }
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(line.substring(PREFIX.length()));
    } catch (IllegalArgumentException error) {
      throw new FormatException("enrollment request is not Base64: " + error.getMessage(), error);
    }
    EnrollmentRequestProto proto = ENVELOPE.unwrapMessage(bytes, EnrollmentRequestProto.parser());
    PublicIdentity identity = PublicIdentity.parseIdentity(proto.getPublicIdentity().toByteArray());
    return proto.getDeviceName().isEmpty()
        ? new EnrollmentRequest.ForServer(new Address(proto.getHost(), proto.getPort()), identity)
        : new EnrollmentRequest.ForDevice(
            Names.normalizeDeviceName(proto.getDeviceName()), identity);
  }

  /**
   * Returns a digest of the request and the administrator's public keys. If the node and the
   * administrator compute the same code, each has the other's real keys.
   */
  public static String computeCode(EnrollmentRequest request, Membership membership) {
    Membership.Authority authority = membership.getAuthority();
    ByteString payload =
        authority
            .signingKey()
            .concat(authority.exchangeKey())
            .concat(ByteString.copyFrom(encodeRequest(request)));
    byte[] digest = DigestDomain.ENROLLMENT_CODE.computeDigest(payload).toBytes();
    StringBuilder code = new StringBuilder();
    for (int index = 0; index < CODE_LENGTH; index++) {
      code.append(CODE_ALPHABET.charAt(Math.floorMod(digest[index], CODE_ALPHABET.length())));
    }
    return normalizeCode(code.toString());
  }

  /** Returns the canonical form of a code that a person typed. */
  public static String normalizeCode(String code) {
    return code.toUpperCase(Locale.ROOT)
        .replaceAll("[^0-9A-Z]", "")
        .replace('O', '0')
        .replaceAll("[IL]", "1")
        .replaceAll("(.{4})(?=.)", "$1-");
  }

  private static byte[] encodeRequest(EnrollmentRequest request) {
    EnrollmentRequestProto.Builder proto =
        EnrollmentRequestProto.newBuilder()
            .setPublicIdentity(ByteString.copyFrom(request.identity().toBytes()));
    switch (request) {
      case EnrollmentRequest.ForServer server ->
          proto.setHost(server.address().host()).setPort(server.address().port());
      case EnrollmentRequest.ForDevice device -> proto.setDeviceName(device.name());
    }
    return ENVELOPE.wrapMessage(proto.build());
  }
}
