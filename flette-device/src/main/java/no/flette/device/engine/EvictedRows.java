package no.flette.device.engine;

import static no.flette.core.SmallLists.hasMatch;

import java.io.IOException;
import java.util.Objects;
import no.flette.core.NodeView;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.device.disk.FormerAccess;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Gives the save of an evicted file the base and the mode that the file would still have had. */
record EvictedRows(FolderContext context) {
  private static final int KEPT_BITS = Permissions.EXECUTABLE | Permissions.OWNER_ONLY;

  /**
   * Returns {@code entry}, where a scan has found a file, with the row that an eviction has
   * removed. Its user has seen that version, and an application may still have had it loaded.
   */
  Entry restoreRow(Entry entry, @Nullable String diskName, boolean hasChange) {
    FolderIndex index = context.index();
    if (entry.local() != null || context.filterLoader().getResidentPaths() == null) {
      return entry;
    }
    LocalFile evicted = index.getOnDemandTable().takeEvictedFile(entry);
    if (evicted == null
        || hasChange
        || hasMatch(evicted.listNodes(), node -> !index.listLocalPaths(node).isEmpty())) {
      return entry;
    }
    if (!tryRestoreAccess(index.getDiskPath(entry.path(), diskName), evicted)) {
      return entry; // A save without a base lifts no restriction.
    }
    if (index.getMetadata().isRebuilding()) {
      return entry; // The file may be a version that was fetched after a restored backup.
    }
    index.setLocal(
        entry.path(),
        followMove(evicted, entry.view())
            .withDiskName(diskName)
            .withPresence(LocalFile.Presence.OUT_OF_SCOPE));
    return index.getEntry(entry.path());
  }

  private static LocalFile followMove(LocalFile evicted, PathView view) {
    boolean hasMoved =
        hasMatch(
            evicted.view().nodes(),
            node -> {
              NodeView shown = Objects.requireNonNull(view.findNode(node.getId()));
              return shown.link().moveCount() != node.link().moveCount();
            });
    return hasMoved
        ? evicted.withView(evicted.view().followMove(view), evicted.version())
        : evicted;
  }

  /** Blocking. The save has created the file with default rights, which no user has chosen. */
  private boolean tryRestoreAccess(String diskPath, LocalFile evicted) {
    try {
      FileStat stat = context.getFileSystem().statPath(diskPath);
      if (stat == null || stat.type() != FileStat.Type.FILE) {
        return stat != null;
      }
      int keptBits = evicted.snapshot().stat().permissions().bits() & KEPT_BITS;
      Permissions permissions = Permissions.of(stat.permissions().bits() | keptBits);
      if (!permissions.equals(stat.permissions())) {
        context.getFileSystem().setPermissions(diskPath, permissions);
      }
      if (!context.getFileSystem().hasRestrictedAccess(diskPath)) {
        var _ =
            new FormerAccess(context.getFileSystem())
                .tryApplyTemplate(diskPath, diskPath, evicted, permissions);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
