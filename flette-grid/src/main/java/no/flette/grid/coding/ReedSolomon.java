package no.flette.grid.coding;

import static no.flette.grid.coding.GaloisField.buildProductTable;
import static no.flette.grid.coding.GaloisField.divide;
import static no.flette.grid.coding.GaloisField.multiply;

import java.util.List;

/**
 * A bytewise Reed-Solomon code in which any 3 of 255 shares decode. Thread-safe.
 *
 * <p>The bytes of the three fragments at one index are the coefficients of a polynomial over
 * GF(256). A server's share is the value of that polynomial at the server's number.
 */
public final class ReedSolomon {
  /** The number of fragments, which is also the number of shares that decode them. */
  public static final int FRAGMENT_COUNT = 3;

  public static final int MAX_SERVER_NUMBER = 254;

  private static final int SHARES_PER_PASS = 5;

  // Short kernel calls reach the optimizing compiler sooner than one long loop does.
  private static final int BLOCK_BYTES = 1024;

  private ReedSolomon() {}

  /** Returns the share of the first {@code length} fragment bytes for each of {@code servers}. */
  public static List<byte[]> encode(byte[][] fragments, int length, List<Integer> servers) {
    servers.forEach(ReedSolomon::checkServerNumber);
    byte[][] shares = new byte[servers.size()][length];
    int index = 0;
    for (; index + SHARES_PER_PASS <= shares.length; index += SHARES_PER_PASS) {
      int[] points = new int[SHARES_PER_PASS];
      int[] squares = new int[SHARES_PER_PASS];
      for (int j = 0; j < SHARES_PER_PASS; j++) {
        points[j] = servers.get(index + j);
        squares[j] = multiply(points[j], points[j]);
      }
      long[] linear = buildProductTable(points);
      long[] quadratic = buildProductTable(squares);
      for (int start = 0; start < length; start += BLOCK_BYTES) {
        int end = Math.min(length, start + BLOCK_BYTES);
        encodeBlock(fragments, linear, quadratic, shares, index, start, end);
      }
    }
    for (; index < shares.length; index++) {
      int point = servers.get(index);
      int[] factors = {1, point, multiply(point, point)};
      combine(fragments, new int[FRAGMENT_COUNT], factors, shares[index]);
    }
    return List.of(shares);
  }

  /** Returns the concatenated fragments of 3 {@code shares} of {@code length} bytes each. */
  public static byte[] decode(List<ShareSlice> shares, int length) {
    return new Decoder(shares).decode(shares, length);
  }

  /** Computes the share of {@code server} from the same range of 3 {@code shares}. */
  public static byte[] rebuildShare(int server, List<ShareSlice> shares, int length) {
    checkServerNumber(server);
    int[][] basis = computeLagrangeBasis(shares);
    byte[][] inputs = new byte[FRAGMENT_COUNT][];
    int[] offsets = new int[FRAGMENT_COUNT];
    int[] factors = new int[FRAGMENT_COUNT];
    for (int i = 0; i < FRAGMENT_COUNT; i++) {
      inputs[i] = shares.get(i).bytes();
      offsets[i] = shares.get(i).offset();
      factors[i] = basis[i][0] ^ multiply(server, basis[i][1] ^ multiply(server, basis[i][2]));
    }
    byte[] share = new byte[length];
    combine(inputs, offsets, factors, share);
    return share;
  }

  /** The decoding tables for one sequence of 3 servers. */
  static final class Decoder {
    private final int[] servers = new int[FRAGMENT_COUNT];
    private final long[][] tables = new long[FRAGMENT_COUNT][];

    Decoder(List<ShareSlice> shares) {
      int[][] basis = computeLagrangeBasis(shares);
      for (int i = 0; i < FRAGMENT_COUNT; i++) {
        servers[i] = shares.get(i).serverNumber();
        tables[i] = buildProductTable(basis[i]);
      }
    }

    boolean canDecode(List<ShareSlice> shares) {
      return shares.size() == FRAGMENT_COUNT
          && shares.get(0).serverNumber() == servers[0]
          && shares.get(1).serverNumber() == servers[1]
          && shares.get(2).serverNumber() == servers[2];
    }

    byte[] decode(List<ShareSlice> shares, int length) {
      byte[] output = new byte[FRAGMENT_COUNT * length];
      for (int start = 0; start < length; start += BLOCK_BYTES) {
        decodeBlock(shares, output, length, start, Math.min(length, start + BLOCK_BYTES));
      }
      return output;
    }

    private void decodeBlock(
        List<ShareSlice> shares, byte[] output, int length, int start, int end) {
      byte[] input0 = shares.get(0).bytes();
      byte[] input1 = shares.get(1).bytes();
      byte[] input2 = shares.get(2).bytes();
      int offset0 = shares.get(0).offset();
      int offset1 = shares.get(1).offset();
      int offset2 = shares.get(2).offset();
      long[] table0 = tables[0];
      long[] table1 = tables[1];
      long[] table2 = tables[2];
      for (int i = start; i < end; i++) {
        long values =
            table0[input0[offset0 + i] & 0xff]
                ^ table1[input1[offset1 + i] & 0xff]
                ^ table2[input2[offset2 + i] & 0xff];
        output[i] = (byte) values;
        output[length + i] = (byte) (values >>> 8);
        output[2 * length + i] = (byte) (values >>> 16);
      }
    }
  }

  private static void encodeBlock(
      byte[][] fragments,
      long[] linear,
      long[] quadratic,
      byte[][] shares,
      int shareIndex,
      int start,
      int end) {
    byte[] fragment0 = fragments[0];
    byte[] fragment1 = fragments[1];
    byte[] fragment2 = fragments[2];
    byte[] share0 = shares[shareIndex];
    byte[] share1 = shares[shareIndex + 1];
    byte[] share2 = shares[shareIndex + 2];
    byte[] share3 = shares[shareIndex + 3];
    byte[] share4 = shares[shareIndex + 4];
    for (int i = start; i < end; i++) {
      long values =
          ((fragment0[i] & 0xff) * 0x01_0101_0101L)
              ^ linear[fragment1[i] & 0xff]
              ^ quadratic[fragment2[i] & 0xff];
      share0[i] = (byte) values;
      share1[i] = (byte) (values >>> 8);
      share2[i] = (byte) (values >>> 16);
      share3[i] = (byte) (values >>> 24);
      share4[i] = (byte) (values >>> 32);
    }
  }

  /** Fills {@code output} with the linear combination of 3 {@code inputs}. */
  private static void combine(byte[][] inputs, int[] offsets, int[] factors, byte[] output) {
    long[] table0 = buildProductTable(factors[0]);
    long[] table1 = buildProductTable(factors[1]);
    long[] table2 = buildProductTable(factors[2]);
    for (int i = 0; i < output.length; i++) {
      output[i] =
          (byte)
              (table0[inputs[0][offsets[0] + i] & 0xff]
                  ^ table1[inputs[1][offsets[1] + i] & 0xff]
                  ^ table2[inputs[2][offsets[2] + i] & 0xff]);
    }
  }

  /** Returns, per share, the coefficients of the polynomial that is 1 there and 0 at the others. */
  private static int[][] computeLagrangeBasis(List<ShareSlice> shares) {
    if (shares.size() != FRAGMENT_COUNT) {
      throw new IllegalArgumentException("expected 3 shares, got " + shares.size());
    }
    int[][] basis = new int[FRAGMENT_COUNT][];
    for (int i = 0; i < FRAGMENT_COUNT; i++) {
      checkServerNumber(shares.get(i).serverNumber());
    }
    for (int i = 0; i < FRAGMENT_COUNT; i++) {
      int point = shares.get(i).serverNumber();
      int root0 = shares.get((i + 1) % FRAGMENT_COUNT).serverNumber();
      int root1 = shares.get((i + 2) % FRAGMENT_COUNT).serverNumber();
      int divisor = multiply(point ^ root0, point ^ root1);
      if (divisor == 0) {
        throw new IllegalArgumentException("two shares have server number " + point);
      }
      basis[i] =
          new int[] {
            divide(multiply(root0, root1), divisor),
            divide(root0 ^ root1, divisor),
            divide(1, divisor)
          };
    }
    return basis;
  }

  private static void checkServerNumber(int server) {
    if (server < 0 || server > MAX_SERVER_NUMBER) {
      throw new IllegalArgumentException("server number " + server + " is not from 0 to 254");
    }
  }
}
