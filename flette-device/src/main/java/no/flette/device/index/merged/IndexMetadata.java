package no.flette.device.index.merged;

import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import no.flette.core.DotSet;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.RootBinding;
import no.flette.device.index.rows.RootIdentity;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.device.proto.MetadataProto;
import no.flette.device.proto.RootIdentityProto;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** The metadata row of a folder index: its format version, counters and rebuild state. */
public final class IndexMetadata {
  public static final int FORMAT_VERSION = 11;
  public static final int FIRST_RELEASED_VERSION = 7;

  public static final long UNKNOWN_SIZE = -1;

  private static final List<Counter> COUNTERS = List.of(Counter.values());

  private final KeyValueStore store;
  private final Transactions transactions;
  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);
  private long shownLogSize = UNKNOWN_SIZE;
  private List<String> rootMarkers = List.of();
  private @Nullable RootIdentity rootIdentity;
  private long changeCount;
  private boolean isRebuilding = true;
  private boolean isHashing = true;
  private boolean isRootIntact;
  private boolean isJoin;
  private boolean isAwaitingLog;
  private boolean isRootCurrentCopy;
  private long markerBirthNanos;
  private long markerInode;
  private long storeInode;
  private long rebuildStartMillis;
  private long replayMillis;
  private long commitCount;
  private String deviceName = "";
  private DotSet forgottenDots = DotSet.EMPTY;
  private DotSet unconfirmedDots = DotSet.EMPTY;
  private boolean hasKeptLog;
  private boolean isRejected;
  private boolean isReplayUnchecked;
  private boolean replacesOlderIndex;
  private @Nullable String replayWarning;
  private boolean hasLaterRecords;
  private long bootMillis;
  private long uptimeMillis;
  private int storedVersion = FORMAT_VERSION;

  public IndexMetadata(KeyValueStore store, Transactions transactions) throws IOException {
    this.store = store;
    this.transactions = transactions;
    byte[] metadataBytes = store.getValue(Table.METADATA.getStartKey());
    if (metadataBytes != null) {
      MetadataProto metadata = MetadataProto.parseFrom(metadataBytes);
      storedVersion = metadata.getFormatVersion();
      checkVersion(storedVersion);
      rootMarkers = metadata.getRootMarkersList();
      changeCount = metadata.getChangeCount();
      rootIdentity = RootBinding.fromProto(metadata).identity();
      commitCount = metadata.getCommitCount();
      replayMillis = metadata.getReplayMillis();
      deviceName = metadata.getDeviceName();
      forgottenDots = WireTypes.fromProto(metadata.getForgottenDots());
      unconfirmedDots = WireTypes.fromProto(metadata.getUnconfirmedDots());
      hasKeptLog = metadata.getHasKeptLog();
      isRejected = metadata.getIsRejected();
      isReplayUnchecked = metadata.getIsReplayUnchecked();
      hasLaterRecords = metadata.getHasLaterRecords();
      isRebuilding = metadata.getIsRebuilding();
      isHashing = metadata.getIsHashing();
      isRootIntact = metadata.getIsRootIntact();
      isJoin = metadata.getIsJoin();
      isAwaitingLog = metadata.getIsAwaitingLog();
      isRootCurrentCopy = metadata.getIsRootCurrentCopy();
      markerBirthNanos = metadata.getMarkerBirthNanos();
      markerInode = metadata.getMarkerInode();
      storeInode = metadata.getStoreInode();
      rebuildStartMillis = metadata.getRebuildStartMillis();
      bootMillis = metadata.getBootMillis();
      uptimeMillis = metadata.getUptimeMillis();
      shownLogSize = metadata.getShownLogSize();
      COUNTERS.forEach(
          counter -> counts.put(counter, metadata.getCountersOrDefault(counter.name(), 0)));
    }
  }

  /**
   * Returns the size of the log of shown versions that release 0.1.0 recorded, or {@link
   * #UNKNOWN_SIZE}.
   */
  public long getShownLogSize() {
    return shownLogSize;
  }

  public void setShownLogSize(long size) {
    shownLogSize = size;
    transactions.markDirty();
  }

  /** Returns the names of the root markers that this index describes; none if it is new. */
  public List<String> getRootMarkers() {
    return rootMarkers;
  }

  public void setRootMarkers(List<String> names) {
    rootMarkers = names;
    transactions.markDirty();
  }

  /** Returns the lowest change count of a working copy that this index describes. */
  public long getChangeCount() {
    return changeCount;
  }

  public void setChangeCount(long count) {
    changeCount = count;
    transactions.markDirty();
  }

  /** Returns null until the first start with this index has finished. */
  public @Nullable RootIdentity getRootIdentity() {
    return rootIdentity;
  }

  public void setRootIdentity(RootIdentity identity) {
    rootIdentity = identity;
    transactions.markDirty();
  }

  public RootBinding getRootBinding() {
    return new RootBinding(
        rootMarkers, rootIdentity, changeCount, markerBirthNanos, markerInode, deviceName);
  }

  public void setDeviceName(String name) {
    deviceName = name;
    transactions.markDirty();
  }

  /** Returns the dots of this device that the index lacked, since the last checkpoint merge. */
  public DotSet getForgottenDots() {
    return forgottenDots;
  }

  public void setForgottenDots(DotSet dots) {
    forgottenDots = dots;
    transactions.markDirty();
  }

  /** Returns the dots of this device that came from the log, and may lack an acknowledgement. */
  public DotSet getUnconfirmedDots() {
    return unconfirmedDots;
  }

  public void setUnconfirmedDots(DotSet dots) {
    unconfirmedDots = dots;
    transactions.markDirty();
  }

  /** Returns whether the merged state is wrong, so that the index must be rebuilt from the grid. */
  public boolean isRejected() {
    return isRejected;
  }

  public void markRejected() {
    isRejected = true;
    transactions.markDirty();
  }

  /**
   * Returns whether a checkpoint has records of this device that the {@code PreviousIndex} lacked.
   */
  public boolean hasLaterRecords() {
    return hasLaterRecords;
  }

  public void markLaterRecords() {
    hasLaterRecords = true;
    transactions.markDirty();
  }

  /** Returns whether the root is yet to be compared with the replayed recovery journal. */
  public boolean isReplayUnchecked() {
    return isReplayUnchecked;
  }

  /** Returns what that comparison has to report. It is not stored. */
  public @Nullable String getReplayWarning() {
    return replayWarning;
  }

  public void setReplayWarning(@Nullable String warning) {
    replayWarning = warning;
  }

  /** Returns whether this run has replayed the journal over an intact index. It is not stored. */
  public boolean replacesOlderIndex() {
    return replacesOlderIndex;
  }

  public void setReplacesOlderIndex(boolean hadIndex) {
    replacesOlderIndex = hadIndex;
  }

  public void finishReplayCheck() {
    isReplayUnchecked = false;
    transactions.markDirty();
  }

  /** Returns when the last rebuild began, or the last replay of the recovery journal ended. */
  public long getCreationMillis() {
    return Math.max(rebuildStartMillis, replayMillis);
  }

  /** Returns whether files that predate this index are still being matched against the grid. */
  public boolean isRebuilding() {
    return isRebuilding;
  }

  /** Returns whether some files that predate this index may not be in it yet. */
  public boolean isHashing() {
    return isHashing;
  }

  /** Returns whether the last rebuild began in the root that the previous index had described. */
  public boolean isRootIntact() {
    return isRootIntact;
  }

  /** Returns whether it began in a copy of that root, as after a move to another disk. */
  public boolean isRootCurrentCopy() {
    return isRootCurrentCopy;
  }

  /** Returns whether it began with neither an index nor a root marker, and so with no restore. */
  public boolean isJoin() {
    return isJoin;
  }

  /** Returns whether it began in a restored backup. */
  public boolean isRestore() {
    return !isRootIntact && !isRootCurrentCopy && !isJoin;
  }

  /** Returns the birth time of the root marker, which its renames keep; 0 if unknown. */
  public long getStoreInode() {
    return storeInode;
  }

  public void setStoreInode(long inode) {
    storeInode = inode;
    transactions.markDirty();
  }

  public void setMarkerIdentity(long birthNanos, long inode) {
    markerInode = inode;
    markerBirthNanos = birthNanos;
    transactions.markDirty();
  }

  public long getRebuildStartMillis() {
    return rebuildStartMillis;
  }

  public void startRebuild(
      boolean hasIntactRoot, boolean hasCurrentCopy, boolean isNewJoin, long wallMillis) {
    isJoin = isNewJoin;
    isAwaitingLog = true;
    isRootCurrentCopy = hasCurrentCopy;
    isRootIntact = hasIntactRoot;
    rebuildStartMillis = wallMillis;
    transactions.markDirty();
  }

  public long getBootMillis() {
    return bootMillis;
  }

  /** Returns 0 before the first {@link #setBootTime}. */
  public long getUptimeMillis() {
    return uptimeMillis;
  }

  public void setBootTime(long newBootMillis, long newUptimeMillis) {
    bootMillis = newBootMillis;
    uptimeMillis = newUptimeMillis;
    transactions.markDirty();
  }

  /** Returns whether the log from before the last rebuild may not be merged yet. */
  public boolean isAwaitingLog() {
    return isAwaitingLog;
  }

  public void finishLogMerge() {
    isAwaitingLog = false;
    transactions.markDirty();
  }

  public void finishHashing() {
    isHashing = false;
    transactions.markDirty();
  }

  public void finishRebuild() {
    isRebuilding = false;
    transactions.markDirty();
  }

  /** Returns the format version that the index had when it was opened. */
  public int getStoredVersion() {
    return storedVersion;
  }

  public void clearCounts() {
    counts.clear();
  }

  public long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L);
  }

  void updateCounts(Entry before, Entry after) {
    for (Counter counter : COUNTERS) {
      long delta = Boolean.compare(counter.includesEntry(after), counter.includesEntry(before));
      if (delta != 0) {
        counts.merge(counter, delta, Long::sum);
      }
    }
  }

  public void resetValues() {
    counts.clear();
    resetRootValues(/* keepsLog= */ false);
  }

  /**
   * Returns whether the last rebuild began with the merged state, and so replays no old segment.
   */
  public boolean hasKeptLog() {
    return hasKeptLog;
  }

  public void resetRootValues(boolean keepsLog) {
    hasKeptLog = keepsLog;
    unconfirmedDots = keepsLog ? unconfirmedDots : DotSet.EMPTY;
    isRejected = false;
    forgottenDots = DotSet.EMPTY;
    isReplayUnchecked = false;
    hasLaterRecords = false;
    rootIdentity = null;
    markerBirthNanos = 0;
    markerInode = 0;
    changeCount = 0;
    shownLogSize = UNKNOWN_SIZE;
    isRebuilding = true;
    isHashing = true;
    setRootMarkers(List.of());
  }

  public void writeRow() {
    commitCount++;
    MetadataProto.Builder metadata =
        MetadataProto.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .addAllRootMarkers(rootMarkers)
            .setIsRebuilding(isRebuilding)
            .setIsHashing(isHashing)
            .setChangeCount(changeCount)
            .setIsRootIntact(isRootIntact)
            .setIsJoin(isJoin)
            .setIsAwaitingLog(isAwaitingLog)
            .setIsRootCurrentCopy(isRootCurrentCopy)
            .setMarkerBirthNanos(markerBirthNanos)
            .setMarkerInode(markerInode)
            .setStoreInode(storeInode)
            .setRebuildStartMillis(rebuildStartMillis)
            .setReplayMillis(replayMillis)
            .setCommitCount(commitCount)
            .setDeviceName(deviceName)
            .setHasKeptLog(hasKeptLog)
            .setIsRejected(isRejected)
            .setIsReplayUnchecked(isReplayUnchecked)
            .setHasLaterRecords(hasLaterRecords)
            .setBootMillis(bootMillis)
            .setUptimeMillis(uptimeMillis)
            .setShownLogSize(shownLogSize);
    if (!forgottenDots.isEmpty()) {
      metadata.setForgottenDots(WireTypes.toProto(forgottenDots));
    }
    if (!unconfirmedDots.isEmpty()) {
      metadata.setUnconfirmedDots(WireTypes.toProto(unconfirmedDots));
    }
    if (rootIdentity != null) {
      metadata.setRootIdentity(
          RootIdentityProto.newBuilder()
              .setInode(rootIdentity.inode())
              .setChangeNanos(rootIdentity.changeNanos())
              .setBirthNanos(rootIdentity.birthNanos()));
    }
    COUNTERS.forEach(counter -> metadata.putCounters(counter.name(), getCount(counter)));
    store.putValue(Table.METADATA.getStartKey(), metadata.build().toByteArray());
  }

  private static void checkVersion(int storedVersion) throws FormatException {
    if (storedVersion < FIRST_RELEASED_VERSION || storedVersion > FORMAT_VERSION) {
      FormatException.checkVersion("the folder index", storedVersion, FORMAT_VERSION);
    }
  }
}
