package no.flette.grid.history;

import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * A version or a delete in the history of a path.
 *
 * @param item null for a delete
 */
public record PathChange(
    String path,
    Dot dot,
    String author,
    long timeMillis,
    long rank,
    @Nullable Item item,
    ServerSet holders) {
  static PathChange ofRecord(CommittedSegment committed, int index) {
    LogRecord record = committed.segment().records().get(index);
    return new PathChange(
        record.path(),
        committed.segment().getDot(index),
        committed.author(),
        record.timeMillis(),
        record.rank(),
        record.item(),
        committed.holders());
  }

  static PathChange ofVersion(String path, Version version) {
    return new PathChange(
        path,
        version.dot(),
        version.author(),
        version.timeMillis(),
        version.rank(),
        version.item(),
        version.holders());
  }

  /** Returns null for a delete. */
  public @Nullable Version toVersion() {
    return item == null ? null : new Version(dot, author, timeMillis, rank, item, holders);
  }
}
