package no.flette.server.feed;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.platform.Clock;
import no.flette.server.proto.CheckpointRecord;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.Receipts;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;

/** Stores checkpoints, describes them, and announces each new one once it is durable. */
public final class CheckpointLog {
  private final Clock clock;
  private final ShareStore store;
  private final CheckpointIndex checkpoints;
  private final CommitLog commitLog;
  private final Receipts receipts;
  private final MilestoneLog milestoneLog;
  private final List<Consumer<FolderId>> listeners = new ArrayList<>();

  private final Map<FolderId, Hash> promotedIds = new LinkedHashMap<>();

  public CheckpointLog(Clock clock, ShareStore store, CommitLog commitLog, Receipts receipts) {
    this.receipts = receipts;
    this.clock = clock;
    this.store = store;
    this.checkpoints = store.getCheckpoints();
    this.commitLog = commitLog;
    this.milestoneLog = new MilestoneLog(clock, store, receipts);
  }

  /** Runs {@code listener} after a checkpoint was added or became a base. */
  public void addListener(Consumer<FolderId> listener) {
    listeners.add(listener);
  }

  /** Completes when the verified {@code checkpoint} is durable and announced. */
  public CompletableFuture<Void> admitCheckpoint(
      SignedCheckpoint checkpoint, ByteString header, boolean isBase) {
    StoredCheckpoint stored = checkpoints.findCheckpoint(checkpoint.folder(), checkpoint.id());
    if (stored != null) {
      return isBase ? adoptBase(stored) : CompletableFuture.completedFuture(null);
    }
    CheckpointRecord record =
        CheckpointRecord.newBuilder()
            .setCheckpoint(checkpoint.signed())
            .setHeader(header)
            .setArrivalMillis(clock.getWallMillis())
            .setIsBase(isBase)
            .build();
    return store
        .putCheckpoint(checkpoint.folder(), record)
        .thenRun(() -> {
          CheckpointOverflow.listSurplus(
                  checkpoints.listCheckpoints(checkpoint.folder()), this::hasPages)
              .forEach(checkpoints::dropCheckpoint);
          announceCheckpoint(checkpoint);
          listeners.forEach(listener -> listener.accept(checkpoint.folder()));
        });
  }

  /** Makes {@code stored} a base. From then on the commits that it covers are not accepted. */
  public CompletableFuture<Void> adoptBase(StoredCheckpoint stored) {
    if (stored.isBase()) {
      return CompletableFuture.completedFuture(null);
    }
    if (checkpoints.listCurrentBases(stored.getFolderId()).stream()
        .allMatch(base -> wasPromoted(base) || store.getGroups().findProgress(base) != null)) {
      promotedIds.put(stored.getFolderId(), stored.getId());
    }
    return store
        .putCheckpoint(
            stored.getFolderId(), checkpoints.getRecord(stored).toBuilder().setIsBase(true).build())
        .thenRun(() -> {
          if (!stored.isTrusted()) {
            announceCheckpoint(stored.parsed().checkpoint());
          }
          listeners.forEach(listener -> listener.accept(stored.getFolderId()));
        });
  }

  /**
   * Returns whether this run made {@code base} a base while the log and the older base were whole.
   */
  public boolean wasPromoted(StoredCheckpoint base) {
    return base.getId().equals(promotedIds.get(base.getFolderId()));
  }

  /** Describes the checkpoints of a folder, oldest first. */
  public List<CheckpointStatus> listStatuses(FolderId folderId) {
    return checkpoints.listCheckpoints(folderId).stream().map(this::getStatus).toList();
  }

  /** Sends the checkpoints with which a feed starts. */
  public void announceCheckpoints(FolderId folderId, Subscription subscription) {
    for (StoredCheckpoint stored : checkpoints.listCheckpoints(folderId)) {
      if (!checkpoints.isSuperseded(stored)) {
        subscription.sendCheckpoint(getStatus(stored));
      }
    }
  }

  public MilestoneLog getMilestoneLog() {
    return milestoneLog;
  }

  public Receipts getReceipts() {
    return receipts;
  }

  public long getAgeMillis(StoredCheckpoint stored) {
    return Math.max(0, clock.getWallMillis() - stored.arrivalMillis());
  }

  public boolean hasPages(StoredCheckpoint stored) {
    return store
        .getExtents()
        .findMissingRanges(stored.getFolderId(), stored.parsed().listPageRanges())
        .isEmpty();
  }

  private void announceCheckpoint(SignedCheckpoint checkpoint) {
    StoredCheckpoint stored = checkpoints.findCheckpoint(checkpoint.folder(), checkpoint.id());
    if (stored != null && !checkpoints.isSuperseded(stored)) {
      CheckpointStatus status = getStatus(stored);
      commitLog
          .listSubscriptions(checkpoint.folder())
          .forEach(subscription -> subscription.sendCheckpoint(status));
    }
  }

  private CheckpointStatus getStatus(StoredCheckpoint stored) {
    return CheckpointStatus.newBuilder()
        .setCheckpoint(stored.parsed().checkpoint().signed())
        .setAgeMillis(getAgeMillis(stored))
        .setIsBase(stored.isBase())
        .setIsSuperseded(checkpoints.isSuperseded(stored))
        .setHasPages(hasPages(stored))
        .setRetentionMillis(receipts.getRetention(stored.getFolderId()).toMillis())
        .build();
  }
}
