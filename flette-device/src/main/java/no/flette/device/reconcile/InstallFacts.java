package no.flette.device.reconcile;

import java.time.Duration;
import java.util.List;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether a path without a local change has an operation to run now.
 *
 * @param age the time since the path was first requested
 * @param plan the plan for the path's own versions
 * @param operation from a command, {@code plan}, or the plan of the path's owner
 * @param isRequired whether a user or other paths wait for this one, or it has rows below it. Set
 *     only for an unmatched file, an unscanned name that is taken, and an implied directory.
 * @param isProjecting whether the index is still moving the descendants of a directory to or from
 *     the path
 * @param hasDepartedFile whether the local file was renamed or deleted in a segment that is missing
 * @param isLeftoverDirectory whether the directory is not empty, and its node has another path
 */
public record InstallFacts(
    String path,
    Lane lane,
    LocalState localState,
    Duration age,
    Plan plan,
    @Nullable Operation operation,
    @Nullable Failure failure,
    boolean isRequired,
    boolean isProjecting,
    boolean hasDepartedFile,
    boolean isLeftoverDirectory) {
  /**
   * The last of {@code count} consecutive failures.
   *
   * @param isFresh whether the path has not waited since
   */
  public record Failure(Outcome outcome, int count, boolean isFresh) {}

  /** An action of the user that must be captured before an operation. */
  public sealed interface Uncaptured {
    /** The scans that may find one have not ended. */
    record Unlisted() implements Uncaptured {}

    /** The entry at {@code path} is being renamed, deleted or replaced. */
    record Removal(String path, boolean isStalled) implements Uncaptured {}

    /** The directory has a new entry at {@code path}. */
    record NewEntry(String path, boolean isStalled) implements Uncaptured {}
  }

  /** Whether the name of an unscanned path exists on disk. */
  public enum Name {
    UNKNOWN,
    FREE,
    TAKEN
  }

  /** The content that the operation needs. */
  public enum Download {
    NOT_STARTED,
    RUNNING,
    STAGED
  }

  /** The directory in which a new entry belongs. */
  public sealed interface Parent {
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
  public record Children(boolean isEmpty, List<String> pendingPaths) {}

  /** The path's part in a move that the working copy has yet to apply. */
  public sealed interface Move {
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
}
