package no.flette.device.index;

import java.io.IOException;
import java.util.Objects;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import org.jspecify.annotations.Nullable;

/**
 * A private copy of local content that waits to be published at {@code path}.
 *
 * @param snapshot the original file when it was copied
 * @param displacedBase null for a save made offline, whose base is that of the working copy's file;
 *     otherwise the base of an edit that an install displaced
 * @param isImport whether the copy counts against the budget of imports
 * @param removal set if the file has been deleted since, and no longer has a row
 */
public record SpooledFile(
    long sequence,
    String path,
    String spoolPath,
    Snapshot snapshot,
    @Nullable String diskName,
    @Nullable DotSet displacedBase,
    boolean isImport,
    @Nullable Removal removal) {
  public SpooledFile(
      long sequence,
      String path,
      String spoolPath,
      Snapshot snapshot,
      @Nullable String diskName,
      @Nullable DotSet displacedBase) {
    this(sequence, path, spoolPath, snapshot, diskName, displacedBase, false, null);
  }

  public static SpooledFile decodeRow(long sequence, byte[] row) throws IOException {
    return RowCodec.decodeSpooled(sequence, row);
  }

  public byte[] encodeRow() {
    return RowCodec.encodeSpooled(this);
  }

  /** Returns this save after a rename of its file or of an ancestor. */
  public SpooledFile withPath(String newPath) {
    boolean hasSameName = PathKeys.getName(newPath).equals(PathKeys.getName(path));
    return new SpooledFile(
        sequence,
        newPath,
        spoolPath,
        snapshot,
        hasSameName ? diskName : null,
        displacedBase,
        isImport,
        removal);
  }

  public SpooledFile withSequence(long newSequence) {
    return new SpooledFile(
        newSequence, path, spoolPath, snapshot, diskName, displacedBase, isImport, removal);
  }

  public SpooledFile withDisplacedBase(@Nullable DotSet base) {
    return new SpooledFile(sequence, path, spoolPath, snapshot, diskName, base, isImport, removal);
  }

  /**
   * The saves of a removed file are followed by its delete, which has no copy on disk.
   *
   * @param file replaces the row as the base of the oldest of them
   */
  public record Removal(LocalFile file, boolean isDelete) {}

  public SpooledFile withRemoval(@Nullable Removal newRemoval) {
    return new SpooledFile(
        sequence, path, spoolPath, snapshot, diskName, displacedBase, isImport, newRemoval);
  }

  public boolean isDelete() {
    return removal != null && removal.isDelete();
  }

  /**
   * Returns whether the path's row is the base of this save, and the working copy has its
   * successor.
   */
  public boolean isPredecessor() {
    return displacedBase == null && removal == null;
  }

  public LocalFile getRemovedFile() {
    return Objects.requireNonNull(removal).file();
  }
}
