package no.flette.device.index;

import java.util.List;
import no.flette.core.DotSet;
import no.flette.core.FileState;

/**
 * The part of an {@link Entry} that moves and touches add. A file's versions are stored at the path
 * that shows them, and its home path points there.
 *
 * @param files all files at this path; empty if they follow from the entry's live versions, because
 *     this is their home path and they have no attributes
 * @param forwardPaths the other paths that have a file whose home is this path
 * @param sourcePaths the paths at which the working copy may still hold a file that moved here
 * @param departed the {@linkplain no.flette.core.SegmentMerge#getDepartedDots departed dots}, until
 *     all of them have arrived
 */
public record Placement(
    List<FileState> files, List<String> forwardPaths, List<String> sourcePaths, DotSet departed) {
  static final Placement NONE = new Placement(List.of(), List.of(), List.of(), DotSet.EMPTY);

  boolean isEmpty() {
    return files.isEmpty() && forwardPaths.isEmpty() && sourcePaths.isEmpty() && departed.isEmpty();
  }
}
