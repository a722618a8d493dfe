package no.flette.grid.log;

import java.io.IOException;
import no.flette.core.DotSet;

/** Fewer than 3 servers can still have the ranges of a segment that awaits its commit. */
public final class SegmentLostException extends IOException {
  private static final long serialVersionUID = 1L;

  private final transient DotSet dots;

  public SegmentLostException(DotSet dots, IOException cause) {
    super("the ranges of segment " + dots + " are lost", cause);
    this.dots = dots;
  }

  public DotSet getDots() {
    return dots;
  }
}
