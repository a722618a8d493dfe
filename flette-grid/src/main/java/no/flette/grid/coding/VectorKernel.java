package no.flette.grid.coding;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** {@link MatrixKernel#multiply} for three inputs, with nibble tables and the Vector API. */
final class VectorKernel {
  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;
  private static final int BLOCK_BYTES = 8192;
  private static final byte[][] LOW_TABLES = buildTables(0);
  private static final byte[][] HIGH_TABLES = buildTables(4);

  private VectorKernel() {}

  /** Returns the number of bytes processed, a multiple of the vector length. */
  static int multiply(
      int[][] factors, MatrixKernel.Row[] inputs, MatrixKernel.Row[] outputs, int length) {
    int end = SPECIES.loopBound(length);
    for (int start = 0; start < end; start += BLOCK_BYTES) {
      int byteCount = Math.min(BLOCK_BYTES, end - start);
      for (int j = 0; j < outputs.length; j++) {
        computeRow(factors, j, inputs, outputs[j], start, start + byteCount);
      }
    }
    return end;
  }

  private static void computeRow(
      int[][] factors, int j, MatrixKernel.Row[] inputs, MatrixKernel.Row output, int from, int to) {
    ByteVector low0 = ByteVector.fromArray(SPECIES, LOW_TABLES[factors[0][j]], 0);
    ByteVector high0 = ByteVector.fromArray(SPECIES, HIGH_TABLES[factors[0][j]], 0);
    byte[] source0 = inputs[0].bytes();
    int offset0 = inputs[0].offset();
    ByteVector low1 = ByteVector.fromArray(SPECIES, LOW_TABLES[factors[1][j]], 0);
    ByteVector high1 = ByteVector.fromArray(SPECIES, HIGH_TABLES[factors[1][j]], 0);
    byte[] source1 = inputs[1].bytes();
    int offset1 = inputs[1].offset();
    ByteVector low2 = ByteVector.fromArray(SPECIES, LOW_TABLES[factors[2][j]], 0);
    ByteVector high2 = ByteVector.fromArray(SPECIES, HIGH_TABLES[factors[2][j]], 0);
    byte[] source2 = inputs[2].bytes();
    int offset2 = inputs[2].offset();
    byte[] target = output.bytes();
    int targetOffset = output.offset();
    for (int k = from; k < to; k += SPECIES.length()) {
      ByteVector bytes0 = ByteVector.fromArray(SPECIES, source0, offset0 + k);
      ByteVector nibbles0 = bytes0.lanewise(VectorOperators.LSHR, 4);
      ByteVector bytes1 = ByteVector.fromArray(SPECIES, source1, offset1 + k);
      ByteVector nibbles1 = bytes1.lanewise(VectorOperators.LSHR, 4);
      ByteVector bytes2 = ByteVector.fromArray(SPECIES, source2, offset2 + k);
      ByteVector nibbles2 = bytes2.lanewise(VectorOperators.LSHR, 4);
      bytes0
          .and((byte) 15)
          .selectFrom(low0)
          .lanewise(VectorOperators.XOR, nibbles0.selectFrom(high0))
          .lanewise(VectorOperators.XOR, bytes1.and((byte) 15).selectFrom(low1))
          .lanewise(VectorOperators.XOR, nibbles1.selectFrom(high1))
          .lanewise(VectorOperators.XOR, bytes2.and((byte) 15).selectFrom(low2))
          .lanewise(VectorOperators.XOR, nibbles2.selectFrom(high2))
          .intoArray(target, targetOffset + k);
    }
  }

  private static byte[][] buildTables(int shift) {
    byte[][] tables = new byte[256][SPECIES.length()];
    for (int factor = 0; factor < tables.length; factor++) {
      for (int nibble = 0; nibble < 16; nibble++) {
        tables[factor][nibble] = (byte) GaloisField.multiply(factor, nibble << shift);
      }
    }
    return tables;
  }
}
