package no.flette.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change to a node. At the node's home path, it replaces the dots {@code context + extraContext
 * - survivors}, where the context belongs to the segment.
 *
 * @param usesContext false if it replaces only {@code extraContext}. A record that may show no
 *     version must not remove one whose successor is missing, because the file would then be
 *     absent.
 * @param colocated the dots of its node, and of those that the writer had at the written path
 * @param predecessors the versions that the user replaced or removed, of any node at the path. Only
 *     the history reads them.
 * @param sourcePath the node's previous path, if the user renamed it or an ancestor
 */
public record LogRecord(
    Chain chain,
    Change change,
    long timeMillis,
    boolean usesContext,
    DotSet survivors,
    DotSet extraContext,
    DotSet colocated,
    DotSet predecessors,
    @Nullable String sourcePath) {

  public FileId getNode() {
    return chain.getNode();
  }

  public String getHomePath() {
    return getNode().homePath();
  }

  /** Returns the node's path on the writer, after this record. */
  public String getWrittenPath() {
    return chain.getPath();
  }

  /** Returns the item of a SAVE or KEEP, whose content the segment's servers must hold. */
  public @Nullable Item findItem() {
    return switch (change) {
      case Change.Save save -> save.item();
      case Change.Keep keep -> keep.version().item();
      default -> null;
    };
  }

  public boolean isDelete() {
    return change instanceof Change.Remove;
  }

  /** Returns the home path, the written path and the source of a move. They may be equal. */
  public List<String> listPaths() {
    return sourcePath == null
        ? List.of(getHomePath(), getWrittenPath())
        : List.of(getHomePath(), getWrittenPath(), sourcePath);
  }

  /** Returns this record with {@code offsetMillis} added to its time. */
  public LogRecord shiftTime(long offsetMillis) {
    return withChangeAndTime(change, timeMillis + offsetMillis);
  }

  public LogRecord withChange(Change newChange) {
    return withChangeAndTime(newChange, timeMillis);
  }

  private LogRecord withChangeAndTime(Change newChange, long newTimeMillis) {
    return new LogRecord(
        chain,
        newChange,
        newTimeMillis,
        usesContext,
        survivors,
        extraContext,
        colocated,
        predecessors,
        sourcePath);
  }
}
