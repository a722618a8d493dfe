package no.flette.server.store;

import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.ParsedCheckpoint;

/**
 * A durable checkpoint or milestone.
 *
 * @param arrivalMillis when it reached this server, on its wall clock
 * @param isBase whether this server may drop the segments that it covers
 */
public record StoredCheckpoint(ParsedCheckpoint parsed, long arrivalMillis, boolean isBase) {
  public Hash getId() {
    return parsed.getId();
  }

  public FolderId getFolderId() {
    return parsed.checkpoint().folder();
  }

  /** An unverified base is from release 0.1.0, and the log that could check it is truncated. */
  public boolean isTrusted() {
    return isBase || parsed.checkpoint().isVerified();
  }

  /** Returns false for a draft, on which nothing depends yet. */
  public boolean isSavedMilestone() {
    return parsed.checkpoint().isMilestone() && parsed.checkpoint().isVerified();
  }

  public boolean supersedesCheckpoint(StoredCheckpoint other) {
    return parsed.supersedesCheckpoint(other.parsed);
  }

  byte[] encodeKey(Table table) {
    return table.encodeKey(getFolderId().value(), getId().word0());
  }
}
