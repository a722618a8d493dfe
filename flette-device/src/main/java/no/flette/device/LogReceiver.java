package no.flette.device;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.Segment;
import no.flette.device.checkpoint.CheckpointMerger;
import no.flette.device.engine.FolderEngine;
import no.flette.device.index.FolderIndex;
import no.flette.device.rebuild.LogReplay;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.recovery.ForgottenSaves;
import no.flette.device.recovery.ForgottenSegments;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.format.LatestDot;
import no.flette.grid.log.CommitStore;
import no.flette.grid.log.FolderLog;
import no.flette.platform.Lane;

/** Merges the log's segments and checkpoints into the index, and requests their installs. */
final class LogReceiver implements FolderLog.Listener {
  private final FolderContext context;
  private final FolderEngine engine;
  private final LogReplay replay;
  private final HiddenSaves hiddenSaves;
  private final FolderIndex index;
  private final PostponedInstalls postponed;
  private final CheckpointMerger merger;
  private final ForgottenCommits forgottenCommits;

  LogReceiver(FolderContext context, FolderEngine engine, Rebuild rebuild) {
    this.context = context;
    this.engine = engine;
    this.replay = rebuild.replay();
    this.hiddenSaves = new HiddenSaves(context, engine, rebuild);
    this.index = context.index();
    this.forgottenCommits = new ForgottenCommits(context);
    this.postponed = new PostponedInstalls(context, engine);
    this.merger = new CheckpointMerger(context, this::reportTruncation, this::installCheckpoint);
  }

  @Override
  public DotSet getKnowledge() {
    return index.getKnowledge();
  }

  @Override
  public void onSegment(CommittedSegment committed, boolean isLive) {
    Segment segment = committed.segment();
    if (merger.isApplying(segment.getDots())) {
      return;
    }

    engine.getRestoreDetector().observeSegment(committed);
    boolean isForgotten = ForgottenSaves.isForgotten(context, committed);
    forgottenCommits.observeSegment(committed);

    context.filterLoader().observeSegment(segment, isLive);
    replay.addSegment(segment, isLive);
    mergeSegment(committed, isLive);
    if (isForgotten) {
      index
          .getMetadata()
          .setForgottenDots(index.getMetadata().getForgottenDots().computeUnion(segment.getDots()));
      engine.getForgottenOperations().removePublished(committed);
    }
  }

  private void mergeSegment(CommittedSegment committed, boolean isLive) {
    Segment segment = committed.segment();
    engine.getQueue().getLegacyEdits().observeSegment(segment);
    engine.getQueue().getLegacyKeeps().observeSegment(segment);
    if (!committed.author().equals(context.deviceName())) {
      engine.getLoadedDocuments().getDeletedVersions().observeSegment(segment);
    }
    boolean isSave = !committed.isImport();
    boolean isUrgent = isSave && (isLive || engine.hasSpareInteractiveCapacity());
    // A sweep follows the checkpoint, which the installs of an import would delay.
    if (!isSave && (index.isMergingCheckpoint() || (!isLive && postponed.tryPostpone(segment)))) {
      index.mergeSegment(committed, _ -> {});
      context.filterLoader().refreshRules();
      return;
    }
    index.mergeSegment(
        committed, path -> engine.requestInstall(path, isUrgent ? Lane.INTERACTIVE : Lane.BULK));
    context.filterLoader().refreshRules();
    engine.linkRenames(segment);
    if (isSave) {
      hiddenSaves.addSegment(segment);
    }
    segment
        .records()
        .forEach(record -> SaveTrace.MERGED.recordStage(context, record.getWrittenPath()));
  }

  @Override
  public CompletableFuture<Void> mergeCheckpoint(CheckpointReader checkpoint) {
    Map<String, LatestDot> latestDots = checkpoint.getParsedCheckpoint().latestDotsByDevice();
    observeLatestDots(latestDots);
    index.getKnowledgeTable().addLatestDots(latestDots);
    if (ForgottenSaves.findForgottenDot(context, latestDots) == null) {
      return merger.mergeCheckpoint(checkpoint);
    }
    return ForgottenSegments.searchLog(context, checkpoint.getVector())
        .thenAccept(this::observeSkippedSegments)
        .thenCompose(_ -> merger.mergeCheckpoint(checkpoint));
  }

  private void observeLatestDots(Map<String, LatestDot> latestDotsByDevice) {
    engine.getRestoreDetector().observeCheckpoint(latestDotsByDevice);
    engine.getForgottenOperations().addCheckpoint(latestDotsByDevice);
  }

  private void observeSkippedSegments(ForgottenSegments skipped) {
    engine.getRestoreDetector().observeSkippedSegments(skipped);
    engine.getForgottenOperations().addSkippedSegments(skipped);
  }

  @Override
  public Optional<CompletableFuture<DotSet>> resumeCheckpointMerge() {
    DotSet vector = index.getStagedCheckpoint().getVector();
    Map<String, LatestDot> latestDots =
        vector == null ? Map.of() : index.getKnowledgeTable().getLatestDots(vector);
    if (ForgottenSaves.findForgottenDot(context, latestDots) != null) {
      // The previous run has not compared its queue with that checkpoint.
      observeLatestDots(latestDots);
      observeSkippedSegments(new ForgottenSegments(List.of(), false));
    }
    return merger.resumeMerge();
  }

  @Override
  public ByteString loadBaseVector() {
    return index.getKnowledgeTable().getBaseVector();
  }

  @Override
  public void saveBaseVector(ByteString bytes) {
    index.getKnowledgeTable().setBaseVector(bytes);
  }

  @Override
  public CommitStore getCommitStore() {
    return index.getCommitStore();
  }

  @Override
  public void onConnectivityChange() {
    engine.retryChanges();
    engine.retryInstalls();
  }

  /** Resumes the projection of moved directories, and requests the installs that it causes. */
  void startProjection() {
    forgottenCommits.scheduleConfirmation();
    index.setProjectionObserver(path -> {
      // A sweep follows a checkpoint.
      if (!index.isMergingCheckpoint()) {
        engine.requestInstall(path, Lane.BULK);
      }
    });
  }

  CheckpointMerger getMerger() {
    return merger;
  }

  private void reportTruncation(DotSet baseDots, boolean hasMissedChanges) {
    engine.reportTruncation(baseDots, hasMissedChanges);
    if (hasMissedChanges) {
      engine.getQueue().getLegacyKeeps().observeTruncation();
    }
  }

  private void installCheckpoint(List<String> savedPaths) {
    index.getMetadata().setForgottenDots(DotSet.EMPTY);
    engine.getQueue().getLegacyKeeps().requestPass();
    context.filterLoader().observeCheckpoint();
    for (String path : savedPaths) {
      Lane lane = engine.hasSpareInteractiveCapacity() ? Lane.INTERACTIVE : Lane.BULK;
      engine.requestInstall(path, lane);
    }
    postponed.sweepAfterMerges();
  }
}
