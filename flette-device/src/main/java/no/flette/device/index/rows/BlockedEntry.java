package no.flette.device.index.rows;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import no.flette.device.index.store.Table;
import no.flette.platform.fs.FileSystem;

/**
 * A path that the listing of {@code directory} shows as blocked.
 *
 * @param changeNanos its change time at the last probe; 0 before the first one. With {@link
 *     FileSystem#UNKNOWN_CHANGE_NANOS} it covers every time.
 * @param periods when the files that it may have received were found absent; not empty, oldest
 *     first
 */
public record BlockedEntry(String directory, String path, long changeNanos, List<Period> periods) {
  private static final int MAX_PERIOD_COUNT = 16;
  private static final long OPEN_END = Long.MAX_VALUE;

  /** An interval of wall-clock time that includes both ends. */
  public record Period(long startMillis, long endMillis) {}

  public static BlockedEntry createOpen(String directory, String path, long startMillis) {
    return new BlockedEntry(directory, path, 0, List.of(new Period(startMillis, OPEN_END)));
  }

  public boolean isOpen() {
    return periods.getLast().endMillis() == OPEN_END;
  }

  public boolean coversTime(long wallMillis) {
    return changeNanos == FileSystem.UNKNOWN_CHANGE_NANOS
        || periods.stream()
            .anyMatch(
                period -> period.startMillis() <= wallMillis && wallMillis <= period.endMillis());
  }

  /** Starts a period unless one is open. Beyond the limit, the oldest two become one. */
  public BlockedEntry openPeriod(long newChangeNanos, long startMillis) {
    List<Period> changed = new ArrayList<>(periods);
    if (!isOpen()) {
      changed.add(new Period(startMillis, OPEN_END));
    }
    if (changed.size() > MAX_PERIOD_COUNT) {
      Period oldest = changed.removeFirst();
      changed.set(0, new Period(oldest.startMillis(), changed.getFirst().endMillis()));
    }
    return new BlockedEntry(directory, path, newChangeNanos, changed);
  }

  public BlockedEntry closePeriod(long endMillis) {
    List<Period> changed = new ArrayList<>(periods);
    changed.add(new Period(changed.removeLast().startMillis(), endMillis));
    return new BlockedEntry(directory, path, changeNanos, changed);
  }

  public byte[] getKey() {
    return Table.BLOCKED_ENTRIES.getKey(directory + '\0' + path);
  }

  public byte[] encodeValue() {
    ByteBuffer value = ByteBuffer.allocate((1 + 2 * periods.size()) * Long.BYTES);
    value.putLong(changeNanos);
    periods.forEach(period -> value.putLong(period.startMillis()).putLong(period.endMillis()));
    return value.array();
  }

  public static BlockedEntry decodeRow(byte[] key, byte[] bytes) {
    String[] paths = Table.readText(key, 1).split("\0", 2);
    ByteBuffer value = ByteBuffer.wrap(bytes);
    long changeNanos = value.getLong();
    List<Period> periods = new ArrayList<>();
    while (value.hasRemaining()) {
      periods.add(new Period(value.getLong(), value.getLong()));
    }
    return new BlockedEntry(paths[0], paths[1], changeNanos, periods);
  }
}
