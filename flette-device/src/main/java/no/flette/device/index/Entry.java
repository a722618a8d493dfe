package no.flette.device.index;

import java.util.List;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.PathState;
import no.flette.core.Projection;
import no.flette.core.Sibling;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * One row of the index: the grid's state and the working copy's state at one path.
 *
 * @param state the content versions that the path shows, and its pending dots as a home path
 * @param childCount the number of children that exist on the grid
 * @param copyPaths the paths of the local conflict and incoming copies of this path
 */
public record Entry(
    String path,
    PathState state,
    int childCount,
    @Nullable LocalFile local,
    List<String> copyPaths,
    Placement placement) {

  /** Creates the entry of a path that no move or touch affects. */
  public Entry(
      String path,
      PathState state,
      int childCount,
      @Nullable LocalFile local,
      List<String> copyPaths) {
    this(path, state, childCount, local, copyPaths, Placement.NONE);
  }

  public static Entry ofEmpty(String path) {
    return new Entry(path, PathState.EMPTY, 0, null, List.of());
  }

  public List<Version> getLive() {
    return state.live();
  }

  /** Returns the files at this path, including orphans and departed files. */
  public List<FileState> listFiles() {
    return placement.files().isEmpty()
        ? FileState.listFiles(path, state.live())
        : placement.files();
  }

  public boolean hasUnpublishedMove() {
    return !placement.files().isEmpty()
        && placement.files().stream().anyMatch(file -> file.findUnpublishedLocation() != null);
  }

  /** Returns whether the path has live descendants and no version of a directory. */
  public boolean isImpliedDirectory() {
    return childCount > 0 && !hasLiveDirectory();
  }

  public boolean hasLiveDirectory() {
    for (Version version : state.live()) {
      if (version.item() instanceof Item.Directory) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a file has only attributes, or a location of a deleted version. */
  public boolean hasOrphan() {
    return !placement.files().isEmpty()
        && placement.files().stream()
            .anyMatch(file ->
                file.isOrphan()
                    || file.listLocations().stream()
                        .anyMatch(location -> !file.getDeletedDots(location).isEmpty()));
  }

  /** Returns whether a record that is known to precede the path's state has not arrived. */
  public boolean hasGap() {
    return !state.pending().isEmpty() || !placement.departed().isEmpty();
  }

  /** Returns whether the path has a live version or a live descendant. */
  public boolean isLive() {
    return childCount > 0 || !state.live().isEmpty();
  }

  /** Returns the local file, unless it is a copy that belongs to another path. */
  public @Nullable LocalFile getMain() {
    return local != null && local.copy() == null ? local : null;
  }

  boolean isRemoved() {
    return local != null && local.isRemoved();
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
    return main.base().equals(dots)
        && (!live.isEmpty() || main.isDirectory())
        && !lacksTouch(main)
        && !lacksRestriction(main);
  }

  /** Returns whether the version of {@code main} was made owner-only when it was sealed. */
  private boolean lacksRestriction(LocalFile main) {
    Version shown = main.version();
    if (shown == null || shown.item().permissions().isOwnerOnly()) {
      return false;
    }
    for (Version version : state.live()) {
      if (version.dot().equals(shown.dot())) {
        return version.item().permissions().isOwnerOnly();
      }
    }
    return false;
  }

  /** Returns whether {@code main} has the live content with another modification time. */
  private boolean lacksTouch(LocalFile main) {
    if (placement.files().isEmpty() || main.version() == null) {
      return false;
    }
    Sibling expected = Projection.projectVersions(state.live(), "", false).main();
    return expected != null
        && expected.version().item() instanceof Item.File file
        && main.version().item() instanceof Item.File shown
        && shown.modifiedNanos() != file.modifiedNanos();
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
    return !isLive()
        && state.pending().isEmpty()
        && local == null
        && copyPaths.isEmpty()
        && placement.isEmpty();
  }

  public Entry withState(PathState newState) {
    return new Entry(path, newState, childCount, local, copyPaths, placement);
  }

  Entry withChildCount(int newChildCount) {
    return new Entry(path, state, newChildCount, local, copyPaths, placement);
  }

  Entry withLocal(@Nullable LocalFile newLocal) {
    return new Entry(path, state, childCount, newLocal, copyPaths, placement);
  }

  Entry withCopyPaths(List<String> newCopyPaths) {
    return new Entry(path, state, childCount, local, newCopyPaths, placement);
  }

  Entry withPending(DotSet pending) {
    return withState(new PathState(state.live(), pending));
  }

  Entry withForwardPaths(List<String> forwardPaths) {
    return new Entry(
        path,
        state,
        childCount,
        local,
        copyPaths,
        new Placement(
            placement.files(), forwardPaths, placement.sourcePaths(), placement.departed()));
  }

  Entry withSourcePaths(List<String> sourcePaths) {
    return new Entry(
        path,
        state,
        childCount,
        local,
        copyPaths,
        new Placement(
            placement.files(), placement.forwardPaths(), sourcePaths, placement.departed()));
  }

  /** Returns this entry with exactly {@code files}, and with the live versions that they show. */
  Entry withFiles(List<FileState> files, DotSet departed) {
    boolean isImplied =
        files.stream()
            .allMatch(file ->
                file.id().homePath().equals(path)
                    && !file.hasDeparted(departed)
                    && file.versions().stream().noneMatch(Version::isAttribute));
    return new Entry(
        path,
        new PathState(FileState.listShownVersions(files, departed), state.pending()),
        childCount,
        local,
        copyPaths,
        new Placement(
            isImplied ? List.of() : List.copyOf(files),
            placement.forwardPaths(),
            files.isEmpty() ? List.of() : placement.sourcePaths(),
            departed));
  }
}
