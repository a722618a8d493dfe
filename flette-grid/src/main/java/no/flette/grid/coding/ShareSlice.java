package no.flette.grid.coding;

/**
 * One server's share of a range. It starts at {@code offset} in {@code bytes}, and has at most
 * {@code maxLength} bytes.
 */
@SuppressWarnings("ArrayRecordComponent") // Slices are never compared.
public record ShareSlice(int serverNumber, byte[] bytes, int offset, int maxLength) {
  public ShareSlice(int serverNumber, byte[] bytes, int offset) {
    this(serverNumber, bytes, offset, bytes.length - offset);
  }

  public ShareSlice(int serverNumber, byte[] bytes) {
    this(serverNumber, bytes, 0);
  }
}
