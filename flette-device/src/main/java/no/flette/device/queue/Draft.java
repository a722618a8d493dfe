package no.flette.device.queue;

import no.flette.core.Item;
import no.flette.core.Permissions;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.SpooledFile;
import org.jspecify.annotations.Nullable;

/**
 * A save that is ready to be captured.
 *
 * @param item has no chunks if the content is only in the spool
 * @param content null if {@code item} has no bytes to store
 * @param saveMillis when the user made the change
 * @param isOutdated whether the file is known to have a later state
 */
public record Draft(
    Item item,
    Snapshot snapshot,
    @Nullable String diskName,
    @Nullable SavedContent content,
    long saveMillis,
    boolean isOutdated) {

  /** Returns the save in a file that an install has displaced from {@code path}. */
  public static Draft ofPrivateFile(
      String path, String privatePath, Snapshot snapshot, Permissions permissions) {
    return ofSpooled(
        new SpooledFile(path, privatePath, snapshot, null, SpooledFile.Kind.DISPLACED),
        permissions);
  }

  /** Returns the save in {@code file}, whose original has a later state. */
  public static Draft ofSpooled(SpooledFile file, Permissions permissions) {
    return new Draft(
        file.toItem(permissions),
        file.snapshot(),
        file.diskName(),
        SavedContent.ofSpooled(file),
        file.getSaveMillis(),
        true);
  }
}
