package no.flette.testkit.simulator;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import org.jspecify.annotations.Nullable;

/** Decides, from a {@link History} alone, what a device must publish for a rename. */
final class RenameRules {
  /** A file that is renamed sooner after its save looks like a new save at the target. */
  private static final Duration MIN_SOURCE_AGE = Duration.ofMillis(250);

  private RenameRules() {}

  /** Returns whether a crash can undo the only record of the inode that {@code target} renames. */
  static boolean renamesUnrecordedSave(Write target) {
    return !target.renameSources.isEmpty()
        && target.renameSources.stream()
            .allMatch(source ->
                source.machine.equals(target.machine)
                    && source.rename == null
                    && !source.isPublished()
                    && target.timeNanos - source.timeNanos < MIN_SOURCE_AGE.toNanos());
  }

  /** Without inode numbers, only a scanned size and time relate the two names of a file. */
  static boolean isUntraceable(boolean hasInodeNumbers, long nanosSinceChange) {
    return !hasInodeNumbers && nanosSinceChange < MIN_SOURCE_AGE.toNanos();
  }

  /** Returns whether publishing {@code write} now would leave a renamed file under neither name. */
  static boolean awaitsNewName(Write write, Predicate<String> mayBeIgnored) {
    Write target = write.pairedWrite;
    return target != null
        && target.rename != null
        && !target.rename.isUntraceable
        && !target.path.equals(write.path)
        && !mayBeIgnored.test(target.path)
        && !target.isPublished()
        && !target.isAcknowledged()
        && !target.isOptional
        && target.possibleChildren.isEmpty();
  }

  /** Returns whether {@code target} is the new name in a rename that edits must follow. */
  static boolean requiresMove(History history, Write target) {
    RenameGraph.Rename rename = target.rename;
    if (rename == null
        || rename.isAmbiguous
        || rename.isUntraceable
        || target.isOptional
        || target.renameSources.size() != 1
        || target.timeNanos - target.renameSources.getFirst().timeNanos < MIN_SOURCE_AGE.toNanos()
        || !RenameGraph.hasSameExtension(rename.source, rename.target)
        || !WorkingCopyReader.removeCopyMarkers(rename.source).equals(rename.source)) {
      return false;
    }
    return history.getWrites().stream()
        .noneMatch(
            other -> other.possibleChildren.contains(target) || interferes(other, target, rename));
  }

  /** Returns whether {@code write} is a new name that may keep its file against a delete. */
  private static boolean isRenameAgainstDelete(Write write) {
    return write.rename != null
        && RenameGraph.listAliases(write).stream()
            .flatMap(alias ->
                RenameGraph.computeClosure(alias, version -> version.possibleChildren.stream())
                    .stream())
            .anyMatch(descendant ->
                descendant.isResolution
                    || (descendant.isOverwritingRename()
                        && !descendant.machine.equals(write.machine))
                    || (descendant.isDelete() && !write.equals(descendant.pairedWrite)));
  }

  /**
   * Returns whether {@code version} may stay at {@code path}: it was a conflict copy beside a file
   * that one user renamed to there, and others have only deleted that file.
   */
  static boolean survivesAsCopy(History history, Write version, String path) {
    return !version.possibleChildren.isEmpty()
        && version.possibleChildren.stream()
            .allMatch(child -> losesToOwnerRename(history, version, child, path));
  }

  /**
   * A directory's rename also keeps the files that its device excludes against a delete of the
   * tree.
   */
  static boolean survivesUnselected(History history, Write version, String path) {
    return version.possibleChildren.stream().anyMatch(child -> child.isTreeDelete)
        && version.unselectedTargets.stream()
            .anyMatch(target -> history.renames.listNewPaths(target, "").contains(path));
  }

  /**
   * Returns whether {@code version} may be at its own path, although it has moved with directories.
   */
  static boolean mayKeepItsPath(History history, Write version) {
    List<Optional<RenameGraph.Rename>> renames =
        RenameGraph.computeClosure(version, name -> name.renameTargets.stream()).stream()
            .flatMap(alias -> alias.possibleChildren.stream())
            .map(child -> Optional.ofNullable(findDirectoryRename(child)))
            .toList();
    return renames.stream().allMatch(Optional::isPresent)
        && (isReusedByAnotherRenamer(history, version)
            || (losesRenameToDelete(version)
                && renames.stream()
                    .flatMap(Optional::stream)
                    .noneMatch(rename -> PathKeys.isWithin(version.path, rename.source))));
  }

  /**
   * A file stays if a user renames its directory without that version, and saves at its old path.
   */
  private static boolean isReusedByAnotherRenamer(History history, Write version) {
    return history.getWrites(version.path).stream()
        .anyMatch(delete ->
            findDirectoryRename(delete) != null
                && !version.possibleChildren.contains(delete)
                && delete.certainParents.stream().anyMatch(version::hasCertainAncestor)
                && history.mayBecomeEdit(delete));
  }

  /** Another user has renamed the file without {@code version}, and a delete has undone that. */
  private static boolean losesRenameToDelete(Write version) {
    return version.certainParents.stream()
        .flatMap(parent -> parent.renameTargets.stream())
        .filter(target -> target.rename != null && !target.rename.isDirectory)
        .flatMap(target ->
            RenameGraph.computeClosure(
                target,
                write ->
                    Stream.concat(write.possibleChildren.stream(), write.renameTargets.stream()))
                .stream())
        .anyMatch(change -> change.isDelete() && change.pairedWrite == null);
  }

  /** Returns null unless {@code write} is an old path in the rename of a directory. */
  private static RenameGraph.@Nullable Rename findDirectoryRename(Write write) {
    RenameGraph.Rename rename = write.pairedWrite == null ? null : write.pairedWrite.rename;
    return rename != null && rename.isDirectory ? rename : null;
  }

  /** A duplicate of {@code version} is a new file, which follows only the renames of its path. */
  static boolean survivesAsDuplicate(History history, Write version, String path) {
    return version.duplicatePaths.stream()
        .anyMatch(target -> history.renames.listNewPaths(target, "").contains(path));
  }

  /** Returns whether users have changed only duplicates of {@code version}, at their paths. */
  static boolean hasOnlyChangedDuplicates(History history, Write version) {
    return !version.duplicatePaths.isEmpty()
        && version.possibleChildren.stream()
            .allMatch(change ->
                !change.path.equals(version.path)
                    && survivesAsDuplicate(history, version, change.path));
  }

  /** The delete of a copy alone is a resolution, which no rename undoes. */
  private static boolean losesToOwnerRename(
      History history, Write version, Write change, String path) {
    return isNetDelete(change)
        && !change.path.equals(path)
        && RenameGraph.listAliases(version).stream()
            .flatMap(alias -> alias.ownerTargets.stream())
            .filter(target -> !target.machine.equals(change.machine))
            .filter(target ->
                !change.isCopyDelete
                    || deletesMainFileToo(history, change)
                    || isRenameAgainstDelete(target))
            .flatMap(target ->
                RenameGraph.computeClosure(target, name -> name.renameTargets.stream()).stream())
            .anyMatch(target -> history.renames.canAppearAt(target, path));
  }

  /** An edit that no record has published is only a part of the delete that follows it. */
  private static boolean isNetDelete(Write change) {
    return change.isDelete()
        || change.isOverwritingRename()
        || (change.recordCandidates.isEmpty()
            && change.possibleChildren.stream()
                .anyMatch(next -> next.machine.equals(change.machine) && isNetDelete(next)));
  }

  /** Returns whether a delete of the main file was queued together with {@code copyDelete}. */
  private static boolean deletesMainFileToo(History history, Write copyDelete) {
    return history.getWrites(copyDelete.path).stream()
        .anyMatch(other ->
            other.isDelete()
                && !other.isCopyDelete
                && other.machine.equals(copyDelete.machine)
                && other.sequence < copyDelete.acknowledgedSequence
                && copyDelete.sequence < other.acknowledgedSequence);
  }

  /** A device publishes the net effect of the changes that it has not published yet. */
  private static boolean interferes(Write other, Write target, RenameGraph.Rename rename) {
    Write newName = other.pairedWrite == null ? other : other.pairedWrite;
    if (rename.equals(newName.rename)) {
      return other.isOptional;
    }
    return other.machine.equals(target.machine)
        && Math.min(other.publishedSequence, other.acknowledgedSequence) > target.sequence
        && (Oracle.areRelated(other.path, rename.source)
            || Oracle.areRelated(other.path, rename.target)
            || (other.sequence > target.sequence && reusesIndexedName(other, target)));
  }

  /**
   * Returns whether {@code write} is at the old name of an unpublished rename that precedes that of
   * {@code target}. The device sees one rename, from that name.
   */
  private static boolean reusesIndexedName(Write write, Write target) {
    return target.renameSources.stream()
        .anyMatch(earlier ->
            earlier.rename != null
                && earlier.machine.equals(target.machine)
                && !earlier.hasRecordAtPath
                && !earlier.isAcknowledged()
                && (Oracle.areRelated(write.path, earlier.rename.source)
                    || reusesIndexedName(write, earlier)));
  }
}
