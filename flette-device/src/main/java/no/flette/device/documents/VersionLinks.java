package no.flette.device.documents;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.disk.PrivateArea;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.UnreadVersion;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.slf4j.LoggerFactory;

/**
 * The hard links that keep the access time of each {@link UnreadVersion} when a save replaces its
 * file, also while the daemon is stopped. Blocking.
 */
record VersionLinks(FileSystem fileSystem) {
  private static final String DIRECTORY = PathKeys.METADATA_DIRECTORY + "/unread";

  static String getLinkPath(Intent intent) {
    return PathKeys.joinPath(DIRECTORY, Hash.computeHash(RowCodec.encodeIntent(intent)).toString());
  }

  /** Returns false if an access time proves that no process has read the file to be replaced. */
  boolean mayBeRead(Intent intent) throws IOException {
    return fileSystem.showsRead(intent.diskPath())
        || !fileSystem.recordsReads(intent.stagedPath() + "-probe");
  }

  /** Links the staged file of {@code intent}. Without access times, it stays unread. */
  void createLink(Intent intent) throws IOException {
    PrivateArea.restoreDirectory(fileSystem, DIRECTORY);
    try {
      fileSystem.createHardLink(intent.stagedPath(), getLinkPath(intent));
    } catch (IOException _) {
      // The recovery of the intent needs the name, also on a volume without hard links.
      fileSystem.openFile(getLinkPath(intent), FileSystem.OpenMode.CREATE_NEW).close();
    }
  }

  /**
   * Returns whether an access time proves that another process has read {@code version}.
   *
   * @param indexed the current snapshot of that version at {@code diskPath}
   */
  boolean showsRead(UnreadVersion version, String diskPath, Snapshot indexed) {
    try {
      FileStat link = fileSystem.statPath(version.linkPath());
      boolean hasLink = link != null && link.size() > 0;
      return (hasLink || isAtPath(diskPath, indexed))
          && fileSystem.showsReadOfVersion(
              hasLink ? version.linkPath() : diskPath,
              version.installed().stat().modifiedNanos(),
              indexed.stat().modifiedNanos());
    } catch (IOException _) {
      return false;
    }
  }

  List<String> listLinks() {
    try {
      return fileSystem.listNames(DIRECTORY).stream()
          .map(name -> PathKeys.joinPath(DIRECTORY, name))
          .toList();
    } catch (IOException _) {
      return List.of(); // The first link creates the directory.
    }
  }

  /** The next start retries a link that remains. */
  void deleteLinks(Collection<String> linkPaths) {
    for (String linkPath : linkPaths) {
      try {
        FileStat link = fileSystem.statPath(linkPath);
        // On Windows, a delete clears the read-only flag of all names.
        if (link != null && !(link.permissions().isReadOnly() && link.linkCount() > 1)) {
          fileSystem.deleteFile(linkPath);
        }
      } catch (IOException e) {
        LoggerFactory.getLogger(VersionLinks.class).debug("cannot delete {}", linkPath, e);
      }
    }
  }

  private boolean isAtPath(String diskPath, Snapshot indexed) throws IOException {
    FileStat stat = fileSystem.statPath(diskPath);
    return stat != null
        && (indexed.hasSizeAndTimeOf(stat)
            || (stat.inode() != 0 && stat.inode() == indexed.stat().inode()));
  }
}
