package no.flette.device.index;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/** Relates the working copy to the merged moves that it has not applied. */
public record MergedMoves(FolderIndex index) {
  /** Returns the file whose version the main file at {@code path} shows. */
  public @Nullable FileState findShownFile(String path) {
    FileId id = findShownId(path);
    return id == null ? null : index.findFile(id);
  }

  /** Returns the versions that the main file and the copies of {@code path} show. */
  public DotSet getShownDots(String path) {
    Entry entry = index.getEntry(path);
    Stream<LocalFile> copies =
        entry.copyPaths().stream()
            .map(copy -> Objects.requireNonNull(index.getEntry(copy).local()));
    return Stream.concat(Stream.ofNullable(entry.getMain()), copies)
        .map(LocalFile::base)
        .reduce(DotSet.EMPTY, DotSet::computeUnion);
  }

  /** Returns the path to which the main file at {@code path} has moved, if it has. */
  public @Nullable String findTarget(String path) {
    FileState file = findShownFile(path);
    return file == null || file.isOrphan() || file.getPath().equals(path) ? null : file.getPath();
  }

  /** Returns the path whose main file has moved to {@code target}, if there is one. */
  public @Nullable String findSource(Entry target) {
    for (String path : target.placement().sourcePaths()) {
      if (target.path().equals(findTarget(path))) {
        return path;
      }
    }
    return null;
  }

  /** Returns whether the main file at {@code path} has moved, and was copied to its new path. */
  public boolean isShownAtTarget(String path) {
    String target = findTarget(path);
    return target != null
        && index.getEntry(target).placement().sourcePaths().contains(path)
        && Objects.equals(findShownId(target), findShownId(path));
  }

  /**
   * Returns whether {@code local}, a file of {@code path}, only repeats what the new path shows.
   * Its removal is then no delete.
   */
  public boolean isDuplicate(String path, LocalFile local) {
    if (!isShownAtTarget(path) || local.version() == null) {
      return false;
    }
    FileState file = index.findFile(local.version().getFileId(path));
    return file != null
        && !file.getPath().equals(path)
        && getShownDots(file.getPath()).containsAll(local.base().intersect(file.getDots()));
  }

  /** Returns whether the delete of {@code removed}, a file of {@code path}, loses to a move. */
  public boolean survivesDelete(String path, LocalFile removed) {
    Version version = removed.version();
    FileState file = version == null ? null : index.findFile(version.getFileId(path));
    // The user's own rename of the main file is not concurrent with the change of a copy.
    file = file != null && removed.copy() != null ? file.findPublishedState() : file;
    return file != null
        && MoveRules.survivesLocalDelete(
            listUnseenLocations(file, path, removed),
            path,
            getDeletedDots(file, removed),
            root -> root.equals(path) || isDeletedWith(root, path, removed));
  }

  /**
   * Returns whether a user has renamed {@code directoryPath}, whose {@code row} is still live, but
   * has published no move of the version {@code shown} at {@code path} below it. That move may
   * follow, and protects the file only if the directory is deleted too.
   */
  public boolean isMoveIncomplete(
      String directoryPath, LocalFile row, String path, @Nullable Version shown) {
    FileId id = findShownId(directoryPath, row);
    FileState directory = id == null ? null : index.findFile(id);
    FileState file =
        directory == null || shown == null ? null : index.findFile(shown.getFileId(path));
    return directory != null
        && file != null
        && !directory.getDots().intersect(row.base()).isEmpty()
        && directory.listUnappliedLocations(directoryPath).stream()
            .filter(rename -> FileState.getMove(rename).depth() == 0)
            .anyMatch(rename ->
                file.listUnappliedLocations(path).stream()
                    .noneMatch(move -> move.author().equals(rename.author())));
  }

  /**
   * Returns the dots of the file that {@code shown} is a version of. A removal records them,
   * because a later location at {@code path} would otherwise look applied.
   */
  public DotSet getKnownDots(String path, LocalFile shown) {
    Version version = shown.version();
    FileState file = version == null ? null : index.findFile(version.getFileId(path));
    return file == null || !shown.isPublished() || file.findUnpublishedLocation() != null
        ? DotSet.EMPTY
        : file.getDots()
            .computeDifference(index.getMetadata().getUnconfirmedLocationDots())
            .computeUnion(shown.base());
  }

  /**
   * Returns the locations that a merge adds between {@code before} and {@code after}, and that put
   * the main file's version where it already is. Omits the user's own move.
   */
  static DotSet getInPlaceLocationDots(Entry before, Entry after) {
    LocalFile main = after.getMain();
    if (main == null || after.placement().files().isEmpty() || after.hasUnpublishedMove()) {
      return DotSet.EMPTY;
    }
    DotSet locationDots =
        DotSet.ofDots(
            after.listFiles().stream()
                .flatMap(file -> file.listLocations().stream())
                .filter(location ->
                    !FileState.getMove(location).shownDots().intersect(main.base()).isEmpty())
                .map(Version::dot)
                .toList());
    return before.listFiles().stream()
        .map(FileState::getDots)
        .reduce(locationDots, DotSet::computeDifference);
  }

  /**
   * Returns the locations that the removal at {@code path} had not seen. The paths alone omit a
   * rename and its reversal, and repeated moves that keep the name.
   */
  private List<Version> listUnseenLocations(FileState file, String path, LocalFile removed) {
    List<Version> unapplied = file.listUnappliedLocations(path);
    return file.listLocations().stream()
        .filter(location ->
            unapplied.contains(location)
                || (removed.hasKnownDots() && !removed.chosenBase().containsDot(location.dot()))
                || hasOtherAncestor(file, path, FileState.getMove(location).depth() + 1))
        .toList();
  }

  /**
   * Returns whether the directory {@code distance} levels above {@code file} is known not to be the
   * one that the working copy has at that distance above {@code path}.
   */
  private boolean hasOtherAncestor(FileState file, String path, int distance) {
    String localPath = PathKeys.getAncestor(path, distance);
    String mergedPath = PathKeys.getAncestor(file.getPath(), distance);
    if (localPath.isEmpty() || localPath.equals(mergedPath)) {
      return !localPath.equals(mergedPath);
    }
    FileState directory = findShownFile(localPath);
    return directory != null
        && !directory.getPath().equals(mergedPath)
        && MoveRules.hasDirectory(index, mergedPath);
  }

  /**
   * Returns the orphan that the main file at {@code path} shows, if its delete loses to a move.
   * Omits the cases that only the history can decide.
   */
  public @Nullable FileState findFileToRepublish(String path) {
    FileState file = findShownFile(path);
    LocalFile main = index.getEntry(path).getMain();
    return file != null
            && file.isOrphan()
            && !MoveRules.mayBeResolvedConflict(index, file)
            && main != null
            && main.version() != null
            && MoveRules.getDotsToRepublish(index, file).containsDot(main.version().dot())
        ? file
        : null;
  }

  /**
   * Like {@link #survivesDelete}, for a file that was deleted after its unpublished move. The
   * merged moves are concurrent with both, so they refer to the ancestors that it had before.
   */
  public boolean survivesMoveAndDelete(FileState file, LocalFile removed) {
    Item.Location move = FileState.getMove(Objects.requireNonNull(file.findUnpublishedLocation()));
    String source = move.sourcePath();
    return MoveRules.survivesLocalDelete(
        Objects.requireNonNull(file.findPublishedState()).listUnappliedLocations(source),
        source,
        getDeletedDots(file, removed),
        root -> {
          int distance = PathKeys.countLevels(source) - PathKeys.countLevels(root);
          return distance > move.depth()
              ? index.getEntry(root).isRemoved()
              : distance == 0
                  || isDeletedWith(
                      PathKeys.getAncestor(file.getPath(), distance), file.getPath(), removed);
        });
  }

  /**
   * Returns the dots by which a move of {@code file} may name the content of {@code removed}. If
   * that was published again, as with other permissions, the merged state does not identify the
   * intermediate versions.
   */
  private static DotSet getDeletedDots(FileState file, LocalFile removed) {
    Version shown = removed.version();
    boolean isRepeated =
        file.listContentVersions().stream()
            .filter(version -> !removed.base().containsDot(version.dot()))
            .anyMatch(version ->
                version.isSubstituteFor(removed.base())
                    || (shown != null && version.keepsSaveOf(shown)));
    return isRepeated
        ? file.listLocations().stream()
            .map(location -> FileState.getMove(location).shownDots())
            .reduce(removed.base(), DotSet::computeUnion)
        : removed.base();
  }

  /** A settled delete may lack the row of {@code ancestor} because that was renamed afterwards. */
  private boolean isDeletedWith(String ancestor, String path, LocalFile removed) {
    LocalFile file = index.getEntry(ancestor).local();
    return PathKeys.countLevels(path) - PathKeys.countLevels(ancestor) < removed.deletedLevels()
        || (file == null ? !removed.isDeleteSettled() : file.isRemoved());
  }

  private @Nullable FileId findShownId(String path) {
    return findShownId(path, index.getEntry(path).getMain());
  }

  private static @Nullable FileId findShownId(String path, @Nullable LocalFile main) {
    Version version = main == null ? null : main.version();
    return main == null || version == null || !main.base().containsDot(version.dot())
        ? null
        : version.getFileId(path);
  }
}
