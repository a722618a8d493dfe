package no.flette.device.publish;

import no.flette.core.Item;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.grid.content.Upload;
import org.jspecify.annotations.Nullable;

/**
 * A captured change whose content is stored, ready to be sealed.
 *
 * @param item null for a delete, as is {@code snapshot}
 * @param upload null if there is no content
 * @param spooled the source, if it is not the working copy
 */
record Draft(
    @Nullable Item item,
    @Nullable Snapshot snapshot,
    @Nullable String diskName,
    @Nullable Upload upload,
    @Nullable SpooledFile spooled) {}
