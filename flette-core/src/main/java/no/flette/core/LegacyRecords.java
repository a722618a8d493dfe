package no.flette.core;

import java.util.List;

/** Translates the live records of log formats 1 and 2 for the projection. */
public final class LegacyRecords {
  private LegacyRecords() {}

  /** Returns the {@code live} records of one home path with the chains that the projection uses. */
  public static List<LiveRecord> translateLive(List<LiveRecord> live) {
    return live; // TODO(model): choose the winning location and the IDs of directories.
  }
}
