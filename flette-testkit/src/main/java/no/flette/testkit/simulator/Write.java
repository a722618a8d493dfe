package no.flette.testkit.simulator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import no.flette.device.reconcile.DeleteRules;
import org.jspecify.annotations.Nullable;

/** One save or delete of one path by a simulated user, and its edges in the ancestry graph. */
final class Write {
  /** The content ID of a delete. */
  static final int NO_CONTENT = 0;

  static final long NOT_ACKNOWLEDGED = Long.MAX_VALUE;

  final long sequence;
  final long timeNanos;
  final String machine;
  final String path;
  final int contentId;

  /** The versions that this write is known to replace. */
  final List<Write> certainParents = new ArrayList<>();

  /** The writes that may have replaced this version; a superset of the certain ones. */
  final List<Write> possibleChildren = new ArrayList<>();

  /** For the new name in a rename, the versions that the old name may have shown. */
  final List<Write> renameSources = new ArrayList<>();

  /** The inverse of {@link #renameSources}. */
  final List<Write> renameTargets = new ArrayList<>();

  /** The old names of its file, beside which a device has shown it before applying a rename. */
  final Set<String> deferredPaths = new HashSet<>();

  /** Where a device has shown it before its directory's rename, or its successor, had arrived. */
  final Set<String> earlyPaths = new HashSet<>();

  /** The new names of the main files that were renamed beside this version's conflict copy. */
  final List<Write> ownerTargets = new ArrayList<>();

  /** The deletes of other versions of its conflict that left this version on the disk. */
  final List<Write> choices = new ArrayList<>();

  /** Where directory renames have moved it on devices that do not select it. */
  final Set<String> unselectedTargets = new HashSet<>();

  /** The versions whose conflict copies this save left on the disk. */
  final Set<Write> sparedVersions = new HashSet<>();

  /**
   * The paths at which its device may have queued it: its own, that of its conflict copy, and those
   * to which its user has moved it with a directory.
   */
  final Set<String> queuedPaths = new HashSet<>();

  /** The rename that gave this version its path. */
  RenameGraph.@Nullable Rename rename;

  /** For the delete of the old name in a rename, the write of the new name. */
  @Nullable Write pairedWrite;

  /** When the user's action ended; later than {@link #sequence} for a command. */
  long completedSequence;

  long acknowledgedSequence = NOT_ACKNOWLEDGED;

  /** When a segment with its content or, for a rename, its move was first committed. */
  long publishedSequence = Long.MAX_VALUE;

  /**
   * If {@link PublicationOracle} has attributed a record to it, the writes that could explain that.
   */
  List<Write> recordCandidates = List.of();

  /** Whether a record has had its content at its path, as opposed to a former name. */
  boolean hasRecordAtPath;

  /** Whether {@link PublicationOracle} has attributed a KEEP at its path to it. */
  boolean hasMoveRecord;

  /** Whether the write may never take effect, such as an unacknowledged one on a wiped disk. */
  boolean isOptional;

  /** Whether a restored or cloned device may publish the write a second time. */
  boolean isRepeatable;

  /** Where a device has published it again, after losing the index of an unpublished rename. */
  final Set<String> duplicatePaths = new HashSet<>();

  /** Whether it was made before the daemon had created its present index. */
  boolean precedesIndex;

  boolean isResolution;

  /** Whether its user saw a file at its path. */
  boolean replacesFile;

  /** Whether that file may have shown several versions with equal content. */
  boolean replacesDuplicates;

  /** Whether it removed a conflict copy, as opposed to a main file. */
  boolean isCopyDelete;

  /** Whether it removed its file together with a directory. */
  boolean isTreeDelete;

  Write(long sequence, long timeNanos, String machine, String path, int contentId) {
    this.sequence = sequence;
    completedSequence = sequence;
    this.timeNanos = timeNanos;
    this.machine = machine;
    this.path = path;
    this.contentId = contentId;
    queuedPaths.add(path);
  }

  boolean isDelete() {
    return contentId == NO_CONTENT;
  }

  /** Returns whether this rename of a file deletes the one at its target, and is no save of it. */
  boolean isOverwritingRename() {
    return rename != null
        && !rename.isDirectory
        && replacesFile
        && (RenameGraph.hasSameExtension(rename.source, rename.target)
            || renameSources.stream().anyMatch(source -> !source.machine.equals(machine)));
  }

  /**
   * Returns whether this is the old name in a rename that creates a new file and deletes the old
   * one.
   */
  boolean isRenameWithoutMove() {
    return pairedWrite != null
        && pairedWrite.rename != null
        && !pairedWrite.rename.isDirectory
        && (isCopyDelete || pairedWrite.replacesFile);
  }

  boolean isAcknowledged() {
    return acknowledgedSequence != NOT_ACKNOWLEDGED;
  }

  boolean isPublished() {
    return publishedSequence != Long.MAX_VALUE;
  }

  /**
   * Returns whether a wait that names {@code blockedPath} may leave this write unacknowledged. The
   * two halves of a rename are blocked together.
   */
  boolean mayBeQueuedAt(String blockedPath) {
    return queuedPaths.stream().anyMatch(queued -> Oracle.areRelated(queued, blockedPath))
        || (pairedWrite != null && pairedWrite.mayBeQueuedAt(blockedPath))
        || (rename != null && Oracle.areRelated(rename.source, blockedPath));
  }

  /** A device may see this save before its user's earlier choice, which then keeps this version. */
  void inheritQueuedChoices() {
    certainParents.stream()
        .flatMap(parent -> parent.choices.stream())
        .filter(choice -> choice.machine.equals(machine) && !choice.isAcknowledged())
        .filter(choice -> timeNanos - choice.timeNanos < DeleteRules.SETTLE_DELAY.toNanos())
        .forEach(choices::add);
  }

  /** This delete races with an install, which its device may take for the earlier event. */
  void chooseSuccessors() {
    certainParents.stream()
        .flatMap(parent -> parent.possibleChildren.stream())
        .filter(successor -> !successor.isDelete() && successor.isPublished())
        .forEach(successor -> successor.choices.add(this));
  }

  VersionKey getKey() {
    return new VersionKey(path, contentId);
  }

  boolean hasCertainAncestor(Write other) {
    return certainParents.stream()
        .anyMatch(parent -> parent.equals(other) || parent.hasCertainAncestor(other));
  }

  /**
   * Returns whether {@code other} is an ancestor that no save has spared, and no rename has
   * overwritten.
   */
  boolean isEditOf(Write other) {
    return !isOverwritingRename()
        && !sparedVersions.contains(other)
        && certainParents.stream()
            .anyMatch(parent -> parent.equals(other) || parent.isEditOf(other));
  }

  @Override
  public String toString() {
    return "w" + sequence + "(" + machine + ", " + (isDelete() ? "delete " + path : getKey()) + ")";
  }
}
