package no.flette.cli.mount;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The real files that the mount has downloaded, or has hidden behind an earlier version, and that
 * no application has read through it since. Thread-safe.
 */
final class UnreadFiles {
  /** A program reads or replaces a file soon after its download, so the oldest are forgotten. */
  private static final int MAX_FILE_COUNT = 65_536;

  private record Content(long size, Instant modified) {
    Content(FileStatus status) {
      this(status.size(), status.modified());
    }
  }

  private final SequencedMap<Long, Content> contentsByInode = new LinkedHashMap<>();

  /** An empty file has nothing to read. */
  synchronized void addFile(FileStatus status) {
    if (status.isFile() && status.size() > 0) {
      contentsByInode.putLast(status.inode(), new Content(status));
      if (contentsByInode.size() > MAX_FILE_COUNT) {
        contentsByInode.pollFirstEntry();
      }
    }
  }

  /** Keeps a file unread after a change of the mount that has replaced none of its bytes. */
  synchronized void followChange(FileStatus before, FileStatus after) {
    if (containsFile(before)) {
      addFile(after);
    }
  }

  synchronized void removeInode(long inode) {
    contentsByInode.remove(inode);
  }

  synchronized boolean containsInode(long inode) {
    return contentsByInode.containsKey(inode);
  }

  synchronized boolean containsFile(FileStatus status) {
    return new Content(status).equals(contentsByInode.get(status.inode()));
  }
}
