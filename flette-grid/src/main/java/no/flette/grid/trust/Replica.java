package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.util.random.RandomGenerator;

/**
 * One log of a device. Its ID is a digest of the device's name and a nonce, so a device cannot
 * choose the ID of another device's replica.
 */
public record Replica(String device, ByteString nonce) {
  static final int NONCE_BYTES = 16;

  public static Replica generateReplica(String device, RandomGenerator random) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return new Replica(device, ByteString.copyFrom(nonce));
  }

  public long getId() {
    return DigestDomain.REPLICA_ID
        .computeDigest(nonce.concat(ByteString.copyFromUtf8(device)))
        .word0();
  }
}
