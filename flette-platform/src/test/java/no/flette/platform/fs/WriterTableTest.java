package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WriterTableTest {
  private static final WriterTable.FileId FILE = new WriterTable.FileId(1, 2);

  private final Set<WriterTable.FileId> openFiles = new HashSet<>();
  private long nowMillis = 10_000;
  private int listingCount;
  private final WriterTable table =
      new WriterTable(
          () -> {
            listingCount++;
            return Set.copyOf(openFiles);
          },
          () -> nowMillis);

  @Test
  void saveThatBeganAfterTheLastListingIsOpenUntilItsClose() {
    assertThat(table.probeWriters(FILE, 5_000)).isEqualTo(WriterState.UNKNOWN);
    openFiles.add(FILE);
    assertThat(table.probeWriters(FILE, nowMillis)).isEqualTo(WriterState.OPEN);
    openFiles.clear();
    nowMillis += 300;
    assertThat(table.probeWriters(FILE, 10_000)).isEqualTo(WriterState.UNKNOWN);
  }

  @Test
  void oneListingServesAllEarlierFiles() {
    for (int inode = 0; inode < 1000; inode++) {
      table.probeWriters(new WriterTable.FileId(1, inode), 9_999);
    }
    assertThat(listingCount).isOne();
  }
}
