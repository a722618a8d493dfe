package no.flette.device.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import no.flette.core.Change;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import org.junit.jupiter.api.Test;

class SealQueueTest {
  private final QueueFixture fixture = new QueueFixture();
  private final SealQueue queue = new SealQueue();

  @Test
  void segmentEndsAtTheRecordCount() {
    addFiles(SealQueue.MAX_RECORD_COUNT + 10, 1);

    assertThat(queue.takeSegment()).hasSize(SealQueue.MAX_RECORD_COUNT);
    assertThat(queue.takeSegment()).hasSize(10);
  }

  /** The header of a segment lists each range, and its size is limited. */
  @Test
  void renameOfManyLargeFilesIsSplitByRangeCount() {
    addFiles(10, SealQueue.MAX_RANGE_COUNT / 4);

    assertThat(queue.takeSegment()).hasSize(4);
  }

  @Test
  void retriedDeleteSharesNoSegmentWithASave() {
    Unit delete = fixture.addOperation("old", "old", new Change.Remove(false), null);
    delete.failureCount = 1;
    queue.addUnit(delete);
    addFiles(2, 1);

    assertThat(queue.takeSegment()).containsExactly(delete);
    assertThat(queue.takeSegment()).hasSize(2);
  }

  private void addFiles(int fileCount, int rangeCount) {
    List<PackRange> ranges = Collections.nCopies(rangeCount, new PackRange(new PackId(1, 1), 0, 1));
    Item item = new Item.File(new Content(1, Content.EMPTY.hash(), List.of(), ranges), 0, false);
    for (int index = 0; index < fileCount; index++) {
      queue.addUnit(fixture.addOperation("f" + index, "f" + index, new Change.Save(item, 0), null));
    }
  }
}
