package no.flette.grid.format;

import no.flette.core.DotSet;
import no.flette.core.Segment;

/**
 * A decoded segment that shares its base vector with others, so that a backlog takes little memory.
 *
 * @param additions the segment with only that part of its context that is beyond {@code base}
 */
public record FactoredSegment(DotSet base, Segment additions) {
  public DotSet findMissingContext(DotSet knowledge) {
    return base.computeDifference(knowledge)
        .computeUnion(additions.context().computeDifference(knowledge));
  }

  public Segment toSegment() {
    return new Segment(
        additions.firstDot(),
        base.computeUnion(additions.context()),
        additions.records(),
        additions.isLegacy());
  }
}
