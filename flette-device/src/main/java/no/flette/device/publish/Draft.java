package no.flette.device.publish;

import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.ServerSet;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.grid.content.Upload;
import org.jspecify.annotations.Nullable;

/**
 * A local change whose content is stored, ready to be sealed.
 *
 * @param item null for a delete, as is {@code snapshot}
 * @param upload null if there is no new content
 * @param spooled the source, if it is not the working copy
 * @param saveMillis when the user made the change
 * @param isTouch whether only the modification time differs from the published file's
 * @param isReplacement whether the file of another path was renamed over the path's own
 * @param isOutdated whether the file is known to have a later state
 */
public record Draft(
    String path,
    @Nullable Item item,
    @Nullable Snapshot snapshot,
    @Nullable String diskName,
    @Nullable Upload upload,
    @Nullable SpooledFile spooled,
    long saveMillis,
    boolean isTouch,
    boolean isReplacement,
    boolean isOutdated) {
  /** Returns the base of a save that an install displaced; null for any other change. */
  public @Nullable DotSet findDisplacedBase() {
    return spooled == null ? null : spooled.displacedBase();
  }

  /** Returns the base of a save or delete of a file that no longer has a row. */
  public @Nullable LocalFile findRemovedFile() {
    return spooled == null || spooled.removal() == null ? null : spooled.getRemovedFile();
  }

  /** Returns the size of the content that is only in memory until its segment is prepared. */
  public int getUnsentBytes() {
    return upload != null && upload.getHolders().equals(ServerSet.EMPTY) ? (int) getSize() : 0;
  }

  long getSize() {
    return item == null ? 0 : item.getFileSize();
  }
}
