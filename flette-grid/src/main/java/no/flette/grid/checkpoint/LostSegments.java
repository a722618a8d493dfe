package no.flette.grid.checkpoint;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.history.CommitFilter;
import no.flette.grid.proto.Commit;

/**
 * Segments that provably existed and that the servers no longer have. That takes the failure of
 * several nodes, and only then does a device's index decide the state of a path.
 *
 * @param commits the known commits or summaries of {@code dots}; the other dots are from a lost
 *     checkpoint
 */
public record LostSegments(DotSet dots, List<Commit> commits) {
  static final LostSegments NONE = new LostSegments(DotSet.EMPTY, List.of());

  /** Explains dots whose segments a {@link SegmentSource} did not deliver. */
  public interface Finder {
    /**
     * Fails with a {@link StateMismatchException} if nothing shows that one of {@code dots} was
     * ever assigned, and with another exception if the servers may still have it.
     */
    CompletableFuture<LostSegments> confirmLoss(DotSet dots);
  }

  /** Returns whether a lost segment may have had a record for {@code path}. */
  boolean mayChangePath(String path, FolderKeys keys) throws IOException {
    if (commits.stream().mapToLong(Commit::getRecordCount).sum() < dots.countDots()) {
      return true;
    }
    CommitFilter filter = new CommitFilter(CommitFilter.createTokens(path, keys));
    return commits.stream().anyMatch(filter::matchesCommit);
  }
}
