package no.flette.platform.net;

import com.google.protobuf.ByteString;

/**
 * The key that a node proves in TLS handshakes.
 *
 * @param privateKey a P-256 key in PKCS #8 encoding
 * @param certificate a self-signed X.509 certificate of that key, in DER encoding
 */
public record TlsCredentials(ByteString privateKey, ByteString certificate) {
  @Override
  public String toString() {
    return "TlsCredentials[redacted]";
  }
}
