package no.flette.grid.placement;

import no.flette.core.ServerSet;
import no.flette.grid.FolderId;

/**
 * All that the writers of a folder stored on the servers {@code listed}. Everything that a version
 * needs is in one holder set (I4), so that is the unit of rebalancing.
 */
public record HolderSet(FolderId folderId, ServerSet listed) {}
