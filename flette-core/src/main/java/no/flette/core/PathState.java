package no.flette.core;

import java.util.List;

/**
 * The causal state of the files that have one home path.
 *
 * @param live the versions that nothing has replaced, in dot order
 * @param pending dots that are replaced at this path but have not arrived
 */
public record PathState(List<Version> live, DotSet pending) {
  public static final PathState EMPTY = new PathState(List.of(), DotSet.EMPTY);
}
