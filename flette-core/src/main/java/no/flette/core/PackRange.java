package no.flette.core;

/** A byte range of a pack's shares. It has the same position in every share. */
public record PackRange(PackId packId, int offset, int length) {
  public int getEnd() {
    return offset + length;
  }
}
