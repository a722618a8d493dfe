package no.flette.server.retention;

import java.util.LinkedHashMap;
import java.util.Map;
import no.flette.grid.FolderId;
import no.flette.grid.trust.FolderInfo;
import no.flette.platform.Clock;
import no.flette.platform.Scheduler;
import no.flette.server.config.ServerConfig;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.repair.Peers;
import no.flette.server.repair.RateLimiter;
import no.flette.server.repair.SelfHealing;
import no.flette.server.store.Index;
import no.flette.server.store.ShareStore;
import no.flette.server.store.VolumeCompactor;

/** Connects the retention jobs of each folder, and compaction, to the events that drive them. */
public final class GarbageCollector {
  private final Scheduler scheduler;
  private final Clock clock;
  private final Peers peers;
  private final ShareStore store;
  private final CheckpointLog checkpointLog;
  private final SelfHealing healing;
  private final Job compaction;
  private final Map<FolderId, FolderJobs> folders = new LinkedHashMap<>();

  public GarbageCollector(
      Scheduler scheduler,
      Clock clock,
      Peers peers,
      ShareStore store,
      CheckpointLog checkpointLog,
      SelfHealing healing,
      ServerConfig config) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.peers = peers;
    this.store = store;
    this.checkpointLog = checkpointLog;
    this.healing = healing;
    VolumeCompactor compactor = store.createCompactor(scheduler);
    RateLimiter rateLimiter = new RateLimiter(scheduler, clock, config.backgroundBytesPerSecond());
    compaction = new Job(scheduler, store.getIndex(), new Compaction(compactor, rateLimiter));
    compactor.setGarbageListener(compaction::wake);
  }

  /** Must precede {@link SelfHealing#start}, whose first event wakes every job. */
  public void start() {
    store.getReferences().setListener(folderId -> getJobs(folderId).collection.wake());
    checkpointLog.addListener(folderId -> getJobs(folderId).wakeCheckpointJobs());
    healing.addPeerListener(this::wakeAllJobs);
  }

  /** Extends the grace period of the folder's orphans, because a device is still uploading. */
  public void recordUpload(FolderId folderId) {
    getJobs(folderId).rangeCollector.recordUpload();
  }

  private void wakeAllJobs() {
    compaction.wake();
    for (FolderInfo folder : peers.getMembership().listFolders()) {
      FolderJobs jobs = getJobs(folder.id());
      jobs.wakeCheckpointJobs();
      jobs.collection.wake();
      jobs.preparedCollection.wake();
    }
  }

  private FolderJobs getJobs(FolderId folderId) {
    return folders.computeIfAbsent(folderId, FolderJobs::new);
  }

  private final class FolderJobs {
    private final RangeCollector rangeCollector;
    private final Job collection;
    private final Job preparedCollection;
    private final Job selection;
    private final Job application;

    FolderJobs(FolderId folderId) {
      Index index = store.getIndex();
      rangeCollector = new RangeCollector(clock, folderId, peers, store, healing.getRecovery());
      collection = new Job(scheduler, index, rangeCollector);
      preparedCollection =
          new Job(scheduler, index, new PreparedCollector(clock, folderId, peers, store));
      selection =
          new Job(
              scheduler,
              index,
              new CheckpointSelector(folderId, peers, store.getCheckpoints(), checkpointLog));
      application =
          new Job(
              scheduler,
              index,
              new BaseApplier(
                  scheduler, folderId, peers, store, checkpointLog, this::handlePinChange));
    }

    void wakeCheckpointJobs() {
      selection.wake();
      application.wake();
    }

    private void handlePinChange() {
      healing.handlePinChange();
      collection.wake();
    }
  }
}
