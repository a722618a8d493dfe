package no.flette.cli.home;

import java.util.Locale;

/** The two kinds of daemon. */
public enum NodeKind {
  SERVER,
  DEVICE;

  /** Returns the name used in commands and file names. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
