package no.flette.grid.coding;

import static no.flette.grid.coding.GaloisField.divideElements;
import static no.flette.grid.coding.GaloisField.multiplyElements;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import no.flette.grid.coding.MatrixKernel.Row;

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

  private ReedSolomon() {}

  /** Returns the share of the first {@code length} fragment bytes for each of {@code servers}. */
  public static List<byte[]> encodeShares(byte[][] fragments, int length, List<Integer> servers) {
    return encodeShares(fragments, length, servers, byte[]::new);
  }

  /** Writes each share to the start of an array from {@code allocator}. */
  static List<byte[]> encodeShares(
      byte[][] fragments, int length, List<Integer> servers, IntFunction<byte[]> allocator) {
    byte[][] shares = new byte[servers.size()][];
    Arrays.setAll(shares, _ -> allocator.apply(length));
    int[][] factors = new int[FRAGMENT_COUNT][shares.length];
    for (int j = 0; j < shares.length; j++) {
      int server = servers.get(j);
      checkServerNumber(server);
      factors[0][j] = 1;
      factors[1][j] = server;
      factors[2][j] = multiplyElements(server, server);
    }
    MatrixKernel.multiplyMatrix(factors, toRows(fragments), toRows(shares), length);
    return List.of(shares);
  }

  /** Returns the concatenated fragments of 3 {@code shares} of {@code length} bytes each. */
  public static byte[] decodeShares(List<ShareSlice> shares, int length) {
    byte[] output = new byte[FRAGMENT_COUNT * length];
    decodeShares(shares, length, output);
    return output;
  }

  /** Writes the concatenated fragments to the start of {@code output}. */
  static void decodeShares(List<ShareSlice> shares, int length, byte[] output) {
    Row[] fragments = {new Row(output, 0), new Row(output, length), new Row(output, 2 * length)};
    MatrixKernel.multiplyMatrix(computeLagrangeBasis(shares), toRows(shares), fragments, length);
  }

  /** Computes the share of {@code server} from the same range of 3 {@code shares}. */
  public static byte[] rebuildShare(int server, List<ShareSlice> shares, int length) {
    checkServerNumber(server);
    int[][] basis = computeLagrangeBasis(shares);
    int[][] factors = new int[FRAGMENT_COUNT][1];
    for (int i = 0; i < FRAGMENT_COUNT; i++) {
      factors[i][0] =
          basis[i][0]
              ^ multiplyElements(server, basis[i][1] ^ multiplyElements(server, basis[i][2]));
    }
    byte[] share = new byte[length];
    MatrixKernel.multiplyMatrix(factors, toRows(shares), new Row[] {new Row(share, 0)}, length);
    return share;
  }

  private static Row[] toRows(byte[][] arrays) {
    Row[] rows = new Row[arrays.length];
    Arrays.setAll(rows, i -> new Row(arrays[i], 0));
    return rows;
  }

  private static Row[] toRows(List<ShareSlice> shares) {
    Row[] rows = new Row[shares.size()];
    Arrays.setAll(rows, i -> new Row(shares.get(i).bytes(), shares.get(i).offset()));
    return rows;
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
      int divisor = multiplyElements(point ^ root0, point ^ root1);
      if (divisor == 0) {
        throw new IllegalArgumentException("two shares have server number " + point);
      }
      basis[i] =
          new int[] {
            divideElements(multiplyElements(root0, root1), divisor),
            divideElements(root0 ^ root1, divisor),
            divideElements(1, divisor)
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
