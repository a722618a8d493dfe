package no.flette.grid;

import java.util.HexFormat;

/** The random name under which servers know a folder. */
public record FolderId(long value) {
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }
}
