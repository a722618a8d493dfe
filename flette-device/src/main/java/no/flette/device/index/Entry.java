package no.flette.device.index;

import java.util.List;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.PathState;
import no.flette.core.Projection;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * One row of the index: the grid's state and the working copy's state at one path.
 *
 * @param childCount the number of children that exist on the grid
 * @param copyPaths the paths of the local conflict and incoming copies of this path
 */
public record Entry(
    String path,
    PathState state,
    int childCount,
    @Nullable LocalFile local,
    List<String> copyPaths) {
  public static Entry ofEmpty(String path) {
    return new Entry(path, PathState.EMPTY, 0, null, List.of());
  }

  public List<Version> getLive() {
    return state.live();
  }

  /** Returns whether the path has a live version or a live descendant. */
  public boolean isLive() {
    return childCount > 0 || !state.live().isEmpty();
  }

  /** Returns the local file, unless it is a copy that belongs to another path. */
  public @Nullable LocalFile getMain() {
    return local != null && local.copy() == null ? local : null;
  }

  public boolean isLocalDirectory() {
    return local != null && local.isDirectory();
  }

  public boolean hasLiveFile() {
    for (Version version : state.live()) {
      if (!(version.item() instanceof Item.Directory)) {
        return true;
      }
    }
    return false;
  }

  public boolean isConflict() {
    // The device name decides only which sibling gets the file name.
    return hasLiveFile()
        && (state.live().size() > 1 || childCount > 0)
        && Projection.projectVersions(state.live(), "", childCount > 0).isConflict();
  }

  /** Returns whether the path has no conflict and the working copy shows exactly its state. */
  public boolean isSettled() {
    LocalFile main = getMain();
    if (!copyPaths.isEmpty() || isConflict() || (main != null) != isLive()) {
      return false;
    }
    if (main == null) {
      return true;
    }
    List<Version> live = state.live();
    DotSet dots =
        live.size() == 1
            ? DotSet.of(live.getFirst().dot())
            : DotSet.ofDots(live.stream().map(Version::dot).toList());
    return main.base().equals(dots) && (!live.isEmpty() || main.isDirectory());
  }

  /**
   * Returns whether this is a new local file that the grid lacks, so nothing is to be installed.
   */
  public boolean isLocalOnly() {
    LocalFile main = getMain();
    return main != null
        && main.isUnpublished()
        && main.base().isEmpty()
        && !isLive()
        && copyPaths.isEmpty();
  }

  boolean isEmpty() {
    return !isLive() && state.pending().isEmpty() && local == null && copyPaths.isEmpty();
  }

  public Entry withState(PathState newState) {
    return new Entry(path, newState, childCount, local, copyPaths);
  }

  Entry withChildCount(int newChildCount) {
    return new Entry(path, state, newChildCount, local, copyPaths);
  }

  Entry withLocal(@Nullable LocalFile newLocal) {
    return new Entry(path, state, childCount, newLocal, copyPaths);
  }

  Entry withCopyPaths(List<String> newCopyPaths) {
    return new Entry(path, state, childCount, local, newCopyPaths);
  }
}
