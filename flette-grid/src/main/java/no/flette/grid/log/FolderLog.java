package no.flette.grid.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;
import no.flette.core.ServerSet;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.grid.content.Upload;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/**
 * Appends to this device's log of one folder and follows all other logs. Confined to the event
 * loop.
 */
public interface FolderLog {
  /** A segment of at most this many records is taken for ordinary saves. */
  int MAX_SAVE_RECORD_COUNT = 32;

  /** The device's merged state. */
  interface Listener {
    DotSet getKnowledge();

    /**
     * Merges a verified segment that the knowledge does not cover, one per loop task. Segments come
     * in causal order when their predecessors are readable, and out of order otherwise.
     *
     * @param isLive whether a server announced it as its writer sent it. It has priority over the
     *     backlog.
     */
    void onSegment(CommittedSegment segment, boolean isLive);

    /**
     * Merges a checkpoint that the knowledge does not cover, one at a time. A failure leaves the
     * state unchanged. Segments still arrive meanwhile; the listener may drop those that the
     * checkpoint covers once it can no longer fail.
     */
    CompletableFuture<Void> mergeCheckpoint(CheckpointReader checkpoint);

    /** Continues a merge that the previous run started, if any. The result is its vector. */
    Optional<CompletableFuture<DotSet>> resumeCheckpointMerge();

    /** Returns the bytes of the last {@link #saveBaseVector}, or none. */
    ByteString loadBaseVector();

    /** Keeps {@code bytes} for the next run. Losing them costs one more base vector. */
    void saveBaseVector(ByteString bytes);

    CommitStore getCommitStore();

    /** Reports that the set of reachable servers, or the device's access, changed. */
    void onConnectivityChange();
  }

  /**
   * A segment that 10 servers have prepared.
   *
   * @param commit the signed commit with everything that {@link #commit} needs after a restart
   */
  record PreparedSegment(CommittedSegment segment, ByteString commit) {}

  /** Starts following the feeds. Called once. */
  void subscribeToFeeds(Listener listener);

  /**
   * Starts writing checkpoints in this device's time slots, and aborting the segments that earlier
   * runs left prepared. Called once, after {@link #subscribeToFeeds} and after the stored commits
   * were resent.
   */
  void startMaintenance(CheckpointSource source);

  /** Returns whether a server has reported a checkpoint. Conclusive after a barrier. */
  boolean hasCheckpoint();

  /**
   * Returns the checkpoints under which reachable servers have dropped segments, oldest first. With
   * the retained log they have every restorable version. Fails if no server answers.
   */
  CompletableFuture<List<CheckpointReader>> listBaseCheckpoints();

  /**
   * Returns the vector of the newest checkpoint that has been on the servers for {@code age}, or no
   * dots. Fails if no server answers.
   */
  CompletableFuture<DotSet> readDotsOlderThan(Duration age);

  /**
   * Passes each verified segment that has one of {@code dots} to {@code consumer}, in any order.
   *
   * @return the dots whose segments were not found or not readable
   */
  CompletableFuture<DotSet> readOverlappingSegments(
      DotSet dots, Consumer<CommittedSegment> consumer);

  /**
   * Returns why nothing can be written now, such as too few reachable servers, if there is a
   * reason.
   */
  Optional<String> findWriteProblem();

  /** Returns why new versions cannot be decrypted, if this device lacks the current key. */
  Optional<String> findKeyProblem();

  /** Returns whether some merged commit is on no server and in no checkpoint. */
  boolean hasLostCommits();

  /**
   * Returns the written-off servers that the last barrier omitted and that are still unreachable,
   * if they and the removed servers may be all holders of a save.
   */
  List<Integer> listOmittedServers();

  /** Like {@link #awaitBarrier}, but fails if written-off servers may hold further saves. */
  default CompletableFuture<Void> awaitCompleteBarrier(String folderName) {
    return Futures.composeCancellable(
        awaitBarrier(),
        _ -> {
          List<Integer> numbers = listUnansweredServers();
          return numbers.isEmpty()
              ? CompletableFuture.completedFuture(null)
              : CompletableFuture.failedFuture(
                  new IOException(
                      "folder '%s' has everything from the reachable servers, but servers %s are written off and may hold further saves; reconnect them, or have the administrator remove them"
                          .formatted(folderName, numbers)));
        });
  }

  /** Like {@link #listOmittedServers}, but includes the servers that are reachable now. */
  List<Integer> listUnansweredServers();

  /**
   * Assigns dots to {@code records} and prepares them as one segment on 10 servers. Nothing is
   * visible yet. Each lane appends to its own replica, and has at most one call in progress. A
   * result must not become durable before an earlier one whose dots are in its context. A failure
   * discards the segment and its dots are never assigned again. The result has the records' times
   * on the servers' clock.
   *
   * @param uploads the source of all content in {@code records}; an upload may span several
   *     segments
   * @param preferredHolders selects the servers if {@code uploads} do not; may be empty
   */
  CompletableFuture<PreparedSegment> prepareSegment(
      Lane lane,
      DotSet context,
      List<LogRecord> records,
      List<Upload> uploads,
      ServerSet preferredHolders);

  default CompletableFuture<PreparedSegment> prepareSegment(
      Lane lane, DotSet context, List<LogRecord> records, List<Upload> uploads) {
    return prepareSegment(lane, context, records, uploads, ServerSet.EMPTY);
  }

  /**
   * Fails the {@link #prepareSegment} call of {@code lane} with an {@link
   * java.io.InterruptedIOException}, if it has assigned its dots and is still in progress.
   */
  void cancelPreparation(Lane lane);

  /**
   * Publishes a commit that the caller has made durable. Completes when 10 servers durably hold the
   * commit and everything it references. Retries and substitutes until then, across outages. Fails
   * with a {@link SegmentLostException} if the servers no longer have the segment.
   */
  CompletableFuture<Void> publishCommit(ByteString commit);

  /**
   * Completes when the commit of each of {@code dots} is on 10 servers or in a checkpoint. The
   * caller may cancel the future.
   */
  CompletableFuture<Void> awaitConfirmation(DotSet dots);

  /** Returns whether {@link #awaitConfirmation} has found too few servers, and still waits. */
  boolean isConfirmationDelayed();

  /**
   * Completes when every segment acknowledged anywhere before this call has been merged, unless a
   * majority of the servers has written off all its holders. Waits as long as too few feeds are
   * reachable to establish that. The caller may cancel the future.
   */
  CompletableFuture<Void> awaitBarrier();

  /** Returns the number of announced records that are not merged yet. */
  long getUnmergedRecordCount();

  /**
   * Completes when all that the reachable servers can serve has been merged, if one is reachable.
   */
  CompletableFuture<Void> awaitPartialBarrier();
}
