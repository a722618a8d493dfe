package no.flette.device.publish;

import static no.flette.device.publish.SegmentSizer.LARGE_CHANGE_COUNT;
import static no.flette.device.publish.SegmentSizer.SMALL_CHANGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import no.flette.core.Dot;
import no.flette.core.DotSet;
import org.junit.jupiter.api.Test;

class SegmentSizerTest {
  private static final long QUIET_NANOS = SegmentSizer.QUIET_PERIOD.toNanos();
  private static final DotSet OWN_DOTS = DotSet.of(new Dot(1, 1));

  private final SegmentSizer sizer = new SegmentSizer(0);

  @Test
  void ownBulkSegmentsAreNoActivity() {
    assertThat(sizer.chooseChangeCount(DotSet.EMPTY, 0)).isEqualTo(SMALL_CHANGE_COUNT);
    sizer.addOwnDots(OWN_DOTS);
    assertThat(sizer.chooseChangeCount(OWN_DOTS, QUIET_NANOS)).isEqualTo(LARGE_CHANGE_COUNT);
  }

  @Test
  void anyOtherSegmentRestartsTheQuietPeriod() {
    sizer.addOwnDots(OWN_DOTS);
    DotSet knowledge = OWN_DOTS.union(DotSet.of(new Dot(2, 1)));
    assertThat(sizer.chooseChangeCount(knowledge, QUIET_NANOS)).isEqualTo(SMALL_CHANGE_COUNT);
    assertThat(sizer.chooseChangeCount(knowledge, 2 * QUIET_NANOS - 1))
        .isEqualTo(SMALL_CHANGE_COUNT);
    assertThat(sizer.chooseChangeCount(knowledge, 2 * QUIET_NANOS)).isEqualTo(LARGE_CHANGE_COUNT);
  }
}
