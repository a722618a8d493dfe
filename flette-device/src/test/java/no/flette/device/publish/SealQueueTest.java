package no.flette.device.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.platform.Lane;
import org.junit.jupiter.api.Test;

class SealQueueTest {
  private final SealQueue queue = new SealQueue(Lane.BULK);

  @Test
  void segmentEndsAtTheChangeCount() {
    addFiles(SealQueue.MAX_CHANGE_COUNT + 10, 1);
    assertThat(queue.takeSegment()).hasSize(SealQueue.MAX_CHANGE_COUNT);
    assertThat(queue.takeSegment()).hasSize(10);
  }

  /** The header of a segment lists each range, and its size is limited. */
  @Test
  void renameOfManyLargeFilesIsSplitByRangeCount() {
    addFiles(10, SealQueue.MAX_RANGE_COUNT / 4);
    assertThat(queue.takeSegment()).hasSize(4);
  }

  private void addFiles(int fileCount, int rangeCount) {
    List<PackRange> ranges = Collections.nCopies(rangeCount, new PackRange(new PackId(1, 1), 0, 1));
    Content content = new Content(1L << 30, Content.EMPTY.hash(), List.of(), ranges);
    for (int index = 0; index < fileCount; index++) {
      queue.addUnit(
          List.of(
              new Draft(
                  "f" + index,
                  new Item.File(content, 0, false),
                  null,
                  null,
                  null,
                  null,
                  0,
                  false,
                  false,
                  false)),
          false);
    }
  }
}
