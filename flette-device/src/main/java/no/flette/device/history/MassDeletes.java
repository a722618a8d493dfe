package no.flette.device.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import no.flette.core.CommittedSegment;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.device.history.HistoryApi.MassDelete;
import no.flette.device.proto.DeleteBurstProto;
import no.flette.device.proto.DeleteBurstsProto;
import no.flette.grid.history.PointInTime.DeleteBurst;
import no.flette.grid.trust.FolderAccess;
import no.flette.platform.Clock;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** Notices bursts of deletes in the segments that a folder merges, and keeps the recent ones. */
public final class MassDeletes {
  private static final int MIN_DELETE_COUNT = 100;
  private static final int MAX_NOTICE_COUNT = 20;
  private static final Duration MAX_BURST_GAP = Duration.ofSeconds(30);
  private static final Duration MAX_NOTICE_AGE = Duration.ofDays(7);

  private final String folderName;
  private final Clock clock;
  private final KeyValueStore store;
  private final byte[] key;
  private final long maxAgeMillis;

  /** Newest first. */
  private final List<DeleteBurstProto> notices = new ArrayList<>();

  /** The latest burst of each device, which may still be too small for a notice. */
  private final Map<String, DeleteBurstProto> burstsByDevice = new HashMap<>();

  public MassDeletes(FolderAccess access, Duration retention, Clock clock, KeyValueStore store)
      throws IOException {
    this.folderName = access.name();
    this.clock = clock;
    this.store = store;
    this.key = ("v1/mass-deletes/" + access.id()).getBytes(UTF_8);
    this.maxAgeMillis = Math.min(retention.toMillis(), MAX_NOTICE_AGE.toMillis());
    byte[] stored = store.getValue(key);
    if (stored != null) {
      notices.addAll(DeleteBurstsProto.parseFrom(stored).getBurstsList());
      notices.forEach(burst -> burstsByDevice.putIfAbsent(burst.getDevice(), burst));
    }
  }

  /** Returns the notices that have not expired, newest first. */
  public List<MassDelete> listNotices() {
    return notices.stream()
        .filter(burst -> !isExpired(burst))
        .map(burst ->
            new MassDelete(
                folderName,
                burst.getDirectory(),
                burst.getDevice(),
                burst.getDeleteCount(),
                burst.getFirstMillis() - 1))
        .toList();
  }

  /** Counts a segment's deletes beyond its new versions: a change of extension has one of each. */
  public void observeSegment(CommittedSegment committed) {
    List<LogRecord> records = committed.segment().records();
    List<LogRecord> deletes = records.stream().filter(LogRecord::isDelete).toList();
    int deleteCount =
        2 * deletes.size() - (int) records.stream().filter(LogRecord::usesContext).count();
    if (deleteCount <= 0) {
      return;
    }
    LongSummaryStatistics times =
        deletes.stream().mapToLong(LogRecord::timeMillis).summaryStatistics();
    long timeMillis = times.getMin();
    DeleteBurstProto previous = burstsByDevice.get(committed.author());
    if (previous == null
        || timeMillis - previous.getLastMillis() > MAX_BURST_GAP.toMillis()
        || previous.getFirstMillis() - timeMillis > MAX_BURST_GAP.toMillis()) {
      previous =
          DeleteBurstProto.newBuilder()
              .setDevice(committed.author())
              .setDirectory(deletes.getFirst().getWrittenPath())
              .setFirstMillis(timeMillis)
              .setLastMillis(timeMillis)
              .build();
    }
    String directory = previous.getDirectory();
    for (LogRecord delete : deletes) {
      while (!PathKeys.isWithin(delete.getWrittenPath(), directory)) {
        directory = PathKeys.getParent(directory);
      }
    }
    DeleteBurstProto burst =
        previous.toBuilder()
            .setDirectory(directory)
            .setDeleteCount(previous.getDeleteCount() + deleteCount)
            .setFirstMillis(Math.min(previous.getFirstMillis(), timeMillis))
            .setLastMillis(Math.max(previous.getLastMillis(), times.getMax()))
            .build();
    burstsByDevice.put(committed.author(), burst);
    if (burst.getDeleteCount() >= MIN_DELETE_COUNT && !isExpired(burst)) {
      notices.remove(previous);
      notices.add(burst);
      storeNotices();
    }
  }

  /** Returns the burst of the notice whose restore time is {@code timeMillis}, if there is one. */
  @Nullable DeleteBurst findBurst(long timeMillis) {
    return notices.stream()
        .filter(burst -> timeMillis == burst.getFirstMillis() - 1)
        .map(burst -> new DeleteBurst(burst.getDevice(), burst.getLastMillis()))
        .findFirst()
        .orElse(null);
  }

  /** Removes the notices that a complete restore of {@code path} to their own time has undone. */
  void removeRestored(String path, long timeMillis) {
    List<DeleteBurstProto> restored =
        notices.stream()
            .filter(burst -> PathKeys.isWithin(burst.getDirectory(), path))
            .filter(burst -> timeMillis == burst.getFirstMillis() - 1)
            .toList();
    if (notices.removeAll(restored)) {
      burstsByDevice.values().removeAll(restored);
      storeNotices();
    }
  }

  private boolean isExpired(DeleteBurstProto burst) {
    return clock.getWallMillis() - burst.getFirstMillis() > maxAgeMillis;
  }

  /** Does not wait for the disk: a lost notice loses no data. */
  private void storeNotices() {
    notices.removeIf(this::isExpired);
    notices.sort(Comparator.comparingLong(DeleteBurstProto::getFirstMillis).reversed());
    notices.subList(Math.min(notices.size(), MAX_NOTICE_COUNT), notices.size()).clear();
    store.putValue(key, DeleteBurstsProto.newBuilder().addAllBursts(notices).build().toByteArray());
    store.commitWrites();
  }
}
