package no.flette.server.retention;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import no.flette.grid.FolderId;
import no.flette.grid.trust.FolderInfo;
import no.flette.platform.Clock;
import no.flette.platform.Scheduler;
import no.flette.server.config.ServerConfig;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.feed.CommitLog;
import no.flette.server.repair.CheckpointPolls;
import no.flette.server.repair.MilestoneCensus;
import no.flette.server.repair.Peers;
import no.flette.server.repair.RateLimiter;
import no.flette.server.repair.RepairServices;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.Index;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;
import no.flette.server.store.VolumeCompactor;

/** Connects the retention jobs of each folder, and compaction, to the events that drive them. */
public final class GarbageCollector {
  private final Scheduler scheduler;
  private final Clock clock;
  private final Peers peers;
  private final ShareStore store;
  private final CommitLog commitLog;
  private final CheckpointLog checkpointLog;
  private final RepairServices repairServices;
  private final BackgroundJob compaction;
  private final Map<FolderId, FolderJobs> folders = new LinkedHashMap<>();

  public GarbageCollector(
      Scheduler scheduler,
      Clock clock,
      Peers peers,
      ShareStore store,
      CommitLog commitLog,
      CheckpointLog checkpointLog,
      RepairServices repairServices,
      ServerConfig config) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.peers = peers;
    this.store = store;
    this.commitLog = commitLog;
    this.checkpointLog = checkpointLog;
    this.repairServices = repairServices;
    VolumeCompactor compactor = store.getCompactor();
    RateLimiter rateLimiter = new RateLimiter(scheduler, clock, config.backgroundBytesPerSecond());
    compaction =
        new BackgroundJob(scheduler, store.getIndex(), new Compaction(compactor, rateLimiter));
    compactor.setGarbageListener(compaction::requestRun);
  }

  /** Must precede {@link RepairServices#startServices}, whose first event wakes every job. */
  public void startCollection() {
    store.getReferences().setListener(folderId -> getJobs(folderId).wakeCollection());
    // A write that was in progress during a purge can complete after it.
    commitLog.addListener(commit -> getJobs(commit.folder()).wakePurge());
    checkpointLog.addListener(folderId -> getJobs(folderId).wakeCheckpointJobs());
    checkpointLog
        .getMilestoneLog()
        .addListener(folderId -> {
          getJobs(folderId).milestonePinning.requestImmediateRun();
          getJobs(folderId).milestoneExpiry.requestRun();
        });
    store
        .getAssignments()
        .addListener(() -> folders.values().forEach(FolderJobs::wakeMilestoneJobs));
    repairServices.addPeerListener(this::wakeAllJobs);
    store
        .getAssignments()
        .addListener(() ->
            store
                .getCheckpoints()
                .listFolders()
                .forEach(folderId -> getJobs(folderId).application.requestRun()));
  }

  /** Extends the grace period of the folder's orphans, because a device is still uploading. */
  public void recordUpload(FolderId folderId) {
    getJobs(folderId).rangeCollector.recordUpload();
  }

  private void wakeAllJobs() {
    checkpointLog.getReceipts().recordFacts();
    compaction.requestRun();
    for (FolderInfo folder : peers.getMembership().listFolders()) {
      FolderJobs jobs = getJobs(folder.id());
      jobs.wakeCheckpointJobs();
      jobs.collection.requestRun();
      jobs.preparedCollection.requestRun();
      jobs.wakeMilestoneJobs();
    }
  }

  private FolderJobs getJobs(FolderId folderId) {
    return folders.computeIfAbsent(folderId, FolderJobs::new);
  }

  private final class FolderJobs {
    private final FolderId folderId;
    private final RangeCollector rangeCollector;
    private final BackgroundJob collection;
    private final BackgroundJob preparedCollection;
    private final BackgroundJob writerCheck;
    private final BackgroundJob selection;
    private final BackgroundJob application;
    private final BackgroundJob purge;
    private final BackgroundJob milestonePinning;
    private final BackgroundJob milestoneExpiry;

    FolderJobs(FolderId folderId) {
      this.folderId = folderId;
      Index index = store.getIndex();
      rangeCollector =
          new RangeCollector(
              clock, folderId, checkpointLog.getReceipts(), store, repairServices.getRecovery());
      collection = new BackgroundJob(scheduler, index, rangeCollector);
      preparedCollection =
          createRetentionJob(
              new PreparedCollector(clock, folderId, peers, store, checkpointLog.getReceipts()));
      CheckpointPolls polls = new CheckpointPolls(scheduler, peers, checkpointLog);
      CheckpointIndex checkpoints = store.getCheckpoints();
      writerCheck = createRetentionJob(new FormerWriterCheck(folderId, checkpoints, polls));
      selection = createRetentionJob(new CheckpointSelector(folderId, checkpoints, polls));
      application =
          createRetentionJob(new BaseApplier(folderId, store, polls, this::handlePinChange));
      purge =
          new BackgroundJob(
              scheduler,
              index,
              new FolderPurge(folderId, store, rangeCollector, this::handlePinChange));
      MilestonePinner pinner = new MilestonePinner(folderId, peers, store, this::handlePinChange);
      milestonePinning = new BackgroundJob(scheduler, index, pinner);
      Consumer<StoredCheckpoint> dropMilestone =
          milestone -> {
            pinner.markEnded(milestone);
            milestonePinning.requestImmediateRun();
          };
      MilestoneCensus census = new MilestoneCensus(peers, checkpointLog.getMilestoneLog());
      milestoneExpiry =
          new BackgroundJob(
              scheduler,
              index,
              new MilestoneExpiry(
                  clock, folderId, checkpoints.getMilestones(), census, dropMilestone));
    }

    void wakeMilestoneJobs() {
      if (!store.getCheckpoints().getMilestones().listMilestones(folderId).isEmpty()) {
        milestonePinning.requestRun();
        milestoneExpiry.requestRun();
      }
    }

    void wakeCheckpointJobs() {
      writerCheck.requestRun();
      selection.requestRun();
      application.requestRun();
      wakePurge();
    }

    void wakeCollection() {
      collection.requestRun();
      wakePurge();
    }

    void wakePurge() {
      if (isPurged()) {
        purge.requestRun();
      }
    }

    private BackgroundJob createRetentionJob(BackgroundJob.Step step) {
      return new BackgroundJob(
          scheduler,
          store.getIndex(),
          () -> isPurged() ? BackgroundJob.continueAfter(BackgroundJob.IDLE) : step.runStep());
    }

    private boolean isPurged() {
      return peers.getMembership().isPurged(folderId);
    }

    private void handlePinChange() {
      repairServices.handlePinChange();
      collection.requestRun();
    }
  }
}
