package no.flette.server.repair;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.ServerSet;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.placement.Placement;
import no.flette.grid.placement.UnreadRemovals;
import no.flette.grid.proto.Assignments;
import no.flette.grid.proto.DiskState;
import no.flette.grid.proto.SegmentKey;
import no.flette.platform.Clock;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;
import no.flette.server.config.ServerConfig;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.feed.CommitLog;
import no.flette.server.store.AssignmentLog;
import no.flette.server.store.Availability;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.Pin;
import no.flette.server.store.RepairQueue;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;
import no.flette.server.store.Table;

/**
 * Connects recovery, anti-entropy, repair, trimming and scrubbing to the events that drive them.
 */
public final class RepairServices {
  static final RetryTimer.Delays RETRY_DELAYS =
      new RetryTimer.Delays(Duration.ofSeconds(2), Duration.ofMinutes(2));

  private static final int MAX_REPORTED_REPAIR_COUNT = 1000;

  private final Scheduler scheduler;
  private final Peers peers;
  private final ShareStore store;
  private final CheckpointLog checkpointLog;
  private final Recovery recovery;
  private final LogNotifier notifier;
  private final WriteOffs writeOffs;
  private final CommitImporter importer;
  private final CheckpointImporter checkpointImporter;
  private final MilestoneImporter milestoneImporter;
  private final HolderSetImporter setImporter;
  private final TransferPacer pacer;
  private final Rebuilder rebuilder;
  private final SegmentRepairer segmentRepairer;
  private final DamageRepairer damageRepairer;
  private final TableSweep damageSweep;
  private final Trimmer trimmer;
  private final TableSweep trimSweep;
  private final Scrubber scrubber;
  private final FailureMonitor failureMonitor;
  private final List<Runnable> peerListeners = new ArrayList<>();
  private final List<Runnable> peerLogListeners = new ArrayList<>();
  private final Map<Integer, LogFollower> followers = new TreeMap<>();

  public RepairServices(
      Scheduler scheduler,
      Clock clock,
      Peers peers,
      ShareStore store,
      CommitLog commitLog,
      CheckpointLog checkpointLog,
      ServerConfig config) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.store = store;
    this.checkpointLog = checkpointLog;
    writeOffs = new WriteOffs(peers, store);
    recovery = new Recovery(scheduler, peers, store, writeOffs);
    notifier = new LogNotifier(scheduler);
    importer = new CommitImporter(scheduler, peers, store, commitLog);
    checkpointImporter =
        new CheckpointImporter(
            new CheckpointPolls(scheduler, peers, checkpointLog), store.getCheckpoints(), recovery);
    milestoneImporter = new MilestoneImporter(clock, peers, store, checkpointLog.getMilestoneLog());
    setImporter = new HolderSetImporter(peers, store, importer);
    pacer = new TransferPacer(scheduler, clock, config.backgroundBytesPerSecond());
    rebuilder = new Rebuilder(scheduler, peers, store, pacer);
    RateLimiter scrubLimiter = new RateLimiter(scheduler, clock, config.backgroundBytesPerSecond());
    segmentRepairer = new SegmentRepairer(scheduler, peers, store, rebuilder, pacer);
    damageRepairer = new DamageRepairer(store, rebuilder, pacer.getRateLimiter());
    damageSweep =
        new TableSweep(
            scheduler,
            Table.DAMAGED_EXTENT,
            fromKey -> !store.getExtents().listExtents(Table.DAMAGED_EXTENT, fromKey, 1).isEmpty(),
            damageRepairer::repairExtents);
    trimmer = new Trimmer(peers, store, this::hasAppliedAvailability);
    trimSweep =
        new TableSweep(
            scheduler,
            Table.SET_MEMBER,
            fromKey -> trimmer.findCandidate(fromKey).isPresent(),
            trimmer::trimPins);
    scrubber = new Scrubber(scheduler, clock, store, scrubLimiter, config.scrubInterval());
    failureMonitor = new FailureMonitor(scheduler, peers, store, this::handleFailurePoll);
    commitLog.addListener(this::handleCommit);
    store.getAssignments().addListener(notifier::reportChange);
    store.getAssignments().addListener(trimSweep::requestPass);
    checkpointLog.addListener(_ -> handleNewPages());
    checkpointLog.getMilestoneLog().addListener(_ -> handleNewPages());
  }

  public void startServices() {
    store.setDamageListener(() -> scheduler.execute(damageSweep::requestPass));
    recovery.addListener(notifier::reportChange);
    store.setDiskProblemListener(failureMonitor::requestCheck);
    recovery.startRecovery();
    scrubber.startScrubbing();
    store.getVerifier().startPeriodicPasses();
    store
        .getSpaceMonitor()
        .startMonitoring(() -> {
          updateDiskState();
          failureMonitor.requestCheck();
        });
    peers.startLinks(
        new Peers.Listener() {
          @Override
          public void onLogChange(int number) {
            getFollower(number).markBehind();
            peerLogListeners.forEach(Runnable::run);
          }

          @Override
          public void onPeersChange() {
            handlePeersChange();
          }
        });
  }

  public Recovery getRecovery() {
    return recovery;
  }

  public ByteString encodeWriteOffs() {
    return WireTypes.toProto(writeOffs.getServers());
  }

  /**
   * Returns the number of members, plus the removed servers if a commit can have all its holders
   * among those and the peers whose logs this server has not read since their removal.
   */
  public int countBarrierServers() {
    List<Integer> peerNumbers = peers.listNumbers();
    Set<Integer> removedNumbers = new TreeSet<>();
    int unreadCount = 0;
    for (int peer : peerNumbers) {
      List<Integer> removed =
          getFollower(peer).listRemovedServers().stream()
              .filter(number -> !getFollower(number).isPeerReplaced())
              .toList();
      removedNumbers.addAll(removed);
      unreadCount += removed.isEmpty() ? 0 : 1;
    }
    return peerNumbers.size()
        + 1
        + (unreadCount + removedNumbers.size() >= Placement.HOLDER_COUNT
            ? removedNumbers.size()
            : 0);
  }

  /** Returns the counts of {@link UnreadRemovals}. A drained server's own log was read. */
  public Map<Integer, Integer> countUnreadRemovals() {
    Map<Integer, Integer> counts = new TreeMap<>();
    for (int peer : peers.listNumbers()) {
      getFollower(peer).listUnreadRemovals().stream()
          .filter(number ->
              peers.getMembership().findServer(number).isPresent()
                  || !getFollower(number).isPeerReplaced())
          .forEach(_ -> counts.merge(peer, 1, Integer::sum));
    }
    return counts;
  }

  /** Returns the peers that this server has never seen with a completed recovery. */
  public List<Integer> listNewServers() {
    return peers.listNumbers().stream().filter(peer -> !getFollower(peer).wasIntact()).toList();
  }

  public FailureMonitor getFailureMonitor() {
    return failureMonitor;
  }

  public LogNotifier getNotifier() {
    return notifier;
  }

  public Rebuilder getRebuilder() {
    return rebuilder;
  }

  /** Runs {@code listener} after a change of the membership or of the reachable servers. */
  public void addPeerListener(Runnable listener) {
    peerListeners.add(listener);
  }

  public TransferPacer getPacer() {
    return pacer;
  }

  /** Runs {@code listener} when a peer reports a change of its log or its space. */
  public void addPeerLogListener(Runnable listener) {
    peerLogListeners.add(listener);
  }

  /** Adopts the assignments with which {@code donor} has answered a request for a move. */
  public CompletableFuture<Void> acceptMove(int donor, Assignments assignments) {
    return setImporter.mergeAssignments(donor, assignments).thenRun(getFollower(donor)::markBehind);
  }

  /**
   * Returns whether this server has nothing to repair. Work that assignments bring then counts as a
   * move.
   */
  public boolean trySettle() {
    boolean isComplete = !recovery.isRecovering() && countPendingRepairs() == 0;
    if (isComplete) {
      segmentRepairer.markSettled();
    }
    return isComplete;
  }

  public boolean isReceivingMove() {
    return segmentRepairer.hasMoves() || isApplyingAssignments();
  }

  /**
   * Returns whether this server has pins that it releases once their assigned holders confirm them.
   */
  public boolean isReleasingMove() {
    AssignmentLog assignments = store.getAssignments();
    // A substitute that only full servers precede gets no confirmation, because they take no copy.
    return store.getHolderSets().listSets().stream()
        .filter(set -> assignments.getAssignment(set).isMoved() && trimmer.isCandidate(set))
        .anyMatch(set ->
            !Holders.shouldHold(peers.getSelfNumber(), set, assignments, peers.getAvailability()));
  }

  /** Resumes repair and trimming after pins were added or dropped. */
  public void handlePinChange() {
    segmentRepairer.expediteRetry();
    segmentRepairer.resumeRepairs();
    trimSweep.requestPass();
  }

  /**
   * Returns the number of incomplete pins and damaged extents, up to a limit. The spreading of a
   * new checkpoint does not count, because no version depends on it yet.
   */
  public int countPendingRepairs() {
    long pinCount =
        segmentRepairer.listRepairs(MAX_REPORTED_REPAIR_COUNT).stream()
            .filter(task -> !store.getCheckpoints().isPageKeyAboveBase(task.key()))
            .count();
    // Until its groups are pinned, nothing shows what a server lacks of a base that it did not
    // follow, or whose commits it may have dropped.
    long baseCount =
        listUnpinnedBases().stream()
            .filter(base ->
                !checkpointLog.wasPromoted(base) || store.getGroups().findProgress(base) != null)
            .count();
    int extentCount =
        damageRepairer.countRepairs(MAX_REPORTED_REPAIR_COUNT)
            + store.getVerifier().countChangedVolumes();
    // Until the rescan ends, nothing shows what a server must take over from a removed one.
    int rescanCount =
        isRescanning() || (!segmentRepairer.isSettled() && isApplyingAssignments()) ? 1 : 0;
    long knownCount = pinCount + baseCount + extentCount + rescanCount;
    // A server that cannot copy commits does not know which shares it lacks.
    int minCount = getDiskState() == DiskState.STALLED ? 1 : 0;
    return Math.clamp(knownCount, minCount, MAX_REPORTED_REPAIR_COUNT);
  }

  /** Returns the unavailable peers, once this server has queued its part of their segments. */
  public ServerSet getReplacedServers() {
    if (!listUnpinnedBases().isEmpty() || isRescanning()) {
      return ServerSet.EMPTY;
    }
    List<Integer> replaced = new ArrayList<>(peers.listNumbers());
    replaced.removeAll(peers.getAvailableServers().numbers());
    return new ServerSet(replaced);
  }

  /** Returns the unreachable peers whose logs may list segments that this server must take over. */
  public List<Integer> listUnreadServers() {
    return peers.listNumbers().stream()
        .filter(peer -> getDiskState() == DiskState.WRITABLE && !peers.isReachable(peer))
        .filter(peer -> getFollower(peer).isRescanning())
        .toList();
  }

  public boolean isRemoved() {
    return peers.isRemoved();
  }

  public ServerSet getIncompatibleServers() {
    return peers.getIncompatibleServers();
  }

  public DiskState getDiskState() {
    return peers.getDiskState(peers.getSelfNumber());
  }

  /** Repair pauses while the index is read-only. */
  private void handleFailurePoll() {
    updateDiskState();
    segmentRepairer.resumeRepairs();
  }

  private void updateDiskState() {
    DiskState state = DiskState.WRITABLE;
    if (failureMonitor.findFailure().isPresent()) {
      state = DiskState.STALLED;
    } else if (store.getSpaceMonitor().isFull()) {
      state = lacksListedShares() ? DiskState.STALLED : DiskState.FULL;
    }
    if (state != getDiskState()) {
      peers.setDiskState(peers.getSelfNumber(), state);
      notifier.reportChange();
    }
  }

  /** A substitute's shares do not count: the next candidate takes those while this one is full. */
  private boolean lacksListedShares() {
    return !recovery.isIntact()
        || recovery.hasSkippedHistory()
        || peers.listReachable().stream().anyMatch(peer -> getFollower(peer).lacksSpace())
        || segmentRepairer.lacksSpaceForPages()
        || damageRepairer.countRepairs(MAX_REPORTED_REPAIR_COUNT) > 0
        || store
            .getRepairQueue()
            .listTasks(RepairQueue.UNRANKED, MAX_REPORTED_REPAIR_COUNT)
            .stream()
            .anyMatch(this::isOwnTask);
  }

  /** Every server needs the pages of a base. */
  private boolean isOwnTask(RepairQueue.Task task) {
    Pin pin = store.getPins().findPin(task.key());
    return pin != null
        && (task.key().kind() == SegmentKey.Kind.PAGES
            ? !store.getCheckpoints().isPageKeyAboveBase(task.key())
            : store
                .getAssignments()
                .getHolders(pin.getSet())
                .numbers()
                .contains(peers.getSelfNumber()));
  }

  private boolean isRescanning() {
    return getDiskState() == DiskState.WRITABLE
        && peers.listReachable().stream().anyMatch(peer -> getFollower(peer).isRescanning());
  }

  private boolean isApplyingAssignments() {
    return store.getAssignments().getHead().getSequence() > 0
        && (peers.listReachable().stream().anyMatch(peer -> getFollower(peer).isListing())
            || streamBases()
                .anyMatch(base -> !store.getGroups().isPinnedFor(base, store.getAssignments())));
  }

  /** Includes the saved milestones, whose groups are pinned alike. */
  private Stream<StoredCheckpoint> streamBases() {
    CheckpointIndex checkpoints = store.getCheckpoints();
    return Stream.concat(
        checkpoints.listFolders().stream()
            .flatMap(folderId -> checkpoints.listCurrentBases(folderId).stream()),
        checkpoints.getMilestones().streamMilestones().filter(StoredCheckpoint::isSavedMilestone));
  }

  private boolean hasAppliedAvailability() {
    Availability availability = peers.getAvailability();
    return listUnpinnedBases().isEmpty()
        && peers.listReachable().stream()
            .allMatch(peer -> getFollower(peer).isFilteredWith(availability));
  }

  private List<StoredCheckpoint> listUnpinnedBases() {
    Availability availability = peers.getAvailability();
    return streamBases()
        .filter(base -> !store.getGroups().isPinnedFor(base, availability))
        .toList();
  }

  private void handleNewPages() {
    notifier.reportChange();
    segmentRepairer.resumeRepairs();
  }

  private void handleCommit(SignedCommit commit) {
    notifier.reportCommit();
    segmentRepairer.resumeRepairs();
    if (store.getCommits().isPinned(commit)
        && trimmer.isCandidate(new HolderSet(commit.folder(), commit.holders()))) {
      trimSweep.requestPass();
    }
  }

  private void handlePeersChange() {
    if (writeOffs.updateServers()) {
      notifier.reportChange();
    }
    recovery.checkCompletion();
    failureMonitor.requestCheck();
    peers.listNumbers().forEach(peer -> getFollower(peer).resumeFollowing());
    segmentRepairer.recountMoves();
    handlePinChange();
    damageSweep.requestPass();
    peerListeners.forEach(Runnable::run);
  }

  private LogFollower getFollower(int peer) {
    return followers.computeIfAbsent(
        peer,
        _ ->
            new LogFollower(
                scheduler,
                peers,
                store.getRepairProgress(),
                importer,
                checkpointImporter,
                milestoneImporter,
                setImporter,
                recovery,
                peer));
  }
}
