package no.flette.testkit.simulator;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.testkit.simulator.Violation.Invariant;

/** Judges what a device shows against a {@link History}. Each check throws a {@link Violation}. */
final class Oracle {
  private final History history;

  Oracle(History history) {
    this.history = history;
  }

  /** Checks a working copy after all devices have published everything. */
  void checkConverged(String machine, Set<VersionKey> shown, Predicate<String> isSelected) {
    for (VersionKey key : shown) {
      List<Write> versions = history.findVersions(key);
      if (isSelected.test(key.path())
          && !versions.isEmpty()
          && versions.stream().allMatch(version -> version.earlyPaths.contains(key.path()))) {
        throw new Violation(
            Invariant.RENAME, machine + " shows " + key + " under its directory's old name");
      }
    }
    checkPaths(machine, shown, isSelected);
  }

  /**
   * Checks a working copy that claims to have everything acknowledged before {@code callSequence}.
   * Paths with later or unacknowledged writes may be in transition and are skipped.
   */
  void checkSynced(
      String machine, Set<VersionKey> shown, long callSequence, Predicate<String> isExempt) {
    long settledSequence =
        history.omissions.stream()
            .filter(omission ->
                omission.machine().equals(machine) && omission.sequence() > callSequence)
            .mapToLong(History.Omission::publishedSequence)
            .reduce(callSequence, Math::min);
    List<String> unsettled =
        history.getWrites().stream()
            .filter(write -> write.acknowledgedSequence > settledSequence || write.isRepeatable)
            .map(write -> write.path)
            .distinct()
            .toList();
    checkPaths(
        machine,
        shown,
        start ->
            history.renames.listConnectedPaths(start).stream()
                .noneMatch(path ->
                    isExempt.test(path) || unsettled.stream().anyMatch(p -> areRelated(p, path))));
  }

  /** Checks that each acknowledged version, or something that replaced it, is shown. */
  void checkAcknowledgedReadable(String machine, Set<VersionKey> shown) {
    for (Write write : history.getWrites()) {
      if (write.isAcknowledged() && !isAccountedFor(write, shown)) {
        throw new Violation(Invariant.P1_DURABLE, machine + " cannot read acknowledged " + write);
      }
    }
  }

  /** Checks that no version of a flagged conflict has seen another one. */
  void checkConflictIsConcurrent(String machine, List<VersionKey> siblings) {
    List<Write> versions =
        siblings.stream()
            .map(history::findVersions)
            .filter(candidates -> candidates.size() == 1)
            .map(List::getFirst)
            .toList();
    for (Write older : versions) {
      for (Write newer : versions) {
        if (!older.isRepeatable
            && older.duplicatePaths.isEmpty()
            && newer.hasCertainAncestor(older)
            && !areOppositeChoices(older, newer)
            && (newer.isEditOf(older) || !survivesByChoice(older))) {
          throw new Violation(
              Invariant.P2_REPLACED, machine + " flags " + older + " against successor " + newer);
        }
      }
    }
  }

  /** Checks that a machine still has the bytes of its current writes since {@code sequence}. */
  void checkLocalBytesKept(String machine, long sequence, Predicate<VersionKey> isOnDisk) {
    for (Write write : history.listUnacknowledged(machine)) {
      if (write.sequence > sequence
          && !write.isDelete()
          && !write.isOptional
          && write.possibleChildren.isEmpty()
          && !isOnDisk.test(write.getKey())) {
        throw new Violation(
            Invariant.I8_LOCAL_BYTES_KEPT, "the only copy of " + write + " was destroyed");
      }
    }
  }

  /** Returns whether the paths are equal or one is an ancestor of the other. */
  static boolean areRelated(String first, String second) {
    return (first + "/").startsWith(second + "/") || second.startsWith(first + "/");
  }

  private void checkPaths(String machine, Set<VersionKey> shown, Predicate<String> isChecked) {
    Set<Write> replaced = findCertainlyReplaced();
    for (Write write : history.getWrites()) {
      if (write.isDelete() || !isChecked.test(write.path)) {
        continue;
      }
      if (!write.isOptional && !isAccountedFor(write, shown)) {
        throw new Violation(classifyLoss(write), machine + " lacks " + write);
      }
      for (VersionKey key : shown) {
        if (isShownAs(write, key)
            && !RenameRules.survivesAsCopy(history, write, key.path())
            && history.findVersions(key).stream().noneMatch(Oracle::survivesByChoice)
            && !(key.equals(write.getKey()) && RenameRules.mayKeepItsPath(history, write))
            && !RenameRules.survivesUnselected(history, write, key.path())
            && !RenameRules.survivesAsDuplicate(history, write, key.path())
            && history.getWrites(key.path()).stream()
                .filter(version -> version.getKey().equals(key))
                .noneMatch(version -> RenameRules.hasOnlyChangedDuplicates(history, version))
            && history.findVersions(key).stream()
                .allMatch(version -> replaced.contains(version) && !version.isRepeatable)) {
          throw new Violation(
              Invariant.P2_REPLACED,
              "%s shows %s as %s, which was replaced by %s"
                  .formatted(machine, write, key, write.possibleChildren));
        }
      }
    }
  }

  /** One user has removed {@code newer} in favor of {@code older}, and another has kept it. */
  private static boolean areOppositeChoices(Write older, Write newer) {
    return older.choices.stream()
        .filter(rejection -> rejection.certainParents.contains(newer))
        .anyMatch(rejection ->
            newer.choices.stream().anyMatch(choice -> !choice.machine.equals(rejection.machine)));
  }

  /** A choice keeps {@code version} against another user's delete of it or of its successor. */
  private static boolean survivesByChoice(Write version) {
    List<Write> aliases = RenameGraph.listAliases(version);
    List<Write> changes =
        aliases.stream()
            .flatMap(alias -> alias.possibleChildren.stream())
            .filter(change ->
                change.pairedWrite == null
                    || change.isRenameWithoutMove()
                    || !aliases.contains(change.pairedWrite))
            .toList();
    return changes.stream()
            .flatMap(change ->
                RenameGraph.computeClosure(change, next -> next.possibleChildren.stream()).stream())
            .anyMatch(change -> change.isDelete() || change.isOverwritingRename())
        && aliases.stream()
            .flatMap(alias -> alias.choices.stream())
            .anyMatch(choice ->
                choice.isRepeatable
                    || changes.stream()
                        .noneMatch(change ->
                            change.machine.equals(choice.machine)
                                && change.sequence > choice.sequence
                                && !change.isOptional
                                && !changesAnotherFile(change, version)));
  }

  /** A rename of {@code version} over another file has made a new file, which has the change. */
  private static boolean changesAnotherFile(Write change, Write version) {
    return !version.possibleChildren.contains(change)
        && version.renameTargets.stream().allMatch(Write::isOverwritingRename)
        && !version.renameTargets.isEmpty()
        && version.renameSources.isEmpty();
  }

  /** An optional write counts once a write that took effect has seen it. */
  private Set<Write> findCertainlyReplaced() {
    Set<Write> replaced = new HashSet<>();
    for (Write write : history.getWrites().reversed()) {
      if (!write.isOptional || replaced.contains(write)) {
        replaced.addAll(write.certainParents);
      }
    }
    return replaced;
  }

  /** Returns whether {@code write}, or something that may have replaced it, is shown. */
  boolean isAccountedFor(Write write, Set<VersionKey> shown) {
    return isAccountedFor(write, shown, new HashSet<>());
  }

  private boolean isAccountedFor(Write write, Set<VersionKey> shown, Set<Write> visited) {
    if (write.isDelete()) {
      return true;
    }
    if (!visited.add(write)) {
      return false;
    }
    Set<Write> oldNames = RenameGraph.listOldNames(write);
    for (Write alias : RenameGraph.listAliases(write)) {
      if (oldNames.contains(alias)
          ? shown.contains(alias.getKey()) && RenameRules.mayKeepItsPath(history, alias)
          : shown.stream().anyMatch(key -> isShownAs(alias, key))) {
        return true;
      }
      for (Write child : alias.possibleChildren) {
        if ((alias.equals(write)
                || canFollowRename(child, write)
                || survivesAsEdit(write, child, shown))
            && isAccountedFor(child, shown, visited)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether a {@code change} that was made under another name can replace {@code version}.
   * An edit follows every rename, and a delete only that of a directory. A second rename deletes
   * nothing once its new name is acknowledged.
   */
  private boolean canFollowRename(Write change, Write version) {
    if (!change.isDelete() || history.mayBecomeEdit(change)) {
      return true;
    }
    Write newName = change.pairedWrite;
    return (version.rename == null || version.rename.isDirectory)
        && (newName == null
            || !newName.isAcknowledged()
            || !RenameGraph.listAliases(version).contains(newName));
  }

  /**
   * A renamed file needs no protection from {@code delete} if another version of it, which the
   * delete has not replaced, is at the new name or was deleted there. The merged state is the same
   * as if that had replaced it.
   */
  private boolean survivesAsEdit(Write target, Write delete, Set<VersionKey> shown) {
    RenameGraph.Rename rename = target.rename;
    if (rename == null) {
      return false;
    }
    Predicate<String> isNewName =
        path -> !path.equals(rename.source) && history.renames.canAppearAt(target, path);
    Set<String> oldPaths = new HashSet<>(List.of(rename.source));
    RenameGraph.listOldNames(target).forEach(old -> oldPaths.add(old.path));
    return history.getWrites().stream()
        .filter(edit ->
            oldPaths.contains(edit.path)
                || edit.ownerTargets.contains(target)
                || editsEarlierVersion(edit, target))
        .filter(edit -> !edit.isDelete() && !delete.hasCertainAncestor(edit))
        .filter(edit -> !target.renameSources.contains(edit))
        .flatMap(edit ->
            RenameGraph.computeClosure(
                edit,
                write ->
                    Stream.concat(write.possibleChildren.stream(), write.renameTargets.stream()))
                .stream())
        .anyMatch(edit ->
            shown.stream().anyMatch(key -> isShownAs(edit, key) && isNewName.test(key.path()))
                || (edit.isDelete()
                    && edit.sequence > target.sequence
                    && edit.path.equals(target.path)));
  }

  /**
   * Returns whether {@code edit} branches off the versions and names that led to {@code target}.
   */
  private static boolean editsEarlierVersion(Write edit, Write target) {
    Set<Write> ancestors =
        RenameGraph.computeClosure(
            target,
            write ->
                (write.rename == null ? write.certainParents : write.renameSources)
                    .stream()
                        .filter(parent -> RenameGraph.hasSameExtension(parent.path, write.path)));
    return edit.rename == null
        && !ancestors.contains(edit)
        && !edit.certainParents.contains(target)
        && edit.certainParents.stream().anyMatch(ancestors::contains);
  }

  private boolean isShownAs(Write version, VersionKey key) {
    return version.contentId == key.contentId() && history.renames.canAppearAt(version, key.path());
  }

  /** Names the promise by the most likely cause of the loss. */
  private Invariant classifyLoss(Write lost) {
    List<Write> concurrent =
        history.getWrites(lost.path).stream()
            .filter(other -> !other.equals(lost))
            .filter(other -> !lost.hasCertainAncestor(other) && !other.hasCertainAncestor(lost))
            .toList();
    if (concurrent.isEmpty()) {
      return lost.isAcknowledged() ? Invariant.P5_VISIBLE : Invariant.P6_INTACT;
    }
    return concurrent.getLast().isDelete()
        ? Invariant.P4_UNSEEN_KEPT
        : Invariant.P3_CONCURRENT_KEPT;
  }
}
