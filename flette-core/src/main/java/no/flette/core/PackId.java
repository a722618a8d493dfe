package no.flette.core;

import java.util.HexFormat;

/** The random 128-bit name of a pack. */
public record PackId(long high, long low) {
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
