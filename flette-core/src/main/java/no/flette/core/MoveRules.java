package no.flette.core;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The decisions about moves that involve more than one file. */
public final class MoveRules {
  private MoveRules() {}

  /**
   * Returns whether a rename of a file changes its extension or extends its stem. Applications keep
   * the previous version under such names, and a concurrent edit must not follow it there.
   */
  public static boolean isBackupName(String sourcePath, String targetPath) {
    String source = PathKeys.getName(sourcePath).toLowerCase(Locale.ROOT);
    String target = PathKeys.getName(targetPath).toLowerCase(Locale.ROOT);
    String extension = PathKeys.getExtension(source);
    String stem = source.substring(0, source.length() - extension.length());
    return !extension.equals(PathKeys.getExtension(target))
        || (target.length() > source.length()
            && (target.startsWith(stem + ".") || target.startsWith(stem + "~")));
  }

  /** Returns the unpublished location of {@code id} after a move, combined with any earlier one. */
  public static Version createUnpublishedLocation(
      FolderState folder, FileId id, FileMove move, String deviceName, long wallMillis) {
    FileState file = folder.findFile(id);
    Version earlier = file == null ? null : file.findUnpublishedLocation();
    FileMove combined =
        file == null || earlier == null
            ? move
            : FileMove.ofLocation(file, earlier).appendMove(move);
    return new Version(
        FileState.UNPUBLISHED_DOT,
        deviceName,
        wallMillis,
        Causality.raiseRank(wallMillis, file == null ? List.of() : file.versions()),
        combined.toLocation(Integer.MAX_VALUE),
        ServerSet.EMPTY,
        new Lineage(id.creationDot(), move.targetPath()),
        null);
  }

  /**
   * Returns the move of an entry that a renamed directory has left behind at {@code path}, if any.
   * The directory and all its ancestors must be live, or two crossed moves would never terminate.
   *
   * @param findVacatingDirectory returns the last directory that moved away from a path
   */
  public static @Nullable FileMove planFollowUp(
      FolderState folder, String path, Function<String, @Nullable FileId> findVacatingDirectory) {
    String parent = PathKeys.getParent(path);
    for (int depth = 1; !hasDirectory(folder, parent); depth++) {
      FileId id = findVacatingDirectory.apply(parent);
      FileState directory = id == null ? null : folder.findFile(id);
      if (directory != null && directory.isDirectory()) {
        String target = directory.getPath();
        String targetPath = PathKeys.replacePrefix(path, parent, target);
        return PathKeys.findAncestor(target, ancestor -> !hasDirectory(folder, ancestor)) == null
                && PathKeys.findProblem(targetPath).isEmpty()
            ? new FileMove(path, targetPath, depth, DotSet.EMPTY)
            : null;
      }
      parent = PathKeys.getParent(parent);
    }
    return null;
  }

  /**
   * Returns whether the local delete of a file at {@code path} loses to a merged move (P4): both
   * concern the versions {@code base}, and the delete includes the entry that was renamed, and not
   * only a file inside it.
   *
   * @param isDeleted whether {@code path} or one of its ancestors is absent from the working copy
   */
  public static boolean survivesLocalDelete(
      List<Version> unseenLocations, String path, DotSet base, Predicate<String> isDeleted) {
    return unseenLocations.stream()
        .filter(location ->
            continuesUserMove(location, path)
                || !FileState.getMove(location).shownDots().intersect(base).isEmpty())
        .map(location -> PathKeys.getAncestor(path, FileState.getMove(location).depth()))
        .anyMatch(root -> !root.isEmpty() && isDeleted.test(root));
  }

  /**
   * Returns the versions of {@code file} that must be published again, because a merged delete
   * loses to their move. This is {@link #survivesLocalDelete} for a deleter that had not merged the
   * move. It relies on a directory's delete preceding its children's.
   */
  public static DotSet getDotsToRepublish(FolderState folder, FileState file) {
    DotSet dots = DotSet.EMPTY;
    for (Version location : file.listLocations()) {
      DotSet deleted = file.getDeletedDots(location);
      String root = PathKeys.getAncestor(file.getPath(), FileState.getMove(location).depth());
      if (!deleted.isEmpty()
          && !root.isEmpty()
          && folder.listFiles(root).stream()
              .anyMatch(other -> wasDeletedDuringRename(other, location.author()))) {
        dots = dots.computeUnion(deleted);
      }
    }
    return dots;
  }

  /**
   * Returns whether the delete of {@code file} may have been a choice between two files that moved
   * to its path.
   */
  public static boolean mayBeResolvedConflict(FolderState folder, FileState file) {
    return folder.listFiles(file.getPath()).stream()
        .filter(other ->
            !other.id().equals(file.id())
                && file.listLocations().stream()
                    .anyMatch(location -> other.isMovedBy(location.author())))
        .flatMap(other -> other.listContentVersions().stream())
        .anyMatch(content -> content.lineage().originalDot() == null);
  }

  /**
   * Returns whether the delete of one version has left {@code location} in place of a user's move,
   * which a delete at {@code deletedPath} has not applied.
   */
  public static boolean continuesUserMove(Version location, String deletedPath) {
    Item.Location move = FileState.getMove(location);
    return move.shownDots().isEmpty()
        && move.sourcePath().equals(location.lineage().writtenPath())
        && !move.sourcePath().equals(deletedPath);
  }

  /** Stays true after the republishing, whose version has a higher rank than the location. */
  private static boolean wasDeletedDuringRename(FileState file, String mover) {
    return file.listLocations().stream()
        .filter(
            location -> location.author().equals(mover) && FileState.getMove(location).depth() == 0)
        .anyMatch(location ->
            file.isOrphan()
                || (!file.isDirectory() && !file.getDeletedDots(location).isEmpty())
                || file.listContentVersions().stream()
                    .allMatch(content ->
                        content.lineage().originalDot() != null
                            && content.rank() > location.rank()));
  }

  /** Returns whether {@code path} is the root or has a live directory version. */
  public static boolean hasDirectory(FolderState folder, String path) {
    return path.isEmpty() || folder.listFiles(path).stream().anyMatch(FileState::isDirectory);
  }
}
