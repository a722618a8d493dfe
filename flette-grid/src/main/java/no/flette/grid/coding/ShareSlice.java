package no.flette.grid.coding;

/** One server's share of a range. It starts at {@code offset} in {@code bytes}. */
@SuppressWarnings("ArrayRecordComponent") // Slices are never compared.
public record ShareSlice(int serverNumber, byte[] bytes, int offset) {
  public ShareSlice(int serverNumber, byte[] bytes) {
    this(serverNumber, bytes, 0);
  }
}
