package no.flette.grid.coding;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static no.flette.grid.coding.ReedSolomon.FRAGMENT_COUNT;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import no.flette.core.PackId;

/**
 * Encrypts and frames the chunks of one pack; see docs/formats/packs.md. Not thread-safe.
 *
 * <p>A payload is split into short AES-GCM records because the JVM uses the processor's AES
 * instructions only after thousands of calls. The key belongs to one pack and the nonce names one
 * record of one chunk, so no pair is used twice and no record decrypts at another position.
 */
final class ChunkCipher {
  static final int RECORD_BYTES = 16 << 10;

  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 2;
  private static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final byte[] KEY_LABEL = "flette pack key 1".getBytes(US_ASCII);

  private final SecretKey packKey;
  private final Cipher cipher;

  ChunkCipher(byte[] folderKey, PackId packId) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(folderKey, "HmacSHA256"));
      mac.update(KEY_LABEL);
      mac.update(ByteBuffer.allocate(16).putLong(packId.high()).putLong(packId.low()).array());
      packKey = new SecretKeySpec(mac.doFinal(), "AES");
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform provides HMAC-SHA-256 and AES-GCM", e);
    }
  }

  /** Returns the length of one fragment, and so of one share, of a payload. */
  static int computeShareLength(int payloadLength) {
    return Math.ceilDiv(computeUnpaddedLength(payloadLength), FRAGMENT_COUNT);
  }

  /**
   * Writes the framed payload of the chunk at {@code packOffset} to the start of {@code output}.
   */
  void encryptChunk(int packOffset, byte[] payload, int offset, int length, byte[] output) {
    int paddingLength = FRAGMENT_COUNT * computeShareLength(length) - computeUnpaddedLength(length);
    output[0] = FORMAT_VERSION;
    output[1] = (byte) paddingLength;
    int position = HEADER_BYTES;
    try {
      for (int start = 0; start < length; start += RECORD_BYTES) {
        cipher.init(Cipher.ENCRYPT_MODE, packKey, createNonce(packOffset, start / RECORD_BYTES));
        int recordLength = Math.min(RECORD_BYTES, length - start);
        position += cipher.doFinal(payload, offset + start, recordLength, output, position);
      }
    } catch (GeneralSecurityException e) {
      throw new AssertionError("AES-GCM rejected a valid key, nonce or buffer", e);
    }
    for (int i = 0; i < paddingLength; i++) {
      output[position + i] = 0;
    }
  }

  /** Returns the payload of the chunk at {@code packOffset}, a prefix of {@code framed}. */
  byte[] decryptChunk(int packOffset, byte[] framed, int framedLength)
      throws CorruptChunkException {
    byte[] payload = new byte[readPayloadLength(framed, framedLength)];
    int position = HEADER_BYTES;
    try {
      for (int start = 0; start < payload.length; start += RECORD_BYTES) {
        cipher.init(Cipher.DECRYPT_MODE, packKey, createNonce(packOffset, start / RECORD_BYTES));
        int recordLength = Math.min(RECORD_BYTES, payload.length - start) + TAG_BYTES;
        cipher.doFinal(framed, position, recordLength, payload, start);
        position += recordLength;
      }
    } catch (AEADBadTagException e) {
      throw new CorruptChunkException("authentication tag mismatch", e);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("AES-GCM rejected a valid key, nonce or buffer", e);
    }
    return payload;
  }

  private static int readPayloadLength(byte[] framed, int framedLength)
      throws CorruptChunkException {
    if (framed[0] != FORMAT_VERSION) {
      throw new CorruptChunkException("unsupported chunk format version " + (framed[0] & 0xff));
    }
    int paddingLength = framed[1] & 0xff;
    int unpaddedLength = framedLength - paddingLength;
    int recordCount = Math.ceilDiv(unpaddedLength - HEADER_BYTES, RECORD_BYTES + TAG_BYTES);
    int payloadLength = unpaddedLength - HEADER_BYTES - recordCount * TAG_BYTES;
    if (paddingLength >= FRAGMENT_COUNT
        || payloadLength <= 0
        || computeUnpaddedLength(payloadLength) != unpaddedLength) {
      throw new CorruptChunkException("invalid padding length " + paddingLength);
    }
    for (int i = unpaddedLength; i < framedLength; i++) {
      if (framed[i] != 0) {
        throw new CorruptChunkException("padding is not zero");
      }
    }
    return payloadLength;
  }

  private static int computeUnpaddedLength(int payloadLength) {
    return HEADER_BYTES + payloadLength + Math.ceilDiv(payloadLength, RECORD_BYTES) * TAG_BYTES;
  }

  private static GCMParameterSpec createNonce(int packOffset, int recordIndex) {
    byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putLong(packOffset).putInt(recordIndex).array();
    return new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce);
  }
}
