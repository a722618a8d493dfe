package no.flette.testkit.simulator;

import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;

/** Decides, from a {@link History} alone, what a device must publish for a rename. */
final class RenameRules {
  /** A file that is renamed sooner after its save looks like a new save at the target. */
  private static final Duration MIN_SOURCE_AGE = Duration.ofMillis(250);

  private RenameRules() {}

  /** Returns whether publishing {@code write} now would leave a renamed file under neither name. */
  static boolean awaitsNewName(History history, Write write, Predicate<String> mayBeIgnored) {
    Write target = write.pairedWrite;
    return target != null
        && target.rename != null
        && !target.rename.isUntraceable
        && !target.path.equals(write.path)
        && !mayBeIgnored.test(target.path)
        && !target.isPublished()
        && !target.isAcknowledged()
        && !target.isOptional
        && target.possibleChildren.isEmpty()
        && !isReplacedByDirectory(history, write);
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

  /** Returns whether {@code write} is a new name that a device may publish again after a delete. */
  static boolean isRenameAgainstDelete(Write write) {
    return write.rename != null
        && RenameGraph.listAliases(write).stream()
            .flatMap(alias ->
                RenameGraph.computeClosure(alias, version -> version.possibleChildren.stream())
                    .stream())
            .anyMatch(descendant ->
                descendant.isResolution
                    || (descendant.isDelete() && !write.equals(descendant.pairedWrite)));
  }

  /** The move of a file with an unpublished edit protects the version that the edit replaces. */
  static boolean mayBeRepublished(Write version) {
    Set<Write> descendants =
        RenameGraph.computeClosure(version, write -> write.possibleChildren.stream());
    return isRenameAgainstDelete(version)
        || descendants.stream()
            .anyMatch(edit ->
                edit.renameTargets.stream()
                    .anyMatch(target ->
                        target.machine.equals(edit.machine)
                            && target.sequence < edit.publishedSequence
                            && descendants.stream()
                                .anyMatch(delete ->
                                    delete.isDelete() && !delete.machine.equals(target.machine))));
  }

  /** The rename of a file in conflict also protects its copies from a delete. */
  static boolean isCopyOfRenamedFile(History history, Write version) {
    return version.possibleChildren.stream().anyMatch(Write::isDelete)
        && history.getWrites().stream()
            .anyMatch(target ->
                target.rename != null
                    && target.sequence > version.sequence
                    && history.renames.canAppearAt(version, target.rename.source)
                    && isRenameAgainstDelete(target));
  }

  /** A directory at the old name replaces the file, as a save there does. */
  private static boolean isReplacedByDirectory(History history, Write delete) {
    return history.getWrites().stream()
        .anyMatch(later ->
            later.sequence > delete.sequence
                && later.machine.equals(delete.machine)
                && later.path.startsWith(delete.path + "/"));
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
            || Oracle.areRelated(other.path, rename.target));
  }
}
