package no.flette.device.index;

import no.flette.core.Item;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * A new state of the entry at {@code path}.
 *
 * @param diskName the name on disk, if it is not in NFC
 * @param source the row that the same inode had at another path
 * @param isReplacement whether it is another file than the indexed one, and so no edit of that
 * @param ownerPath set if {@code source} is a conflict copy that is still beside its main file
 */
public record Save(
    String path,
    Item item,
    Snapshot snapshot,
    @Nullable String diskName,
    @Nullable LocalFile source,
    boolean isReplacement,
    @Nullable String ownerPath) {
  /**
   * Returns this save with the synced owner-only flag of {@code source}, if the file still has it.
   * The replaced row shows no such change where a umask restricts every file.
   */
  public Save inheritRestriction() {
    Version version = source == null ? null : source.version();
    if (version == null
        || !version.item().permissions().isOwnerOnly()
        || !snapshot.stat().permissions().isOwnerOnly()) {
      return this;
    }
    Item restricted =
        item.withPermissions(Permissions.of(item.permissions().bits() | Permissions.OWNER_ONLY));
    return new Save(path, restricted, snapshot, diskName, source, isReplacement, ownerPath);
  }
}
