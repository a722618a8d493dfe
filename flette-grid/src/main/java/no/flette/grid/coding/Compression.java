package no.flette.grid.coding;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compresses chunks with zstd where that saves space. */
final class Compression {
  private static final int LEVEL = 1;
  private static final int MIN_INPUT_BYTES = 128;
  private static final int SAMPLE_RUN_COUNT = 16;
  private static final int SAMPLE_RUN_BYTES = 64;

  // The sampled collision rate of random bytes has a standard deviation of 2.2% at 1,024 bytes.
  private static final double MIN_COLLISION_RATE = 1.12 / 256;

  private Compression() {}

  /** Returns the compressed bytes, or null if they would not be at least 1/32 shorter. */
  static byte @Nullable [] compressBytes(byte[] data, int offset, int length) {
    if (length < MIN_INPUT_BYTES || isProbablyIncompressible(data, offset, length)) {
      return null;
    }
    byte[] output = new byte[(int) Zstd.compressBound(length)];
    long size = Zstd.compressByteArray(output, 0, output.length, data, offset, length, LEVEL);
    return size <= length - length / 32 ? Arrays.copyOf(output, (int) size) : null;
  }

  /** Returns exactly {@code size} bytes, and allocates no more whatever the frame declares. */
  static byte[] decompressFrame(byte[] frame, int size) throws CorruptChunkException {
    byte[] output = new byte[size];
    long actualSize;
    try {
      actualSize = Zstd.decompressByteArray(output, 0, size, frame, 0, frame.length);
    } catch (ZstdException e) {
      throw new CorruptChunkException("invalid zstd frame: " + e.getMessage(), e);
    }
    if (actualSize != size) {
      throw new CorruptChunkException("decompressed to " + actualSize + " bytes, expected " + size);
    }
    return output;
  }

  /** Tests whether two bytes of a sample are as rarely equal as two random bytes are. */
  static boolean isProbablyIncompressible(byte[] data, int offset, int length) {
    int stride = length / SAMPLE_RUN_COUNT;
    int runLength = Math.min(stride, SAMPLE_RUN_BYTES);
    int[] counts = new int[256];
    int collisionCount = 0;
    for (int run = 0; run < SAMPLE_RUN_COUNT; run++) {
      int start = offset + run * stride;
      for (int i = start; i < start + runLength; i++) {
        collisionCount += counts[data[i] & 0xff]++;
      }
    }
    int sampleLength = SAMPLE_RUN_COUNT * runLength;
    return collisionCount < MIN_COLLISION_RATE * sampleLength * (sampleLength - 1) / 2;
  }
}
