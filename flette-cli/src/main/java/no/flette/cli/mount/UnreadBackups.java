package no.flette.cli.mount;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import no.flette.core.PathKeys;
import org.jspecify.annotations.Nullable;

/**
 * The unread files that were renamed to backup names, as a save may begin. The document's path is
 * marked as unseen until the backup is read, or a later rename shows that no save follows.
 * Thread-safe.
 */
final class UnreadBackups {
  private final AbsentTree absent;
  private final Map<Long, String> documentPathsByInode = new ConcurrentHashMap<>();

  UnreadBackups(AbsentTree absent) {
    this.absent = absent;
  }

  /** Call before the unread file {@code inode} is renamed. */
  void prepareRename(long inode, String source, String target) throws IOException {
    // A downloaded file that takes a vacated name is no save.
    if (documentPathsByInode.values().remove(target)) {
      absent.markSeen(target);
    }
    String documentPath = documentPathsByInode.get(inode);
    if (documentPath != null && !isBackupOf(target, documentPath)) {
      removeBackup(inode);
    } else if (documentPath == null && isBackupOf(target, source)) {
      absent.markUnseen(source);
      documentPathsByInode.put(inode, source);
    }
  }

  /** Withdraws the mark, if {@code inode} is such a backup. */
  void removeBackup(long inode) throws IOException {
    String documentPath = documentPathsByInode.remove(inode);
    if (documentPath != null) {
      absent.markSeen(documentPath);
    }
  }

  /**
   * Keeps the mark for good, since {@code inode} is deleted and its number may be reused. Returns
   * the document's path, or null if {@code inode} is no such backup.
   */
  @Nullable String recordDelete(long inode) {
    return documentPathsByInode.remove(inode);
  }

  private static boolean isBackupOf(String path, String documentPath) {
    String name = PathKeys.getName(path);
    String documentName = PathKeys.getName(documentPath);
    return !PathKeys.getExtension(name).equals(PathKeys.getExtension(documentName))
        || (name.startsWith(documentName) && !name.equals(documentName));
  }
}
