package no.flette.grid.coding;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * Multiplies byte sequences by a matrix over GF(256); see journal/erasure-coding.md. Thread-safe.
 *
 * <p>A product is the sum of the input's doublings that the factor's bits select. Doubling and
 * adding are two short loops over {@code long} arrays. They handle 8 bytes per operation in a cold
 * JVM, and the optimizing compiler turns them into SIMD code.
 */
final class MatrixKernel {
  // Long enough to amortize the set-up of a SIMD loop; 12 blocks fit in the level 2 cache.
  private static final int BLOCK_BYTES = 8192;

  private static final long[] ZEROS = new long[BLOCK_BYTES / Long.BYTES];
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final long REDUCTION = (GaloisField.POLYNOMIAL & 0xff) * 0x0101_0101_0101_0101L;

  /** A byte sequence that starts at {@code offset} in {@code bytes}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Row(byte[] bytes, int offset) {}

  private MatrixKernel() {}

  /** Sets each {@code outputs[j]} to the sum over i of {@code factors[i][j] * inputs[i]}. */
  static void multiplyMatrix(int[][] factors, Row[] inputs, Row[] outputs, int length) {
    int wordCount = Math.ceilDiv(Math.min(length, BLOCK_BYTES), Long.BYTES);
    byte[] buffer = new byte[wordCount * Long.BYTES];
    LongBuffer bufferWords = ByteBuffer.wrap(buffer).order(ByteOrder.nativeOrder()).asLongBuffer();
    long[] input = new long[wordCount];
    long[][] sums = new long[outputs.length][wordCount];
    for (int start = 0; start < length; start += BLOCK_BYTES) {
      int byteCount = Math.min(BLOCK_BYTES, length - start);
      for (int i = 0; i < inputs.length; i++) {
        System.arraycopy(inputs[i].bytes(), inputs[i].offset() + start, buffer, 0, byteCount);
        bufferWords.get(0, input);
        addProducts(input, factors[i], sums);
      }
      for (int j = 0; j < outputs.length; j++) {
        bufferWords.put(0, sums[j]);
        System.arraycopy(buffer, 0, outputs[j].bytes(), outputs[j].offset() + start, byteCount);
        System.arraycopy(ZEROS, 0, sums[j], 0, wordCount); // Faster than Arrays.fill.
      }
    }
  }

  /** Adds {@code factors[j] * input} to each {@code sums[j]}. Overwrites {@code input}. */
  private static void addProducts(long[] input, int[] factors, long[][] sums) {
    for (int bit = 0; ; bit++) {
      int higherBits = 0;
      for (int j = 0; j < factors.length; j++) {
        if (((factors[j] >>> bit) & 1) != 0) {
          addWords(input, sums[j]);
        }
        higherBits |= factors[j] >>> (bit + 1);
      }
      if (higherBits == 0) {
        return;
      }
      doubleBytes(input);
    }
  }

  private static void addWords(long[] input, long[] sum) {
    for (int i = 0; i < sum.length; i++) {
      sum[i] ^= input[i];
    }
  }

  private static void doubleBytes(long[] words) {
    for (int i = 0; i < words.length; i++) {
      long overflow = words[i] & HIGH_BITS;
      words[i] = ((words[i] ^ overflow) << 1) ^ ((overflow - (overflow >>> 7)) & REDUCTION);
    }
  }
}
