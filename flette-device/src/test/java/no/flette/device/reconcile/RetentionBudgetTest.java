package no.flette.device.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import no.flette.core.PathView;
import no.flette.device.index.rows.RetainedFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.reconcile.RetentionBudget.Usage;
import no.flette.platform.fs.FileStat;
import org.junit.jupiter.api.Test;

class RetentionBudgetTest {
  private static final RetainedFile SAVED = createFile(10, 0, false);

  @Test
  void massChangeExpiresItsOwnOldestFile() {
    List<RetainedFile> files = new ArrayList<>(List.of(SAVED));
    for (int index = 1; index <= RetentionBudget.MAX_FILE_COUNT; index++) {
      files.add(createFile(10, index, true));
    }
    assertThat(listExpired(files, Long.MAX_VALUE, 5000)).containsExactly(files.get(1));
  }

  @Test
  void oversizedFileExpiresAlone() {
    RetainedFile oversized = createFile(500_000, 1, false);
    assertThat(listExpired(List.of(SAVED, oversized), 1_000_000, 2)).containsExactly(oversized);
  }

  @Test
  void fileExpiresAfterTheMaximumAge() {
    long maxMillis = RetentionBudget.MAX_AGE.toMillis();
    assertThat(listExpired(List.of(SAVED), 1_000_000, maxMillis)).isEmpty();
    assertThat(listExpired(List.of(SAVED), 1_000_000, maxMillis + 1)).containsExactly(SAVED);
  }

  @Test
  void unlistedFilesTakeOnlyTheBudgetOfInactiveFiles() {
    List<RetainedFile> files = new ArrayList<>();
    for (int index = 0; index <= RetentionBudget.ACTIVE_FILE_COUNT; index++) {
      files.add(createFile(10, index, false));
    }
    long usedBytes = 1L << 30;
    Usage usage = new Usage(5000, usedBytes);

    assertThat(RetentionBudget.listExpired(files, usage, 10 * usedBytes, 5000)).isEmpty();
    assertThat(RetentionBudget.listExpired(files, usage, usedBytes, 5000))
        .containsExactly(files.getFirst());
    assertThat(
            RetentionBudget.listExpired(
                files,
                new Usage(2L * RetentionBudget.MAX_FILE_COUNT, usedBytes),
                Long.MAX_VALUE,
                5000))
        .containsExactly(files.getFirst());
  }

  private static List<RetainedFile> listExpired(
      List<RetainedFile> files, long usableBytes, long wallMillis) {
    Usage usage =
        new Usage(files.size(), files.stream().mapToLong(RetentionBudget::getAllocatedBytes).sum());
    return RetentionBudget.listExpired(files, usage, usableBytes, wallMillis);
  }

  private static RetainedFile createFile(long size, long displacedMillis, boolean isBulk) {
    FileStat stat = new FileStat(FileStat.Type.FILE, size, 0, 0, 0, false, false);
    return new RetainedFile(
        "plan.dwg",
        "private-" + displacedMillis,
        new Snapshot(stat, Snapshot.DIRECTORY_HASH, false),
        PathView.EMPTY,
        displacedMillis,
        isBulk,
        false);
  }
}
