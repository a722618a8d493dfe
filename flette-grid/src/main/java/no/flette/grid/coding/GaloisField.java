package no.flette.grid.coding;

/** Arithmetic in GF(256) modulo x^8 + x^4 + x^3 + x^2 + 1. Addition is exclusive or. */
final class GaloisField {
  static final int POLYNOMIAL = 0x11d;

  private static final int SIZE = 256;
  private static final int GROUP_ORDER = SIZE - 1;

  // Two periods, so that a sum of two logarithms needs no reduction.
  private static final int[] POWERS = new int[2 * GROUP_ORDER];
  private static final int[] LOGARITHMS = new int[SIZE];

  static {
    int value = 1;
    for (int exponent = 0; exponent < GROUP_ORDER; exponent++) {
      POWERS[exponent] = value;
      POWERS[exponent + GROUP_ORDER] = value;
      LOGARITHMS[value] = exponent;
      value = value < SIZE / 2 ? value << 1 : (value << 1) ^ POLYNOMIAL;
    }
  }

  private GaloisField() {}

  static int multiplyElements(int left, int right) {
    return left == 0 || right == 0 ? 0 : POWERS[LOGARITHMS[left] + LOGARITHMS[right]];
  }

  /** Requires a {@code divisor} other than 0. */
  static int divideElements(int dividend, int divisor) {
    return multiplyElements(dividend, POWERS[GROUP_ORDER - LOGARITHMS[divisor]]);
  }
}
