package no.flette.device.reconcile;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** What the decisions on a path's install depend on. No method has a side effect. */
public interface InstallFacts {
  /** Whether the name of an unscanned path exists on disk. */
  enum Name {
    UNKNOWN,
    FREE,
    TAKEN
  }

  /** The content that the operation needs. */
  enum Download {
    NOT_STARTED,
    RUNNING,
    STAGED
  }

  /** The directory in which a new entry belongs. */
  sealed interface Parent {
    record Present() implements Parent {}

    record Pending() implements Parent {}

    /** An ancestor is ignored or outside the selection. */
    record Filtered() implements Parent {}

    record Blocked(String ancestorPath) implements Parent {}
  }

  /**
   * The indexed children of a directory that is to be removed.
   *
   * @param pendingPaths the paths whose steps may still remove some of them
   */
  record Children(boolean isEmpty, List<String> pendingPaths) {}

  /** The path's part in a move that the working copy has yet to apply. */
  sealed interface Move {
    record None() implements Move {}

    /**
     * The user has removed the path's file at {@code sourcePath}, and that is not published yet.
     */
    record RemovedAtSource(String sourcePath) implements Move {}

    /** The path's file is still at {@code sourcePath}, where another step may be in progress. */
    record Incoming(String sourcePath, boolean isSourceBusy) implements Move {}

    /** The file has a queued save, which its new path does not show yet. */
    record AwaitingSeal() implements Move {}

    /** The task of {@code targetPath} is about to move or copy the local file. */
    record Outgoing(String targetPath) implements Move {}

    /**
     * The file's content is on its way to another name.
     *
     * @param targetPaths that name; empty while a segment that may have it is missing
     */
    record AwaitingNewName(List<String> targetPaths) implements Move {}
  }

  String getPath();

  Move getMove();

  Lane getLane();

  LocalState getLocalState();

  /** Returns the plan for the path's own versions. */
  Plan getPlan();

  /** Returns the operation at this path: from a command, its own plan, or its owner's plan. */
  @Nullable Operation findOperation();

  /** Returns whether the operation removes a file only because it is outside the selection. */
  boolean isEviction();

  /** Returns whether the file is the only copy of a queued save. */
  boolean isOnlyCopy();

  /** Returns whether the file is named like the backup of a document that may be open. */
  boolean isBackupOfOpenDocument();

  /** Returns whether the file is this device's save, and no import, of a lockless type. */
  boolean isOwnLocklessSave();

  /** Returns the time since the path last had a local change, if it had one recently. */
  Optional<Duration> findTimeSinceChange();

  /** Returns the time since the path was first requested. */
  Duration getAge();

  /** Returns the owner of this copy, if a local change holds the owner's file. */
  Optional<String> findChangingOwner();

  /** Returns whether other paths wait for this one, or have rows below it. */
  boolean isRequired();

  @Nullable Outcome findFailure();

  /** Returns whether the path has not waited since its last failure. */
  boolean isFailureFresh();

  int getFailureCount();

  boolean isAwaitingIgnoreRules();

  Name getName();

  Optional<String> findNameProblem();

  Parent getParent();

  Children getChildren();

  /** Returns whether a node of the local directory is shown at another path. */
  boolean isMovedDirectory();

  /** Returns whether the local directory may have new entries that are not captured yet. */
  boolean hasUncapturedEntries();

  /**
   * Returns whether the index is still moving the descendants of a directory to or from the path.
   */
  boolean isProjecting();

  Download getDownload();

  /** Returns a path that is downloading the same content or an earlier version. */
  Optional<String> findFetchPrerequisite();

  /** Returns a path whose step the swap must not overtake or overlap. */
  Optional<String> findSwapPrerequisite();
}
