package no.flette.core;

import java.util.HexFormat;

/** The random 128-bit name of a pack. */
public record PackId(long high, long low) {
  private static final long RECLAMATION_BITS = 0xff_ffff;

  /**
   * Returns whether the pack has only deletes or checkpoint pages. Nothing is ever freed without
   * those, so a full server still accepts them, whichever request or repair brings them.
   */
  public boolean isForReclamation() {
    return (low & RECLAMATION_BITS) == RECLAMATION_BITS;
  }

  /** Returns an ID for which {@link #isForReclamation} holds. It keeps 104 random bits. */
  public PackId markForReclamation() {
    return new PackId(high, low | RECLAMATION_BITS);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
