package no.flette.device.reconcile;

import no.flette.device.filter.PathFilter;
import org.jspecify.annotations.Nullable;

/**
 * The values that the decision on a path's local change depends on.
 *
 * @param isSuspended whether the path or an ancestor is part of a rename that is being examined
 * @param match the row that the rebuild proposes for an unmatched file
 */
public record PathFacts(
    String path,
    LocalState localState,
    PathFilter.Verdict verdict,
    boolean isSuspended,
    Step.@Nullable Match match,
    ChangeFacts change) {}
