package no.flette.device.history;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The progress of the undo of one device's changes in one folder.
 *
 * @param counts the number of paths with each outcome
 * @param paths empty until the undo is done, and then at most 100,000 for each outcome
 * @param error why the undo as a whole stopped
 */
public record UndoStatus(
    String id,
    String folder,
    boolean isDone,
    Counts counts,
    List<PathOutcome> paths,
    @Nullable String error) {
  /** What the undo did with a path, or would do in a dry run. */
  public enum Outcome {
    RESTORED,
    REMOVED,
    RENAMED,
    /** Another device has changed it since, and its version stays. */
    CHANGED_SINCE,
    /** The undo of this path failed. */
    SKIPPED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * The number of paths with each {@link Outcome}.
   *
   * @param resolved those of {@code changedSince} whose conflict the undo has resolved
   */
  public record Counts(
      long restored, long removed, long renamed, long changedSince, long resolved, long skipped) {}

  /**
   * The result for one path.
   *
   * @param targetPath the path after a rename
   * @param reason why the path was left as it is
   */
  public record PathOutcome(
      Outcome outcome, String path, @Nullable String targetPath, @Nullable String reason) {}
}
