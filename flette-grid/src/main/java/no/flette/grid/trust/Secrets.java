package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.random.RandomGenerator;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Key generation, agreement, derivation and wrapping. */
final class Secrets {
  static final int KEY_BYTES = 32;

  /** What a wrapped value is. */
  enum Purpose {
    FOLDER_KEY,
    PREVIOUS_KEY,
    FOLDER_NAME
  }

  private Secrets() {}

  static void checkKeyLength(String name, ByteString key) throws FormatException {
    FormatException.checkRange("length of the " + name, key.size(), KEY_BYTES, KEY_BYTES);
  }

  static ByteString generateSecret(RandomGenerator random) {
    byte[] secret = new byte[KEY_BYTES];
    random.nextBytes(secret);
    return ByteString.copyFrom(secret);
  }

  static ByteString computeSigningKey(ByteString secret) {
    byte[] publicKey = new byte[KEY_BYTES];
    Ed25519.generatePublicKey(secret.toByteArray(), 0, publicKey, 0);
    return ByteString.copyFrom(publicKey);
  }

  static ByteString computeExchangeKey(ByteString secret) {
    byte[] publicKey = new byte[KEY_BYTES];
    X25519.generatePublicKey(secret.toByteArray(), 0, publicKey, 0);
    return ByteString.copyFrom(publicKey);
  }

  /** Returns the X25519 shared secret, which is all zeros if {@code publicKey} has low order. */
  static ByteString computeSharedSecret(ByteString secret, ByteString publicKey) {
    byte[] shared = new byte[KEY_BYTES];
    X25519.scalarMult(secret.toByteArray(), 0, publicKey.toByteArray(), 0, shared, 0);
    return ByteString.copyFrom(shared);
  }

  /** Returns {@code length} bytes of HKDF-SHA-256 output for {@code label}. */
  static ByteString deriveBytes(ByteString secret, String label, int length) {
    HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
    byte[] info = ("flette v1 " + label).getBytes(StandardCharsets.UTF_8);
    generator.init(new HKDFParameters(secret.toByteArray(), null, info));
    byte[] output = new byte[length];
    generator.generateBytes(output, 0, length);
    return ByteString.copyFrom(output);
  }

  /**
   * Wraps or unwraps {@code data}. The other parameters determine the plaintext, so no keystream
   * covers two different values. The signature of the enclosing statement provides integrity.
   */
  static ByteString applyKeystream(
      ByteString secret, Purpose purpose, long folderId, int epoch, ByteString data) {
    String label = purpose + " " + new FolderId(folderId) + " " + epoch;
    byte[] output = deriveBytes(secret, label, data.size()).toByteArray();
    for (int i = 0; i < output.length; i++) {
      output[i] ^= data.byteAt(i);
    }
    return ByteString.copyFrom(output);
  }
}
