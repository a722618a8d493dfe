package no.flette.cli.api;

import java.util.Locale;

/** What a wait request waits for. */
public enum WaitCondition {
  /** Every local change made before the request is saved on the grid. */
  ACKNOWLEDGED,
  /** In addition, everything acknowledged anywhere before the request is in the working copy. */
  SYNCED;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
