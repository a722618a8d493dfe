package no.flette.device.capture;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.index.local.DirectoryInodes;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;

/**
 * Selects the rows that belong to the new directory at the old name of a renamed one. They were
 * indexed before the rename was found, and must not move with it.
 */
final class SuccessorRows {
  private final FolderContext context;
  private final String directory;
  private final String targetDiskPath;
  private final RenameProbe.Successor successor;
  private final Set<String> rootPaths = new TreeSet<>();

  /** Blocking, as is {@link #examineEntry}. */
  SuccessorRows(
      FolderContext context,
      String directory,
      String targetDiskPath,
      RenameProbe.Successor successor) {
    this.targetDiskPath = targetDiskPath;
    this.context = context;
    this.directory = directory;
    this.successor = successor;
    for (String name : successor.childNames()) {
      Entry child = context.index().getEntry(PathKeys.joinPath(directory, name));
      boolean hasOnlyCopies = child.local() == null && !child.copyPaths().isEmpty();
      // A successor can have the names of indexed children, whose rows must move. So must
      // the versions that only a conflict copy shows.
      if ((!successor.isLate() && !hasOnlyCopies && !successor.renamedChildNames().contains(name))
          || (child.local() != null && child.local().hasUnknownBase())
          // The row of an empty directory has no change time, and its version precedes its install.
          || (child.isLocalDirectory()
              && child.childCount() == 0
              && !successor.renamedChildNames().contains(name))
          || postdatesSuccessor(child)) {
        addUnlessMoved(child);
      }
    }
  }

  Permissions getPermissions() {
    return successor.permissions();
  }

  /** Returns 0 if the file system has no birth times. */
  long getArrivalMillis() {
    return successor.arrivalMillis();
  }

  boolean hasLocalRow() {
    return rootPaths.stream().anyMatch(path -> context.index().getEntry(path).local() != null);
  }

  /** Returns whether the successor may have an entry at {@code path} on disk. */
  boolean mayHavePath(String path) {
    int depth = PathKeys.countLevels(path) - PathKeys.countLevels(directory);
    return depth == 0
        || successor.childNames().contains(PathKeys.getName(PathKeys.getAncestor(path, depth - 1)));
  }

  boolean containsPath(String path) {
    return PathKeys.findAncestor(path, rootPaths::contains) != null;
  }

  /** Adds {@code entry} if it is the successor's, below a name that both directories have. */
  void examineEntry(Entry entry) {
    if (mayHavePath(entry.path()) && !containsPath(entry.path()) && postdatesSuccessor(entry)) {
      addUnlessMoved(entry);
    }
  }

  /** Returns the paths of the successor's entries whose parents are not among them. */
  List<String> listRootPaths() {
    return List.copyOf(rootPaths);
  }

  /** Names and times only suggest that {@code entry} stays. Its identity on disk decides. */
  private void addUnlessMoved(Entry entry) {
    LocalFile row = entry.local();
    if (row == null || row.hasUnknownBase() || !hasMoved(entry, row)) {
      rootPaths.add(entry.path());
    }
  }

  private boolean hasMoved(Entry entry, LocalFile row) {
    String oldDiskPath = context.index().getDiskPath(entry.path());
    FileStat indexed = row.snapshot().stat();
    try {
      FileStat old = context.getFileSystem().statPath(oldDiskPath);
      if (old != null
          && !postdatesSuccessor(entry)
          && (old.type() != indexed.type()
              || (!row.isDirectory() && old.inode() != indexed.inode()))) {
        return true;
      }
      FileStat moved =
          context
              .getFileSystem()
              .statPath(
                  PathKeys.replacePrefix(
                      oldDiskPath, context.index().getDiskPath(directory), targetDiskPath));
      if (moved == null || moved.inode() == 0) {
        return false;
      } else if (!row.isDirectory()) {
        // A hard link can give the file both names.
        return row.snapshot().hasInodeOf(moved) && (old == null || old.inode() != moved.inode());
      }
      DirectoryInodes.Directory known =
          context.index().getMoves().inodes().findDirectory(moved.inode());
      return known != null && known.isAt(entry.path(), moved) && !row.view().isEmpty();
    } catch (IOException _) {
      return false; // The task of the path reports the error.
    }
  }

  /**
   * Returns whether the row was written, installed or moved to its path after the successor's
   * arrival.
   */
  private boolean postdatesSuccessor(Entry entry) {
    LocalFile row = entry.local();
    long arrivalMillis = successor.arrivalMillis();
    return row != null
        && (TimeUnit.NANOSECONDS.toMillis(row.snapshot().stat().changeNanos()) >= arrivalMillis
            || entry.getLive().stream()
                .filter(version ->
                    (version.author().equals(context.deviceName()) && !hasChangeTime(row))
                        || (row.isDirectory() && row.base().containsDot(version.dot())))
                .anyMatch(version -> version.timeMillis() >= arrivalMillis));
  }

  /**
   * A delayed save can be captured after the successor's arrival, so its file's change time takes
   * precedence.
   */
  private static boolean hasChangeTime(LocalFile row) {
    return row.snapshot().isFile() && row.snapshot().stat().changeNanos() != 0;
  }
}
