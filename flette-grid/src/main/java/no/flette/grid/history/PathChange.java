package no.flette.grid.history;

import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Lineage;
import no.flette.core.LogRecord;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * A version, an attribute or a delete in the history of a file.
 *
 * @param item null for a delete
 */
public record PathChange(
    String homePath,
    Lineage lineage,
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
        record.lineage(),
        committed.segment().getDot(index),
        committed.author(),
        record.timeMillis(),
        record.rank(),
        record.item(),
        committed.holders());
  }

  static PathChange ofVersion(String homePath, Version version) {
    return new PathChange(
        homePath,
        version.lineage(),
        version.dot(),
        version.author(),
        version.timeMillis(),
        version.rank(),
        version.item(),
        version.holders());
  }

  /** Returns the path that the file had on the writer. */
  public String getPath() {
    return lineage.getWrittenPath(homePath);
  }

  PathChange withPath(String path) {
    Lineage moved =
        Lineage.of(
            lineage.creationDot(),
            path.equals(homePath) ? null : path,
            lineage.originalDot(),
            lineage.keptSave());
    return new PathChange(homePath, moved, dot, author, timeMillis, rank, item, holders);
  }

  public FileId getFileId() {
    return lineage.getFileId(homePath, dot);
  }

  /** Returns null for a delete. */
  public @Nullable Version toVersion() {
    return item == null
        ? null
        : new Version(dot, author, timeMillis, rank, item, holders, lineage, null);
  }
}
