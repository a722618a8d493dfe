package no.flette.grid.content;

import java.io.IOException;
import java.util.List;
import no.flette.core.PackRange;

/** A server lacks ranges and found fewer than 3 shares of them on its peers. */
public final class MissingRangesException extends IOException {
  private static final long serialVersionUID = 1L;

  private final transient List<PackRange> ranges;

  public MissingRangesException(String message, List<PackRange> ranges) {
    super(message);
    this.ranges = ranges;
  }

  /** Returns the first of the missing ranges. More may be missing. */
  List<PackRange> getRanges() {
    return ranges;
  }
}
