package no.flette.device.reconcile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import no.flette.device.index.RetainedFile;

/** Decides which displaced files are no longer kept. Pure. */
public final class RetentionBudget {
  static final int MAX_FILE_COUNT = 1024;

  /** A file expires at this age only after a reboot, which has closed every descriptor. */
  static final Duration MAX_AGE = Duration.ofDays(7);

  /** The files take at most a tenth of the space that would be free without them. */
  private static final int FREE_SPACE_DIVISOR = 10;

  private RetentionBudget() {}

  /**
   * Returns the {@code files} beyond the budget. Neither a mass change nor one oversized file takes
   * the budget from the files that individual saves have displaced.
   */
  public static List<RetainedFile> listExpired(
      List<RetainedFile> files, long usableBytes, long wallMillis, long bootMillis) {
    Predicate<RetainedFile> isOld =
        file -> wallMillis - file.displacedMillis() > MAX_AGE.toMillis();
    long remainingBytes =
        usableBytes / FREE_SPACE_DIVISOR
            + files.stream().mapToLong(RetainedFile::getSize).sum() / FREE_SPACE_DIVISOR;
    int remainingCount = MAX_FILE_COUNT;
    Comparator<RetainedFile> priority =
        Comparator.comparing(isOld::test)
            .thenComparing(RetainedFile::isBulk)
            .thenComparing(RetentionBudget::estimateUseMillis, Comparator.reverseOrder())
            .thenComparing(RetainedFile::displacedMillis, Comparator.reverseOrder());
    List<RetainedFile> expired = new ArrayList<>();
    for (RetainedFile file : files.stream().sorted(priority).toList()) {
      if (remainingCount == 0
          || file.getSize() > remainingBytes
          || (isOld.test(file) && file.displacedMillis() < bootMillis)) {
        expired.add(file);
      } else {
        remainingCount--;
        remainingBytes -= file.getSize();
      }
    }
    return expired;
  }

  /** The order of a mass change does not tell which of its files is in use. */
  private static long estimateUseMillis(RetainedFile file) {
    return file.isBulk()
        ? TimeUnit.NANOSECONDS.toMillis(file.snapshot().stat().modifiedNanos())
        : file.displacedMillis();
  }
}
