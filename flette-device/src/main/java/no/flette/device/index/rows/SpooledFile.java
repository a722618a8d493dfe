package no.flette.device.index.rows;

import java.util.List;
import java.util.concurrent.TimeUnit;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import org.jspecify.annotations.Nullable;

/**
 * A private copy of a save, which the working copy may no longer have.
 *
 * @param path the path of the original when it was copied
 * @param snapshot the original at that time
 */
public record SpooledFile(
    String path, String spoolPath, Snapshot snapshot, @Nullable String diskName, Kind kind) {

  /** Selects the budget of the copy. The ordinals are stored. */
  public enum Kind {
    SAVE,
    IMPORT,
    /** A file that an install has displaced. An application may still write to it. */
    DISPLACED
  }

  /** Returns this save after a rename of its file or of an ancestor. */
  public SpooledFile withPath(String newPath) {
    boolean hasSameName = PathKeys.getName(newPath).equals(PathKeys.getName(path));
    return new SpooledFile(newPath, spoolPath, snapshot, hasSameName ? diskName : null, kind);
  }

  public boolean isDisplaced() {
    return kind == Kind.DISPLACED;
  }

  /** The queue completes the item when it reads the file: with the chunks, or a link's target. */
  public Item toItem(Permissions permissions) {
    Content content = new Content(snapshot.stat().size(), snapshot.hash(), List.of(), List.of());
    return snapshot.isFile()
        ? new Item.File(content, snapshot.stat().modifiedNanos(), permissions)
        : new Item.Symlink(spoolPath);
  }

  public long getSaveMillis() {
    return TimeUnit.NANOSECONDS.toMillis(snapshot.stat().getLastChangeNanos());
  }
}
