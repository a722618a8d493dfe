package no.flette.device.index;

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
 */
public record SpooledFile(
    long sequence,
    String path,
    String spoolPath,
    Snapshot snapshot,
    @Nullable String diskName,
    @Nullable DotSet displacedBase,
    boolean isImport) {
  public SpooledFile(
      long sequence,
      String path,
      String spoolPath,
      Snapshot snapshot,
      @Nullable String diskName,
      @Nullable DotSet displacedBase) {
    this(sequence, path, spoolPath, snapshot, diskName, displacedBase, false);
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
        isImport);
  }

  public SpooledFile withDisplacedBase(@Nullable DotSet base) {
    return new SpooledFile(sequence, path, spoolPath, snapshot, diskName, base, isImport);
  }
}
