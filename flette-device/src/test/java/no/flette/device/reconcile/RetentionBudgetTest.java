package no.flette.device.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import no.flette.core.DotSet;
import no.flette.device.index.RetainedFile;
import no.flette.device.index.Snapshot;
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
    assertThat(RetentionBudget.listExpired(files, Long.MAX_VALUE, 5000, 0))
        .containsExactly(files.get(1));
  }

  @Test
  void oversizedFileExpiresAlone() {
    RetainedFile oversized = createFile(500, 1, false);
    assertThat(RetentionBudget.listExpired(List.of(SAVED, oversized), 1000, 2, 0))
        .containsExactly(oversized);
  }

  @Test
  void fileExpiresAfterTheMaximumAgeAndAReboot() {
    long maxMillis = RetentionBudget.MAX_AGE.toMillis();
    assertThat(RetentionBudget.listExpired(List.of(SAVED), 1000, maxMillis, 1)).isEmpty();
    assertThat(RetentionBudget.listExpired(List.of(SAVED), 1000, maxMillis + 1, 0)).isEmpty();
    assertThat(RetentionBudget.listExpired(List.of(SAVED), 1000, maxMillis + 1, 1))
        .containsExactly(SAVED);
  }

  private static RetainedFile createFile(long size, long displacedMillis, boolean isBulk) {
    FileStat stat = new FileStat(FileStat.Type.FILE, size, 0, 0, 0, false, false);
    return new RetainedFile(
        "plan.dwg",
        "private-" + displacedMillis,
        new Snapshot(stat, Snapshot.DIRECTORY_HASH, false),
        DotSet.EMPTY,
        displacedMillis,
        isBulk,
        false);
  }
}
