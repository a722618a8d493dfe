package no.flette.device.index;

import no.flette.core.DotSet;
import org.jspecify.annotations.Nullable;

/**
 * A private copy of local content that waits to be published at {@code path}.
 *
 * @param snapshot the original file when it was copied
 * @param displacedBase null for a save made offline, whose base is that of the working copy's file;
 *     otherwise the base of an edit that an install displaced
 */
public record SpooledFile(
    long sequence,
    String path,
    String spoolPath,
    Snapshot snapshot,
    @Nullable String diskName,
    @Nullable DotSet displacedBase) {}
