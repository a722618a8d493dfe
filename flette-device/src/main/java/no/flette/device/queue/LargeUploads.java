package no.flette.device.queue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import no.flette.core.Content;
import no.flette.device.transfer.LargeFileUploader;

/**
 * Keeps the session of a resumable upload while queued saves of its path can reuse its chunks. The
 * path's task uses the same session before the capture.
 */
final class LargeUploads {
  private final LargeFileUploader uploader;
  private final Map<String, Set<QueueEntry>> entriesByPath = new HashMap<>();

  LargeUploads(LargeFileUploader uploader) {
    this.uploader = uploader;
  }

  void addEntry(QueueEntry entry) {
    if (entry.getSize() > Content.MAX_CHUNK_BYTES) {
      entriesByPath.computeIfAbsent(entry.getPath(), _ -> HashSet.newHashSet(1)).add(entry);
    }
  }

  /** Returns whether {@code entry} has large content. */
  boolean removeEntry(QueueEntry entry) {
    Set<QueueEntry> entries = entriesByPath.get(entry.getPath());
    boolean isRemoved = entries != null && entries.remove(entry);
    entriesByPath.remove(entry.getPath(), Set.of());
    return isRemoved;
  }

  boolean containsPath(String path) {
    return entriesByPath.containsKey(path);
  }

  void releaseSession(String path, boolean isCommitted) {
    if (!containsPath(path)) {
      uploader.forgetUpload(path, isCommitted);
    }
  }
}
