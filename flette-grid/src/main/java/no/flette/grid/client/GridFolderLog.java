package no.flette.grid.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;
import no.flette.core.ServerSet;
import no.flette.grid.checkpoint.BaseCheckpoints;
import no.flette.grid.checkpoint.CheckpointCatalog;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.grid.checkpoint.CheckpointUpload;
import no.flette.grid.checkpoint.CheckpointWriter;
import no.flette.grid.checkpoint.StateVerifier;
import no.flette.grid.checkpoint.UnreadableVersions;
import no.flette.grid.content.Upload;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.log.CommitStore;
import no.flette.grid.log.FolderLog;
import no.flette.grid.log.SegmentLostException;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.Notification;
import no.flette.grid.reader.Barriers;
import no.flette.grid.reader.CheckpointFollower;
import no.flette.grid.reader.CommitConfirmation;
import no.flette.grid.reader.FeedSet;
import no.flette.grid.reader.GapRepair;
import no.flette.grid.reader.LossFinder;
import no.flette.grid.reader.LostCommitRepair;
import no.flette.grid.reader.SegmentInbox;
import no.flette.grid.reader.SegmentScan;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Identity;
import no.flette.grid.writer.AbandonedSegments;
import no.flette.grid.writer.CommitPublisher;
import no.flette.grid.writer.CommitResender;
import no.flette.grid.writer.SegmentWriter;
import no.flette.platform.Environment;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Connects the parts of one folder's writer and reader. */
final class GridFolderLog implements FolderLog, ServerPool.Listener {
  private record Reader(
      FolderLog.Listener listener,
      SegmentInbox inbox,
      FeedSet feeds,
      Barriers barriers,
      GapRepair gapRepair,
      CheckpointFollower follower) {}

  private final ServerPool pool;
  private final FolderPermissions permissions;
  private final ShareTransfer transfer;
  private final Map<Lane, SegmentWriter> writers = new EnumMap<>(Lane.class);
  private final CommitPublisher publisher;
  private final Identity identity;
  private final CheckpointCatalog catalog;
  private final BaseCheckpoints baseCheckpoints;
  private final CommitConfirmation confirmation;
  private @Nullable Reader reader;
  private @Nullable CheckpointWriter checkpointWriter;
  private @Nullable LostCommitRepair lostCommitRepair;

  GridFolderLog(
      ServerPool pool, Identity identity, FolderPermissions permissions, ShareTransfer transfer) {
    this.pool = pool;
    this.permissions = permissions;
    this.transfer = transfer;
    for (Lane lane : Lane.values()) {
      writers.put(lane, new SegmentWriter(pool, identity, permissions, transfer, lane));
    }
    this.identity = identity;
    this.catalog =
        new CheckpointCatalog(
            pool.getEnvironment(), permissions, this::checkReplication, this::reportNewCheckpoint);
    this.baseCheckpoints = new BaseCheckpoints(pool, permissions, catalog);
    this.publisher = new CommitPublisher(pool, transfer, this::saveOwnCommit);
    CommitResender resender =
        new CommitResender(pool.getEnvironment().scheduler(), permissions, publisher);
    this.confirmation =
        new CommitConfirmation(pool, permissions.getFolderId(), catalog, resender::resendCommits);
  }

  @Override
  public void subscribeToFeeds(FolderLog.Listener listener) {
    if (reader != null) {
      throw new IllegalStateException(
          "folder " + permissions.getFolderId() + " already has a subscriber");
    }
    transfer.getBaseVectors().attachStorage(listener.loadBaseVector(), listener::saveBaseVector);
    Consumer<DotSet> onGap = dots -> getReader().gapRepair().addMissingDots(dots);
    SegmentInbox inbox =
        new SegmentInbox(
            pool.getEnvironment(),
            permissions,
            transfer,
            listener,
            commit -> writers.values().forEach(writer -> writer.observeCommit(commit)),
            this::notifyCheckpointWriter,
            onGap);
    CheckpointFollower follower =
        new CheckpointFollower(
            pool.getEnvironment().scheduler(),
            permissions.getFolderId(),
            transfer,
            catalog,
            baseCheckpoints,
            listener,
            inbox,
            onGap,
            () -> getReader().feeds());
    FeedSet feeds =
        new FeedSet(
            pool,
            permissions,
            inbox,
            catalog,
            follower,
            () -> {
              getReader().barriers().advanceAll();
              getReader().gapRepair().expediteRetry();
            });
    GapRepair gapRepair = new GapRepair(pool.getEnvironment().scheduler(), feeds, inbox);
    reader =
        new Reader(
            listener, inbox, feeds, new Barriers(pool, feeds, inbox, catalog), gapRepair, follower);
    follower.resumeMerge();
    feeds.reconcileFeeds();
  }

  @Override
  public void startMaintenance(CheckpointSource source) {
    Environment environment = pool.getEnvironment();
    Supplier<DotSet> knowledge = getReader().listener()::getKnowledge;
    StateVerifier verifier = createVerifier();
    CompletableFuture<Void> upgradeCheck =
        new UpgradeCheck(
                environment.scheduler(),
                getReader().listener().getCommitStore(),
                () ->
                    awaitBarrier()
                        .thenCompose(_ -> verifier.verifyIndex(source))
                        .thenAccept(_ -> {}))
            .startCheck(knowledge.get());
    checkpointWriter =
        new CheckpointWriter(
            environment,
            permissions,
            catalog,
            knowledge,
            // The source has one view at a time.
            () -> upgradeCheck.thenCompose(_ -> awaitBarrier()),
            () -> checkIndex(verifier, source),
            () ->
                new CheckpointUpload(pool, identity, permissions, transfer, verifier, source)
                    .startUpload());
    checkpointWriter.notifyChange();
    reportLostDots(DotSet.EMPTY);
    Supplier<CompletableFuture<Void>> commitBarrier =
        () -> source.awaitCommits().thenCompose(_ -> awaitBarrier());
    lostCommitRepair =
        new LostCommitRepair(
            pool,
            permissions.getFolderId(),
            catalog,
            getReader().inbox(),
            getReader().barriers(),
            getReader().listener().getCommitStore(),
            commitBarrier,
            this::reportLostDots);
    lostCommitRepair.requestCheck();
    new AbandonedSegments(
            pool,
            permissions,
            commitBarrier,
            dot ->
                knowledge.get().containsDot(dot)
                    || writers.values().stream()
                        .anyMatch(writer -> writer.isCurrentReplica(dot.replicaId())))
        .startAborts();
  }

  @Override
  public boolean hasCheckpoint() {
    return !catalog.listNewest().isEmpty();
  }

  @Override
  public CompletableFuture<DotSet> readDotsOlderThan(Duration age) {
    return baseCheckpoints.readDotsOlderThan(age);
  }

  @Override
  public CompletableFuture<DotSet> readOverlappingSegments(
      DotSet dots, Consumer<CommittedSegment> consumer) {
    return SegmentScan.createOverlapSource(pool, permissions, transfer)
        .readSegments(dots, consumer);
  }

  @Override
  public CompletableFuture<List<CheckpointReader>> listBaseCheckpoints() {
    Scheduler scheduler = pool.getEnvironment().scheduler();
    return baseCheckpoints
        .listBases()
        .thenApply(bases ->
            bases.stream().map(base -> new CheckpointReader(scheduler, transfer, base)).toList());
  }

  @Override
  public List<Integer> listUnansweredServers() {
    return reader == null ? List.of() : reader.barriers().listUnansweredServers();
  }

  @Override
  public List<Integer> listOmittedServers() {
    return reader == null ? List.of() : reader.barriers().listOmittedServers();
  }

  @Override
  public Optional<String> findKeyProblem() {
    return permissions.findKeyProblem();
  }

  @Override
  public boolean hasLostCommits() {
    return checkpointWriter != null && checkpointWriter.hasLostDots();
  }

  @Override
  public Optional<String> findWriteProblem() {
    return transfer.findWriteProblem();
  }

  @Override
  public CompletableFuture<PreparedSegment> prepareSegment(
      Lane lane,
      DotSet context,
      List<LogRecord> records,
      List<Upload> uploads,
      ServerSet preferredHolders) {
    SegmentWriter writer = Objects.requireNonNull(writers.get(lane));
    return pool.getGridClock()
        .getOffsetMillis()
        .thenApply(offset -> records.stream().map(record -> record.shiftTime(offset)).toList())
        .thenCompose(shifted -> writer.prepareSegment(context, shifted, uploads, preferredHolders));
  }

  @Override
  public void cancelPreparation(Lane lane) {
    Objects.requireNonNull(writers.get(lane)).cancelPreparation();
  }

  @Override
  public CompletableFuture<Void> publishCommit(ByteString commit) {
    notifyCheckpointWriter();
    return publisher
        .publishCommit(commit)
        .whenComplete((_, error) ->
            Errors.findCause(error, SegmentLostException.class)
                .ifPresent(lost -> reportLostSegment(lost.getDots())));
  }

  @Override
  public CompletableFuture<Void> awaitConfirmation(DotSet dots) {
    return confirmation.awaitConfirmation(dots);
  }

  @Override
  public boolean isConfirmationDelayed() {
    return confirmation.isDelayed();
  }

  @Override
  public CompletableFuture<Void> awaitBarrier() {
    return getReader().barriers().startBarrier(false);
  }

  @Override
  public long getUnmergedRecordCount() {
    return reader == null ? 0 : reader.inbox().countUnmergedRecords();
  }

  @Override
  public CompletableFuture<Void> awaitPartialBarrier() {
    return getReader().barriers().startBarrier(true);
  }

  @Override
  public void onChange() {
    publisher.expediteRetry();
    Reader current = reader;
    if (current != null) {
      current.feeds().reconcileFeeds();
      current.barriers().advanceAll();
      current.gapRepair().expediteRetry();
      current.follower().expediteRetry();
      notifyCheckpointWriter();
      current.listener().onConnectivityChange();
    }
    if (lostCommitRepair != null) {
      lostCommitRepair.requestCheck();
    }
  }

  @Override
  public void onNotification(GridServer server, Notification notification) {
    if (reader != null) {
      reader.feeds().acceptNotification(server, notification);
    }
  }

  /** Fails if the index is wrong, or has a live version that no other device could download. */
  private CompletableFuture<Void> checkIndex(StateVerifier verifier, CheckpointSource source) {
    UnreadableVersions unreadable = new UnreadableVersions(pool, permissions.getFolderId());
    return verifier
        .verifyIndex(source)
        .thenCompose(lostVersions ->
            lostVersions.isEmpty()
                ? CompletableFuture.completedFuture(DotSet.EMPTY)
                : unreadable
                    // Written-off servers may return with a version and its successor.
                    .findDots(listOmittedServers().isEmpty() ? lostVersions : List.of())
                    .thenCompose(source::republishVersions)
                    .thenCompose(_ -> verifier.verifyIndex(source))
                    .thenCompose(unreadable::findDots))
        .thenCompose(dots -> {
          if (dots.isEmpty()) {
            return CompletableFuture.completedFuture(null);
          }
          // An immediate retry would only repeat the verification.
          Objects.requireNonNull(checkpointWriter).notifyLostDots(DotSet.EMPTY);
          return CompletableFuture.failedFuture(
              new IOException("no reachable server has the content of " + dots));
        });
  }

  private StateVerifier createVerifier() {
    return new StateVerifier(
        pool.getEnvironment().scheduler(),
        transfer,
        baseCheckpoints,
        SegmentScan.createSource(pool, permissions, transfer),
        new LossFinder(
            pool,
            permissions,
            transfer,
            baseCheckpoints,
            getReader().barriers(),
            getReader().listener().getCommitStore()));
  }

  /** The membership cannot decide, because this device may have missed a revocation too. */
  private CompletableFuture<Void> checkReplication(ParsedCheckpoint checkpoint) {
    return getReader().listener().getKnowledge().containsAll(checkpoint.vector())
        ? CompletableFuture.completedFuture(null)
        : baseCheckpoints.checkReplication(checkpoint.checkpoint());
  }

  private void saveOwnCommit(SignedCommit commit) {
    if (reader != null) {
      reader.listener().getCommitStore().saveCommit(commit.firstDot(), commit.encodeSummary());
    }
  }

  /** Servers may announce its commit, and readers wait for that until a checkpoint covers it. */
  private void reportLostSegment(DotSet dots) {
    if (reader != null) {
      CommitStore store = reader.listener().getCommitStore();
      store.setLostSegmentDots(store.getLostSegmentDots().computeUnion(dots));
      reportLostDots(DotSet.EMPTY);
    }
  }

  private void reportLostDots(DotSet lostCommitDots) {
    CommitStore store = getReader().listener().getCommitStore();
    DotSet lostSegmentDots =
        store.getLostSegmentDots().computeDifference(store.getCheckpointDots());
    store.setLostSegmentDots(lostSegmentDots);
    if (checkpointWriter != null) {
      checkpointWriter.notifyLostDots(
          lostCommitDots.computeUnion(
              lostSegmentDots.intersect(getReader().listener().getKnowledge())));
    }
  }

  private void notifyCheckpointWriter() {
    if (checkpointWriter != null) {
      checkpointWriter.notifyChange();
    }
  }

  private void reportNewCheckpoint() {
    getReader().listener().getCommitStore().deleteCommits(catalog.getCoveredDots());
    if (checkpointWriter != null) {
      checkpointWriter.notifyCheckpoint();
    }
  }

  private Reader getReader() {
    return Objects.requireNonNull(reader, "subscribe has not been called");
  }
}
