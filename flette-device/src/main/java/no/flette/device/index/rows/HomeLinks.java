package no.flette.device.index.rows;

import java.util.List;
import no.flette.core.DotSet;
import no.flette.core.PathState;

/**
 * The part of an {@link Entry} that concerns the nodes whose home is its path.
 *
 * @param pending as in {@link PathState}
 * @param shownPaths the other entries that store such a node
 * @param localPaths the other entries whose local file has such a node
 */
public record HomeLinks(DotSet pending, List<String> shownPaths, List<String> localPaths) {
  static final HomeLinks NONE = new HomeLinks(DotSet.EMPTY, List.of(), List.of());

  boolean isEmpty() {
    return pending.isEmpty() && shownPaths.isEmpty() && localPaths.isEmpty();
  }
}
