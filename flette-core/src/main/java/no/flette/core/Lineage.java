package no.flette.core;

import org.jspecify.annotations.Nullable;

/**
 * The relation of a record to its file.
 *
 * @param creationDot null if the record creates the file
 * @param writtenPath the file's path on the writer; null if that is the home path
 * @param originalDot set if the record publishes this deleted version again, unchanged
 * @param keptSave set if the record publishes any version of a file or link again, unchanged, or
 *     deletes a conflict copy beside it
 */
public record Lineage(
    @Nullable Dot creationDot,
    @Nullable String writtenPath,
    @Nullable Dot originalDot,
    @Nullable KeptSave keptSave) {
  /** The creation of a file at its home path. */
  public static final Lineage NONE = new Lineage(null, null);

  public Lineage(@Nullable Dot creationDot, @Nullable String writtenPath) {
    this(creationDot, writtenPath, null, null);
  }

  /** Shares {@link #NONE}, which most versions have. */
  public static Lineage of(
      @Nullable Dot creationDot,
      @Nullable String writtenPath,
      @Nullable Dot originalDot,
      @Nullable KeptSave keptSave) {
    Lineage lineage = new Lineage(creationDot, writtenPath, originalDot, keptSave);
    return lineage.equals(NONE) ? NONE : lineage;
  }

  public String getWrittenPath(String homePath) {
    return writtenPath == null ? homePath : writtenPath;
  }

  /** Returns the file of the record {@code dot} at {@code homePath}. */
  public FileId getFileId(String homePath, Dot dot) {
    return new FileId(homePath, creationDot == null ? dot : creationDot);
  }
}
