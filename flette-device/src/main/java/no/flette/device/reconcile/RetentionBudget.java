package no.flette.device.reconcile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import no.flette.device.index.rows.RetainedFile;

/** Decides which displaced files are no longer kept, provided that they are closed. Pure. */
public final class RetentionBudget {
  /** Bounds the duration of a start and of a wait, which examine every file. */
  static final int MAX_FILE_COUNT = 250_000;

  /** The number of files that stay in memory and are part of every poll. */
  static final int ACTIVE_FILE_COUNT = 1024;

  public static final Duration MAX_AGE = Duration.ofDays(7);

  /** The files take at most a tenth of the space that would be free without them. */
  private static final int FREE_SPACE_DIVISOR = 10;

  private static final int BLOCK_BYTES = 4096;

  /** The totals of all retained files, with sizes from {@link #getAllocatedBytes}. */
  public record Usage(long fileCount, long allocatedBytes) {}

  private RetentionBudget() {}

  /** Returns the size of {@code file} in whole blocks, and at least one block. */
  public static long getAllocatedBytes(RetainedFile file) {
    return Math.max(1, Math.ceilDiv(file.getSize(), BLOCK_BYTES)) * BLOCK_BYTES;
  }

  /**
   * Returns the {@code files} beyond the budget. Neither a mass change nor one oversized file takes
   * the budget from the files that individual saves have displaced. The files that only {@code
   * usage} includes rank directly below the active ones.
   */
  public static List<RetainedFile> listExpired(
      List<RetainedFile> files, Usage usage, long usableBytes, long wallMillis) {
    long remainingBytes = getMaxBytes(usage, usableBytes);
    long unlistedBytes =
        usage.allocatedBytes() - files.stream().mapToLong(RetentionBudget::getAllocatedBytes).sum();
    long maxKeptCount =
        Math.max(ACTIVE_FILE_COUNT, MAX_FILE_COUNT - (usage.fileCount() - files.size()));
    int keptCount = 0;
    List<RetainedFile> expired = new ArrayList<>();
    for (RetainedFile file : sortByPriority(files, wallMillis)) {
      long availableBytes = remainingBytes - (keptCount < ACTIVE_FILE_COUNT ? 0 : unlistedBytes);
      if (keptCount >= maxKeptCount
          || getAllocatedBytes(file) > availableBytes
          || isOld(file, wallMillis)) {
        expired.add(file);
      } else {
        keptCount++;
        remainingBytes -= getAllocatedBytes(file);
      }
    }
    return expired;
  }

  /** Returns the {@code files} that rank below the first {@link #ACTIVE_FILE_COUNT}. */
  public static List<RetainedFile> listInactive(List<RetainedFile> files, long wallMillis) {
    return sortByPriority(files, wallMillis).stream().skip(ACTIVE_FILE_COUNT).toList();
  }

  public static boolean isExceeded(Usage usage, long usableBytes) {
    return usage.fileCount() > MAX_FILE_COUNT
        || usage.allocatedBytes() > getMaxBytes(usage, usableBytes);
  }

  private static long getMaxBytes(Usage usage, long usableBytes) {
    return usableBytes / FREE_SPACE_DIVISOR + usage.allocatedBytes() / FREE_SPACE_DIVISOR;
  }

  private static List<RetainedFile> sortByPriority(List<RetainedFile> files, long wallMillis) {
    return files.stream()
        .sorted(
            Comparator.comparing((RetainedFile file) -> isOld(file, wallMillis))
                .thenComparing(RetainedFile::isBulk)
                .thenComparing(RetentionBudget::estimateUseMillis, Comparator.reverseOrder())
                .thenComparing(RetainedFile::displacedMillis, Comparator.reverseOrder()))
        .toList();
  }

  private static boolean isOld(RetainedFile file, long wallMillis) {
    return wallMillis - file.displacedMillis() > MAX_AGE.toMillis();
  }

  /** The order of a mass change does not tell which of its files is in use. */
  private static long estimateUseMillis(RetainedFile file) {
    return file.isBulk()
        ? TimeUnit.NANOSECONDS.toMillis(file.snapshot().stat().modifiedNanos())
        : file.displacedMillis();
  }
}
