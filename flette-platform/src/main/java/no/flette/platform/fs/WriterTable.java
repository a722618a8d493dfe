package no.flette.platform.fs;

import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Answers probes for writers from a listing of all descriptors, on a system without leases or share
 * modes. A listing takes thousands of system calls, so one serves every file written before it.
 */
final class WriterTable {
  private static final long MAX_AGE_MILLIS = 1000;

  /**
   * A save is published at most this long after its close, and its probes do not list more often.
   */
  private static final long MAX_OPEN_AGE_MILLIS = 250;

  /** Identifies a file on the machine. */
  record FileId(int device, long inode) {}

  private final Supplier<Set<FileId>> listWrittenFiles;
  private final LongSupplier getWallMillis;
  private Set<FileId> writtenFiles = Set.of();
  private long listedMillis;

  WriterTable(Supplier<Set<FileId>> listWrittenFiles, LongSupplier getWallMillis) {
    this.listWrittenFiles = listWrittenFiles;
    this.getWallMillis = getWallMillis;
  }

  /** Never returns CLOSED, because the listing omits other users and later opens. */
  synchronized WriterState probeWriters(FileId file, long lastWriteMillis) {
    long nowMillis = getWallMillis.getAsLong();
    boolean isOpen = writtenFiles.contains(file);
    if (Math.abs(nowMillis - listedMillis) > (isOpen ? MAX_OPEN_AGE_MILLIS : MAX_AGE_MILLIS)
        || (!isOpen && lastWriteMillis >= listedMillis)) {
      listedMillis = nowMillis;
      writtenFiles = listWrittenFiles.get();
    }
    return writtenFiles.contains(file) ? WriterState.OPEN : WriterState.UNKNOWN;
  }
}
