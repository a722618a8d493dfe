package no.flette.server.feed;

import no.flette.core.DotSet;
import no.flette.grid.format.SignedCommit;

/**
 * What a subscriber knew when it subscribed. The parts stay separate, because their union would
 * copy a leaf of the vector for each replica in {@code otherDots}.
 *
 * @param checkpointDots the vector of a checkpoint, which all its subscribers share
 */
public record KnownDots(DotSet checkpointDots, DotSet otherDots) {
  DotSet findUnknownDots(DotSet dots) {
    return dots.computeDifference(checkpointDots).computeDifference(otherDots);
  }

  boolean containsCommit(SignedCommit commit) {
    return findUnknownDots(commit.getDots()).isEmpty();
  }
}
