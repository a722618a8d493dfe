package no.flette.device.capture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.PathKeys;
import no.flette.device.documents.LoadedDocuments;
import no.flette.device.index.FolderIndex;
import no.flette.platform.fs.Watcher;

/**
 * Finds the renames of unread versions in one batch of watch events. A stale save may have replaced
 * the file before any scan sees its inode at the new name.
 */
record UnreadRenames(FolderIndex index, LoadedDocuments documents) {
  /** Returns the disk path of each new name, by the path of the old one. */
  Map<String, String> findTargets(List<Watcher.Event> events) {
    Map<String, String> targetsBySource = new LinkedHashMap<>();
    String source = null;
    for (Watcher.Event event : events) {
      if (event.kind() != Watcher.Kind.REMOVED && source == null) {
        continue;
      }
      String path = PathKeys.normalizePath(event.path());
      if (event.kind() == Watcher.Kind.REMOVED && documents.hasUnreadVersion(path)) {
        source = path;
      } else if (source != null && RenameCandidates.keepsIdentity(source, path)) {
        // Only the next event of such a name can be the rename's. A creation is WRITING on Linux.
        if (event.kind() == Watcher.Kind.CHANGED && index.getEntry(path).local() == null) {
          targetsBySource.put(source, event.path());
        }
        source = null;
      }
    }
    return targetsBySource;
  }
}
