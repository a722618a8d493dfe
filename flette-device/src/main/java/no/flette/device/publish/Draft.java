package no.flette.device.publish;

import java.util.List;
import java.util.concurrent.TimeUnit;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.Permissions;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.device.queue.SavedContent;
import no.flette.platform.fs.FileStat;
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

  /**
   * Returns the save in {@code file}, whose original has a later state. The queue completes the
   * item when it reads the file: with the chunks, or with the target of a link.
   */
  public static Draft ofSpooled(SpooledFile file, Permissions permissions) {
    Snapshot snapshot = file.snapshot();
    FileStat stat = snapshot.stat();
    Content content = new Content(stat.size(), snapshot.hash(), List.of(), List.of());
    return new Draft(
        snapshot.isFile()
            ? new Item.File(content, stat.modifiedNanos(), permissions)
            : new Item.Symlink(file.spoolPath()),
        snapshot,
        file.diskName(),
        SavedContent.ofSpooled(file),
        TimeUnit.NANOSECONDS.toMillis(stat.getLastChangeNanos()),
        true);
  }
}
