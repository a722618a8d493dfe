package no.flette.device.queue;

import java.util.Optional;

/** Limits the spooled copies of one kind. Imports have their own, so they displace no save. */
final class SpoolBudget {
  private static final long MAX_BYTES = 2L << 30;
  private static final int MAX_FILE_COUNT = 20_000;

  /** The spool leaves this much of the disk to the user. */
  private static final long USER_RESERVE_BYTES = 1L << 30;

  private final boolean isImport;
  private long totalBytes;
  private int fileCount;

  SpoolBudget(boolean isImport) {
    this.isImport = isImport;
  }

  /** An import also leaves the whole budget of the saves free. */
  long getMinUsableBytes() {
    return USER_RESERVE_BYTES + (isImport ? MAX_BYTES : 0);
  }

  /** Returns the limit that a further file of {@code size} bytes would exceed, if any. */
  Optional<String> findExceededLimit(long size) {
    return totalBytes + size > MAX_BYTES || fileCount >= MAX_FILE_COUNT
        ? Optional.of(
            "the spool holds at most %d GiB and %d files of %s"
                .formatted(MAX_BYTES >> 30, MAX_FILE_COUNT, isImport ? "imports" : "saves"))
        : Optional.empty();
  }

  void addFile(long size) {
    totalBytes += size;
    fileCount++;
  }

  void removeFile(long size) {
    totalBytes -= size;
    fileCount--;
  }
}
