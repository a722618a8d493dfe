package no.flette.server.store;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import no.flette.platform.store.KeyValueStore.Row;
import no.flette.server.proto.Location;
import no.flette.server.proto.VolumeRow;
import org.jspecify.annotations.Nullable;

/**
 * The rows that depend on each volume. Compaction copies only those, without reading the rest of
 * the volume, and deletes a volume only when no row depends on it.
 */
public final class VolumeIndex {
  /**
   * The space use of one volume.
   *
   * @param stamp of the file, when it was last written or verified
   * @param liveBytes includes an upper bound on the headers of share records
   */
  public record Usage(long volumeId, VolumeStamp stamp, long liveBytes) {
    public long size() {
      return stamp.size();
    }

    public long getGarbageBytes() {
      return Math.max(0, size() - liveBytes);
    }
  }

  /** The key of a row that depends on the bytes at {@code position}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Dependent(long position, byte[] key) {}

  private final Index index;
  private final NavigableMap<Long, Usage> usages = new TreeMap<>();
  private Runnable listener = () -> {};
  private long totalBytes;
  private long totalLiveBytes;

  VolumeIndex(Index index) {
    this.index = index;
  }

  void loadUsages() {
    usages.clear();
    totalBytes = 0;
    totalLiveBytes = 0;
    byte[] prefix = Table.VOLUME.encodeKey();
    for (Row row : index.scanPrefix(prefix, prefix, Integer.MAX_VALUE)) {
      VolumeRow volume = index.parseRow(row, VolumeRow.parser());
      long volumeId = Table.readWord(row.key(), 0);
      cacheUsage(
          new Usage(
              volumeId,
              new VolumeStamp(volume.getSize(), volume.getModifiedNanos()),
              volume.getLiveBytes()));
    }
  }

  void setListener(Runnable newListener) {
    listener = newListener;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  long getTotalLiveBytes() {
    return totalLiveBytes;
  }

  List<Usage> listUsages() {
    return List.copyOf(usages.values());
  }

  List<Dependent> listDependents(long volumeId, long fromPosition, int limit) {
    return index
        .scanPrefix(
            Table.LOCATION.encodeKey(volumeId),
            Table.LOCATION.encodeKey(volumeId, fromPosition),
            limit)
        .stream()
        .map(row -> new Dependent(Table.readWord(row.key(), 1), index.parseBytes(row)))
        .toList();
  }

  void addLocation(Location location, byte[] dependentKey) {
    index.putBytes(encodeKey(location), dependentKey);
    addLiveBytes(location.getVolumeId(), location.getSize());
  }

  void removeLocation(Location location) {
    index.deleteKey(encodeKey(location));
    addLiveBytes(location.getVolumeId(), -location.getSize());
    listener.run();
  }

  /** Returns null for a volume that is deleted. */
  @Nullable VolumeStamp findStamp(long volumeId) {
    Usage usage = usages.get(volumeId);
    return usage == null ? null : usage.stamp();
  }

  void setStamp(long volumeId, VolumeStamp stamp) {
    putUsage(new Usage(volumeId, stamp, getUsage(volumeId).liveBytes()));
  }

  void removeVolume(long volumeId) {
    cacheUsage(new Usage(volumeId, VolumeStamp.ABSENT, 0));
    usages.remove(volumeId);
    index.deleteKey(Table.VOLUME.encodeKey(volumeId));
  }

  private void addLiveBytes(long volumeId, long delta) {
    Usage usage = getUsage(volumeId);
    putUsage(new Usage(volumeId, usage.stamp(), usage.liveBytes() + delta));
  }

  private Usage getUsage(long volumeId) {
    return usages.getOrDefault(volumeId, new Usage(volumeId, VolumeStamp.ABSENT, 0));
  }

  private void cacheUsage(Usage usage) {
    Usage previous = getUsage(usage.volumeId());
    totalBytes += usage.size() - previous.size();
    totalLiveBytes += usage.liveBytes() - previous.liveBytes();
    usages.put(usage.volumeId(), usage);
  }

  private void putUsage(Usage usage) {
    cacheUsage(usage);
    index.putMessage(
        Table.VOLUME.encodeKey(usage.volumeId()),
        VolumeRow.newBuilder()
            .setSize(usage.size())
            .setModifiedNanos(usage.stamp().modifiedNanos())
            .setLiveBytes(usage.liveBytes())
            .build());
  }

  private static byte[] encodeKey(Location location) {
    return Table.LOCATION.encodeKey(location.getVolumeId(), location.getPosition());
  }
}
