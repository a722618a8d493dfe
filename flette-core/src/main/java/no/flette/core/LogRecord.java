package no.flette.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change to a file. It replaces the dots {@code context + extraContext - survivors} at {@code
 * path}, where the context belongs to the segment. See {@link #usesContext} for the exceptions.
 *
 * @param path the file's home path
 * @param item null for a delete
 * @param colocated the dots that the writer showed at the written path and did not replace
 * @param isCollection whether the record is a delete of attributes only, and so no user's action
 */
public record LogRecord(
    String path,
    @Nullable Item item,
    long timeMillis,
    long rank,
    DotSet survivors,
    DotSet extraContext,
    Lineage lineage,
    DotSet colocated,
    boolean isCollection) {

  /** Creates a record for a path that no file has moved to or from. */
  public LogRecord(
      String path,
      @Nullable Item item,
      long timeMillis,
      long rank,
      DotSet survivors,
      DotSet extraContext) {
    this(path, item, timeMillis, rank, survivors, extraContext, Lineage.NONE, survivors, false);
  }

  /** Returns this record with {@code offsetMillis} added to its time. */
  public LogRecord shiftTime(long offsetMillis) {
    return new LogRecord(
        path,
        item,
        timeMillis + offsetMillis,
        rank,
        survivors,
        extraContext,
        lineage,
        colocated,
        isCollection);
  }

  public LogRecord withRank(long newRank) {
    return new LogRecord(
        path, item, timeMillis, newRank, survivors, extraContext, lineage, colocated, isCollection);
  }

  /** Returns this delete of a conflict copy, marked as a choice of the version {@code kept}. */
  public LogRecord markChoiceOf(Version kept) {
    KeptSave save = new KeptSave(kept.getSaveAuthor(), kept.getSaveMillis(), null, false);
    Lineage marked =
        Lineage.of(lineage.creationDot(), lineage.writtenPath(), lineage.originalDot(), save);
    return new LogRecord(
        path, item, timeMillis, rank, survivors, extraContext, marked, colocated, isCollection);
  }

  /** Returns the file's path on the writer, after this record. */
  public String getWrittenPath() {
    return lineage.getWrittenPath(path);
  }

  /**
   * Returns false if the record replaces only {@code extraContext}. A change of attributes must not
   * remove an old version whose successor is missing, because the file would then be absent.
   */
  public boolean usesContext() {
    return !isCollection && !(item instanceof Item.Attribute);
  }

  /** Returns whether the record deletes content. */
  public boolean isDelete() {
    return item == null && !isCollection;
  }

  /** Returns the home path, the written path and the source of a move. They may be equal. */
  public List<String> listPaths() {
    return item instanceof Item.Location location
        ? List.of(path, getWrittenPath(), location.sourcePath())
        : List.of(path, getWrittenPath());
  }
}
