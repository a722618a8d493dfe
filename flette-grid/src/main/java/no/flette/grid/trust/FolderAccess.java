package no.flette.grid.trust;

import java.time.Duration;
import no.flette.grid.FolderId;
import no.flette.grid.coding.FolderKeys;

/**
 * A folder as one of its devices sees it.
 *
 * @param keys the keys in one membership; they do not follow later rotations
 */
public record FolderAccess(
    FolderId id, String name, boolean canWrite, FolderKeys keys, Duration retention) {}
