package no.flette.grid.writer;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.LogRecord;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.Segment;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.content.PackUpload;
import no.flette.grid.content.Upload;
import no.flette.grid.format.BaseVector;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.log.FolderLog.PreparedSegment;
import no.flette.grid.pool.AttemptGroup.Attempt;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.QuorumWrite;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.Abort;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Share;
import no.flette.grid.transfer.HolderSteps;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Replica;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Assigns dots and prepares segments. Whenever it is uncertain whether the next dots are unused,
 * the writer abandons its replica and starts another, which needs no agreement with any server.
 */
public final class SegmentWriter {
  private final ServerPool pool;
  private final Environment environment;
  private final Scheduler scheduler;
  private final Identity identity;
  private final FolderPermissions permissions;
  private final ShareTransfer transfer;
  private final boolean isImport;
  private @Nullable ReplicaHead currentHead;
  private @Nullable Preparation currentPreparation;

  public SegmentWriter(
      ServerPool pool,
      Identity identity,
      FolderPermissions permissions,
      ShareTransfer transfer,
      Lane lane) {
    this.isImport = lane == Lane.BULK;
    this.pool = pool;
    this.environment = pool.getEnvironment();
    this.scheduler = environment.scheduler();
    this.identity = identity;
    this.permissions = permissions;
    this.transfer = transfer;
  }

  static Request createAbort(FolderId folderId, Hash segmentId) {
    return Request.newBuilder()
        .setFolderId(folderId.value())
        .setAbort(Abort.newBuilder().setSegmentId(WireTypes.toProto(segmentId)))
        .build();
  }

  /** Implements {@code FolderLog.prepare}. */
  public CompletableFuture<PreparedSegment> prepareSegment(
      DotSet context, List<LogRecord> records, List<Upload> uploads, ServerSet defaultHolders) {
    if (currentPreparation != null) {
      throw new IllegalStateException("prepare was called while another call is in progress");
    }
    Preparation preparation;
    try {
      ServerSet placement =
          transfer.choosePlacement(findPreferredHolders(uploads).orElse(defaultHolders));
      ReplicaHead head = chooseHead(placement);
      Segment segment = new Segment(head.getNextDot(), context, List.copyOf(records));
      preparation = new Preparation(head, segment, uploads, placement, permissions.getKeys());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    currentPreparation = preparation;
    if (!isImport) {
      pool.getScheduler(Direction.UPLOAD).recordSave();
    }
    preparation.encodeSegment();
    return preparation.result;
  }

  /** Fails the running preparation, if any. Its segment is aborted once the servers answer. */
  public void cancelPreparation() {
    if (currentPreparation != null) {
      currentPreparation.discardSegment(new InterruptedIOException("the segment was cancelled"));
    }
  }

  public boolean isCurrentReplica(long replicaId) {
    return currentHead != null && currentHead.getNextDot().replicaId() == replicaId;
  }

  /** Abandons the replica if a feed shows that another process writes to it. */
  public void observeCommit(Commit commit) {
    if (currentHead != null && currentHead.isForkedBy(commit)) {
      LoggerFactory.getLogger(SegmentWriter.class)
          .warn(
              "another process wrote to the replica of {}; starting a new replica",
              currentHead.getNextDot());
      currentHead = null;
    }
  }

  private ReplicaHead chooseHead(ServerSet placement) throws IOException {
    if (currentHead == null
        || placement.numbers().stream()
            .map(pool::getServer)
            .noneMatch(currentHead::isContinuousWith)) {
      Replica replica = Replica.generateReplica(permissions.getDeviceName(), environment.random());
      currentHead = new ReplicaHead(replica, pool.getConnectionCount());
    }
    return currentHead;
  }

  /** Returns the holders with the most stored bytes, so that the fewest bytes are replicated. */
  private static Optional<ServerSet> findPreferredHolders(List<Upload> uploads) {
    Map<ServerSet, Long> storedBytes = new LinkedHashMap<>();
    for (Upload upload : uploads) {
      List<PackId> deferredIds =
          ((PackUpload) upload).deferredPacks().stream().map(Pack::getId).toList();
      long byteCount =
          upload.getContents().stream()
              .flatMap(content -> content.listRanges().stream())
              .filter(range -> !deferredIds.contains(range.packId()))
              .mapToLong(PackRange::length)
              .sum();
      if (byteCount > 0) {
        storedBytes.merge(upload.getHolders(), byteCount, Long::sum);
      }
    }
    return storedBytes.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }

  /** The steps from a segment's records to its signed commit. */
  private final class Preparation {
    private final ReplicaHead head;
    private final Segment segment;
    private final ServerSet placement;
    private final FolderKeys keys;
    private final ServerSet sources;
    private final CompletableFuture<Void> precondition;
    private final List<Pack> deferredPacks = new ArrayList<>();
    private final List<GridServer> preparedServers = new ArrayList<>();
    private final CompletableFuture<PreparedSegment> result = new CompletableFuture<>();
    private boolean isContinuous;

    Preparation(
        ReplicaHead head,
        Segment segment,
        List<Upload> uploads,
        ServerSet placement,
        FolderKeys keys) {
      this.head = head;
      this.segment = segment;
      this.placement = placement;
      this.keys = keys;
      this.sources =
          new ServerSet(
              uploads.stream().flatMap(upload -> upload.getHolders().numbers().stream()).toList());
      this.precondition =
          Futures.awaitAll(
              uploads.stream().map(upload -> ((PackUpload) upload).precondition()).toList());
      uploads.forEach(upload -> deferredPacks.addAll(((PackUpload) upload).deferredPacks()));
    }

    void encodeSegment() {
      List<BaseVector> bases = transfer.getBaseVectors().listCandidates();
      scheduler.observeFuture(
          scheduler.runComputation(
              Lane.INTERACTIVE,
              SegmentDraft.estimateBytes(segment),
              () ->
                  SegmentDraft.encodeSegment(
                      segment, bases, deferredPacks, keys, environment.random())),
          this::prepareOnServers,
          this::discardSegment);
    }

    private void prepareOnServers(SegmentDraft draft) {
      Function<Integer, CompletableFuture<List<Share>>> shares =
          transfer.encodeShares(Lane.INTERACTIVE, draft.inlinePacks(), placement);
      Request abort = createAbort(permissions.getFolderId(), draft.segmentId());
      QuorumWrite.Action action =
          new QuorumWrite.Action() {
            @Override
            public CompletableFuture<Void> writeToServer(Attempt attempt) {
              GridServer server = attempt.getServer();
              HolderSteps steps = transfer.createSteps(attempt, Lane.INTERACTIVE, sources);
              return shares
                  .apply(server.getNumber())
                  .thenCompose(inlineShares -> steps.prepareSegment(draft.header(), inlineShares))
                  .thenRun(() -> {
                    preparedServers.add(server);
                    isContinuous |= head.isContinuousWith(server);
                  });
            }

            @Override
            public void releaseServer(GridServer server, boolean hasQuorum) {
              server.sendCleanup(abort);
            }
          };
      scheduler.observeFuture(
          transfer.writeQuorum(Lane.INTERACTIVE, placement, action),
          holders ->
              scheduler.observeFuture(
                  precondition,
                  _ -> signCommit(draft, holders, abort),
                  error -> abortSegment(abort, error)),
          this::discardSegment);
    }

    private void signCommit(SegmentDraft draft, ServerSet holders, Request abort) {
      Commits.Draft commit =
          head.draftCommit(
              permissions.getFolderId(), segment.records().size(), draft, holders, isImport);
      if (!result.isDone() && isContinuous && head.equals(currentHead)) {
        // Signing takes less time than the round trip to a worker.
        SignedCommit signed = Commits.signCommit(identity, commit);
        head.appendCommit(signed, pool.getConnectionCount());
        completeSegment(signed, draft);
      } else {
        abortSegment(
            abort,
            new IOException(
                "the replica of "
                    + segment.firstDot()
                    + " ended while its segment was being prepared"));
      }
    }

    private void completeSegment(SignedCommit commit, SegmentDraft draft) {
      currentPreparation = null;
      transfer.getBaseVectors().addVector(draft.baseVector());
      result.complete(
          new PreparedSegment(
              new CommittedSegment(segment, commit.device(), commit.holders(), isImport),
              new PendingCommit(commit, draft.header()).toBytes()));
    }

    private void abortSegment(Request abort, IOException cause) {
      preparedServers.forEach(server -> server.sendCleanup(abort));
      discardSegment(cause);
    }

    private void discardSegment(IOException cause) {
      if (!result.isDone()) {
        currentPreparation = null;
        currentHead = null;
        result.completeExceptionally(cause);
      }
    }
  }
}
