package no.flette.device.capture;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.FolderContext;

/**
 * Selects the rows that belong to the new directory at the old name of a renamed one. They were
 * indexed before the rename was found, and must not move with it.
 */
final class SuccessorRows {
  private final FolderContext context;
  private final String directory;
  private final RenameProbe.Successor successor;
  private final Set<String> rootPaths = new TreeSet<>();

  SuccessorRows(FolderContext context, String directory, RenameProbe.Successor successor) {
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
        rootPaths.add(child.path());
      }
    }
  }

  Permissions getPermissions() {
    return successor.permissions();
  }

  /** Returns the maximum if the file system has no birth times. */
  long getBirthMillis() {
    return successor.birthMillis() == 0 ? Long.MAX_VALUE : successor.birthMillis();
  }

  boolean containsPath(String path) {
    return PathKeys.findAncestor(path, rootPaths::contains) != null;
  }

  /** Adds {@code entry} if it is the successor's, below a name that both directories have. */
  void examineEntry(Entry entry) {
    int depth = PathKeys.countLevels(entry.path()) - PathKeys.countLevels(directory);
    String childName = PathKeys.getName(PathKeys.getAncestor(entry.path(), depth - 1));
    if (successor.childNames().contains(childName)
        && !containsPath(entry.path())
        && postdatesSuccessor(entry)) {
      rootPaths.add(entry.path());
    }
  }

  /** Returns the paths of the successor's entries whose parents are not among them. */
  List<String> listRootPaths() {
    return List.copyOf(rootPaths);
  }

  /** Returns whether the row was written, installed or moved to its path after the birth. */
  private boolean postdatesSuccessor(Entry entry) {
    LocalFile row = entry.local();
    long birthMillis = successor.birthMillis();
    return row != null
        && (TimeUnit.NANOSECONDS.toMillis(row.snapshot().stat().changeNanos()) >= birthMillis
            || entry.getLive().stream()
                .filter(version ->
                    (version.author().equals(context.deviceName()) && !hasChangeTime(row))
                        || (row.isDirectory() && row.base().containsDot(version.dot())))
                .anyMatch(version -> version.timeMillis() >= birthMillis));
  }

  /** A delayed save can be captured after the birth, so its file's change time takes precedence. */
  private static boolean hasChangeTime(LocalFile row) {
    return row.snapshot().isFile() && row.snapshot().stat().changeNanos() != 0;
  }
}
