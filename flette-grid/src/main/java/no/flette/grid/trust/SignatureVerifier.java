package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import no.flette.core.Hash;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Checks signatures. Thread-safe. A simulator can wrap {@link #ED25519} to memoize its results. */
@FunctionalInterface
public interface SignatureVerifier {
  SignatureVerifier ED25519 =
      (publicKey, digest, signature) ->
          publicKey.size() == Ed25519.PUBLIC_KEY_SIZE
              && signature.size() == Ed25519.SIGNATURE_SIZE
              && Ed25519.verify(
                  signature.toByteArray(),
                  0,
                  publicKey.toByteArray(),
                  0,
                  digest.toBytes(),
                  0,
                  Hash.BYTES);

  /** Returns whether the owner of {@code publicKey} signed {@code digest}. */
  boolean isValid(ByteString publicKey, Hash digest, ByteString signature);
}
