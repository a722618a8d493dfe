package no.flette.grid.checkpoint;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.GetCheckpointHeader;
import no.flette.grid.proto.ListCheckpoints;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.rpc.RemoteException;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Membership;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * The newest checkpoints of a folder that servers have reported. Each header is fetched once,
 * although every server reports it.
 */
public final class CheckpointCatalog {
  /** Another server is asked for a header after this time. */
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

  private static final int MAX_SUPERSEDED_COUNT = 256;
  private static final long MAX_AGE_MILLIS = Duration.ofDays(36_500).toMillis();

  /** A verified checkpoint, and the monotonic time at which it reached the grid. */
  public record Known(ParsedCheckpoint checkpoint, long creationNanos) {}

  /** Sends a request for the folder to one server. */
  public interface Sender {
    CompletableFuture<Response> sendRequest(Request.Builder request);
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final FolderPermissions permissions;
  private final Function<ParsedCheckpoint, CompletableFuture<Void>> admissionCheck;
  private final Runnable onAdded;
  private final Map<Hash, Known> newest = new LinkedHashMap<>();
  private final SequencedSet<Hash> supersededIds = new LinkedHashSet<>();

  /** Each future completes when its fetch ends or is overdue. */
  private final Map<Hash, CompletableFuture<Void>> fetches = new LinkedHashMap<>();

  public CheckpointCatalog(
      Environment environment,
      FolderPermissions permissions,
      Function<ParsedCheckpoint, CompletableFuture<Void>> admissionCheck,
      Runnable onAdded) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.permissions = permissions;
    this.admissionCheck = admissionCheck;
    this.onAdded = onAdded;
  }

  public static CompletableFuture<List<CheckpointStatus>> listCheckpoints(Sender server) {
    return server
        .sendRequest(Request.newBuilder().setListCheckpoints(ListCheckpoints.getDefaultInstance()))
        .thenApply(response -> response.getCheckpoints().getEntriesList());
  }

  /** Returns the checkpoints that no known one supersedes. */
  public List<Known> listNewest() {
    return List.copyOf(newest.values());
  }

  public DotSet getCoveredDots() {
    return newest.values().stream()
        .map(known -> known.checkpoint().vector())
        .reduce(DotSet.EMPTY, DotSet::computeUnion);
  }

  /**
   * Adds a checkpoint that {@code server} reported. The result is empty if it is neither verified
   * nor a base, if a known checkpoint supersedes it, or if the server has meanwhile dropped it for
   * a newer one.
   */
  public CompletableFuture<Optional<ParsedCheckpoint>> loadCheckpoint(
      CheckpointStatus status, Sender server) {
    SignedCheckpoint signed;
    try {
      signed = Checkpoints.parseCheckpoint(status.getCheckpoint());
    } catch (FormatException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (!signed.isVerified() && !status.getIsBase()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Hash id = signed.id();
    if (newest.containsKey(id) || supersededIds.contains(id)) {
      return CompletableFuture.completedFuture(findNewest(id));
    }
    CompletableFuture<Void> running = fetches.get(id);
    if (running != null) {
      return running.thenCompose(_ -> loadCheckpoint(status, server));
    }
    CompletableFuture<Void> fetch = new CompletableFuture<>();
    fetches.put(id, fetch);
    Runnable endFetch =
        () -> {
          fetches.remove(id, fetch);
          fetch.complete(null);
        };
    scheduler.scheduleTask(HEDGE_DELAY, endFetch);
    CompletableFuture<Optional<ParsedCheckpoint>> result = new CompletableFuture<>();
    scheduler.observeFuture(
        fetchHeader(signed, server)
            .thenCompose(parsed -> admissionCheck.apply(parsed).thenApply(_ -> parsed)),
        checkpoint -> {
          addCheckpoint(
              checkpoint, Duration.ofMillis(Math.clamp(status.getAgeMillis(), 0, MAX_AGE_MILLIS)));
          endFetch.run();
          result.complete(findNewest(id));
        },
        error -> {
          endFetch.run();
          if (RemoteException.hasCode(error, Failure.Code.UNKNOWN_CHECKPOINT)) {
            result.complete(Optional.empty());
          } else {
            result.completeExceptionally(error);
          }
        });
    return result;
  }

  /** Fetches and verifies a header without adding its checkpoint. */
  public CompletableFuture<ParsedCheckpoint> fetchHeader(SignedCheckpoint signed, Sender server) {
    GetCheckpointHeader.Builder request =
        GetCheckpointHeader.newBuilder().setCheckpointId(WireTypes.toProto(signed.id()));
    return server
        .sendRequest(Request.newBuilder().setGetCheckpointHeader(request))
        .thenCompose(response -> {
          Membership membership = permissions.getMembership();
          FolderId folderId = permissions.getFolderId();
          return scheduler.offloadWork(
              Lane.INTERACTIVE,
              () -> {
                if (!signed.folder().equals(folderId)) {
                  throw new FormatException("the checkpoint belongs to folder " + signed.folder());
                }
                Checkpoints.verifyCheckpoint(signed, membership);
                return ParsedCheckpoint.parseCheckpoint(signed, response.getCheckpointHeader());
              });
        });
  }

  void addCheckpoint(ParsedCheckpoint checkpoint, Duration age) {
    if (newest.containsKey(checkpoint.getId())) {
      return;
    }
    for (Known other : listNewest()) {
      if (other.checkpoint().supersedesCheckpoint(checkpoint)) {
        markSuperseded(checkpoint.getId());
        return;
      }
      if (checkpoint.supersedesCheckpoint(other.checkpoint())) {
        markSuperseded(other.checkpoint().getId());
      }
    }
    long creationNanos = environment.clock().getMonotonicNanos() - age.toNanos();
    newest.put(checkpoint.getId(), new Known(checkpoint, creationNanos));
    onAdded.run();
  }

  private Optional<ParsedCheckpoint> findNewest(Hash id) {
    return Optional.ofNullable(newest.get(id)).map(Known::checkpoint);
  }

  private void markSuperseded(Hash id) {
    newest.remove(id);
    supersededIds.addLast(id);
    if (supersededIds.size() > MAX_SUPERSEDED_COUNT) {
      supersededIds.removeFirst();
    }
  }
}
