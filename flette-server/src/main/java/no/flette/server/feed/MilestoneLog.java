package no.flette.server.feed;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.grid.FolderId;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.MilestoneList;
import no.flette.grid.proto.MilestoneStatus;
import no.flette.platform.Clock;
import no.flette.server.proto.CheckpointRecord;
import no.flette.server.store.MilestoneIndex;
import no.flette.server.store.Receipts;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;

/** Stores milestones and describes them. No feed announces one. */
public final class MilestoneLog {
  private final Clock clock;
  private final ShareStore store;
  private final MilestoneIndex milestones;
  private final Receipts receipts;
  private final List<Consumer<FolderId>> listeners = new ArrayList<>();

  MilestoneLog(Clock clock, ShareStore store, Receipts receipts) {
    this.clock = clock;
    this.store = store;
    this.milestones = store.getCheckpoints().getMilestones();
    this.receipts = receipts;
  }

  /** Runs {@code listener} after a milestone was added. */
  public void addListener(Consumer<FolderId> listener) {
    listeners.add(listener);
  }

  /**
   * Completes when the verified {@code milestone} is durable.
   *
   * @param arrivalMillis its keep duration starts no earlier on this server
   */
  public CompletableFuture<Void> admitMilestone(
      SignedCheckpoint milestone, ByteString header, long arrivalMillis) {
    if (store.getCheckpoints().findCheckpoint(milestone.folder(), milestone.id()) != null) {
      return CompletableFuture.completedFuture(null);
    }
    CheckpointRecord record =
        CheckpointRecord.newBuilder()
            .setCheckpoint(milestone.signed())
            .setHeader(header)
            .setArrivalMillis(arrivalMillis)
            .build();
    return store
        .putCheckpoint(milestone.folder(), record)
        .thenRun(() -> listeners.forEach(listener -> listener.accept(milestone.folder())));
  }

  public MilestoneList.Builder describeFolder(FolderId folderId) {
    return describeMilestones(milestones.listMilestones(folderId).stream())
        .setWallMillis(clock.getWallMillis())
        .addAllReleasedIds(
            receipts.listReleasedMilestones(folderId).stream().map(WireTypes::toProto).toList());
  }

  public MilestoneList.Builder describeAllFolders() {
    return describeMilestones(milestones.streamMilestones());
  }

  /** Returns the time until {@code stored} expires on this server's clock; negative afterwards. */
  public long getRemainingMillis(StoredCheckpoint stored) {
    SignedCheckpoint milestone = stored.parsed().checkpoint();
    return Math.max(milestone.getExpiryMillis(), stored.arrivalMillis() + milestone.keepMillis())
        - clock.getWallMillis();
  }

  private MilestoneList.Builder describeMilestones(Stream<StoredCheckpoint> described) {
    return MilestoneList.newBuilder().addAllEntries(described.map(this::getStatus).toList());
  }

  private MilestoneStatus getStatus(StoredCheckpoint stored) {
    return MilestoneStatus.newBuilder()
        .setMilestone(stored.parsed().checkpoint().signed())
        .setIsExpired(getRemainingMillis(stored) <= 0)
        .setIsPinned(store.getGroups().findProgress(stored) != null)
        .build();
  }
}
