package no.flette.device.capture;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import no.flette.core.BackupNames;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.documents.OpenDocuments;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.reconcile.DeleteRules;
import no.flette.device.task.RenameSource;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** Finds out from the disk whether a new entry is an indexed one under a new name. Blocking. */
public final class RenameProbe {
  /** Without an inode number, only its age tells a renamed empty directory from a new one. */
  private static final Duration MIN_EMPTY_DIRECTORY_AGE = Duration.ofSeconds(2);

  /**
   * An indexed entry that may have been renamed.
   *
   * @param stat what is known of its metadata
   * @param children some published children of a directory, by their names on disk
   * @param hasAbsentChild whether it has a child that this device has not downloaded
   */
  public record Source(
      String path,
      String diskPath,
      FileStat stat,
      Hash hash,
      Map<String, Snapshot> children,
      boolean hasAbsentChild) {}

  /**
   * A new directory under the old name of a renamed one, with the NFC names of its children.
   *
   * @param renamedChildNames the NFC names of the renamed directory's children
   * @param isLate whether it got the name too long after the rename to be part of a bundle's save
   * @param arrivalMillis when it got the name; 0 if that is unknown
   */
  public record Successor(
      FileStat stat,
      Set<String> childNames,
      Set<String> renamedChildNames,
      boolean isLate,
      long arrivalMillis) {
    public Permissions permissions() {
      return stat.permissions();
    }
  }

  private final WorkingCopy workingCopy;
  private final FileSystem fileSystem;
  private final OpenDocuments openDocuments;

  public RenameProbe(WorkingCopy workingCopy, OpenDocuments openDocuments) {
    this.workingCopy = workingCopy;
    this.fileSystem = workingCopy.fileSystem();
    this.openDocuments = openDocuments;
  }

  /**
   * Returns the one of {@code sources} that has moved to {@code targetDiskPath}, if any.
   *
   * @param isIdentified whether an earlier probe found it there; a save may have replaced it since
   * @param mayBeBundle false if the directory at the old name is known to be no save of the source
   */
  public @Nullable Source findSource(
      List<Source> sources, String targetDiskPath, boolean isIdentified, boolean mayBeBundle)
      throws IOException {
    for (Source source : sources) {
      if ((isIdentified || isSameEntry(source, targetDiskPath))
          && isMove(source, targetDiskPath, mayBeBundle)) {
        return source;
      }
    }
    return null;
  }

  public @Nullable Successor findSuccessor(Source source, String targetDiskPath)
      throws IOException {
    FileStat stat = fileSystem.statPath(source.diskPath());
    if (stat == null || stat.type() != FileStat.Type.DIRECTORY) {
      return null;
    }
    Set<String> childNames = listNormalizedNames(source.diskPath());
    Set<String> renamedChildNames;
    try {
      renamedChildNames = listNormalizedNames(targetDiskPath);
    } catch (IOException _) {
      renamedChildNames = childNames; // An unreadable directory may have any of them.
    }
    FileStat target = fileSystem.statPath(targetDiskPath);
    return new Successor(
        stat,
        childNames,
        renamedChildNames,
        isLateSuccessor(source, stat, target, targetDiskPath),
        TimeUnit.NANOSECONDS.toMillis(readArrivalNanos(source, stat, target)));
  }

  private Set<String> listNormalizedNames(String diskPath) throws IOException {
    return fileSystem.listNames(diskPath).stream()
        .map(PathKeys::normalizePath)
        .collect(Collectors.toSet());
  }

  private static boolean hasSameInode(FileStat before, FileStat after) {
    return after.type() == before.type()
        && after.inode() == before.inode()
        && (before.generation() == 0 || after.generation() == before.generation());
  }

  boolean isSameEntry(Source source, String targetDiskPath) throws IOException {
    FileStat before = source.stat();
    FileStat after = fileSystem.statPath(targetDiskPath);
    if (after == null || after.type() != before.type()) {
      return false;
    }
    boolean isDirectory = after.type() == FileStat.Type.DIRECTORY;
    if (!isDirectory
        && after.size() == before.size()
        && after.modifiedNanos() == before.modifiedNanos()) {
      // Small files that were written together often have the same size and time.
      return hasSameInode(before, after)
          && (before.generation() != 0
              || after.size() > Content.MAX_CHUNK_BYTES
              || (after.inode() != 0
                  && predatesObservation(fileSystem.readBirthNanos(targetDiskPath), before, after))
              || hasSameContent(source, targetDiskPath));
    }
    boolean hasSameNumber = after.inode() == before.inode();
    long birthNanos =
        hasSameNumber && after.inode() != 0 ? fileSystem.readBirthNanos(targetDiskPath) : 0;
    if (birthNanos != 0 && predatesObservation(birthNanos, before, after)) {
      return true;
    } else if (!isDirectory) {
      // Without a generation, only its content identifies a touched file.
      return after.inode() != 0
          && hasSameInode(before, after)
          && after.size() == before.size()
          && after.size() > 0
          && after.size() <= Content.MAX_CHUNK_BYTES
          && hasSameContent(source, targetDiskPath);
    } else if (source.children().isEmpty()) {
      return hasSameInode(before, after)
          && birthNanos == 0
          && isOldEmptySibling(source, targetDiskPath);
    }
    // Unrelated directories often have subdirectories of the same names, so only files can
    // outweigh another generation.
    Map<String, Snapshot> children = new LinkedHashMap<>(source.children());
    if (hasSameNumber && !hasSameInode(before, after)) {
      children.values().removeIf(Snapshot::isDirectory);
    }
    return !children.isEmpty() && hasSameChildren(children, targetDiskPath);
  }

  private boolean hasSameContent(Source source, String targetDiskPath) throws IOException {
    return workingCopy.takeSnapshot(targetDiskPath) instanceof Snapshot(_, Hash hash, _)
        && hash.equals(source.hash());
  }

  /** File systems give the number of a deleted inode to the next new one. */
  private static boolean predatesObservation(long birthNanos, FileStat before, FileStat after) {
    if (before.generation() != 0) {
      return after.generation() == before.generation();
    }
    // A lower change time shows a step of the clock, and equal coarse times have no order.
    return birthNanos != 0
        && after.changeNanos() >= before.changeNanos()
        && (birthNanos < before.changeNanos()
            || (birthNanos == before.changeNanos() && FileStat.computeGeneration(birthNanos) != 0));
  }

  /**
   * Returns whether the old name is unused and the new one is in use. A name that is used again at
   * once keeps its identity, because applications save files and bundles by renaming them away.
   */
  private boolean isMove(Source source, String targetDiskPath, boolean mayBeBundle)
      throws IOException {
    FileStat target = fileSystem.statPath(targetDiskPath);
    if (target == null || target.type() != source.stat().type()) {
      return false;
    }
    FileStat successor = fileSystem.statPath(source.diskPath());
    if (target.type() != FileStat.Type.DIRECTORY) {
      return (successor == null
              || (hasRenameTime(target)
                  && !mayBeBackup(source, targetDiskPath)
                  && isLateSuccessor(source, successor, target, targetDiskPath)))
          && (fileSystem.statPath(PathKeys.getParent(source.diskPath())) == null
              || openDocuments.findLockName(source.diskPath()).isEmpty());
    }
    if (successor == null
        || !mayBeBundle
        || isLateSuccessor(source, successor, target, targetDiskPath)) {
      return true;
    }
    if (source.stat().inode() == 0
        && fileSystem.readBirthNanos(targetDiskPath)
            > fileSystem.readBirthNanos(source.diskPath())) {
      return false; // The entries were moved into a new directory.
    }
    for (Map.Entry<String, Snapshot> child : source.children().entrySet()) {
      FileStat stat = fileSystem.statPath(PathKeys.joinPath(source.diskPath(), child.getKey()));
      if (stat == null
          || (stat.type() == FileStat.Type.DIRECTORY) != child.getValue().isDirectory()) {
        return true; // A saved bundle has all its former names.
      }
    }
    return source.children().isEmpty() || source.hasAbsentChild();
  }

  /** A running daemon would have accepted the rename before the old name was used again. */
  private boolean isLateSuccessor(
      Source source, FileStat successor, @Nullable FileStat target, String targetDiskPath)
      throws IOException {
    long arrivalNanos =
        mayBeBackup(source, targetDiskPath)
            ? fileSystem.readBirthNanos(source.diskPath())
            : readArrivalNanos(source, successor, target);
    return target != null
        && target.changeNanos() != 0
        && arrivalNanos > target.changeNanos() + DeleteRules.SETTLE_DELAY.toNanos();
  }

  /**
   * A second save or a chmod makes the successor of a backup look late. Taking that for a move
   * would hide a conflict, so the times count only if the new name is unrelated.
   */
  private static boolean mayBeBackup(Source source, String targetDiskPath) {
    return BackupNames.containsStem(source.path(), PathKeys.normalizePath(targetDiskPath));
  }

  /** An entry that is older than the rename of {@code source} got its name by another rename. */
  private long readArrivalNanos(Source source, FileStat successor, @Nullable FileStat target)
      throws IOException {
    long birthNanos = fileSystem.readBirthNanos(source.diskPath());
    return birthNanos != 0
            && target != null
            && birthNanos < target.changeNanos()
            && hasRenameTime(successor)
        ? successor.changeNanos()
        : birthNanos;
  }

  /** A write sets both times, and some file systems have only one. */
  static boolean hasRenameTime(FileStat stat) {
    return stat.inode() != 0 && stat.changeNanos() > stat.modifiedNanos();
  }

  private boolean hasSameChildren(Map<String, Snapshot> children, String targetDiskPath)
      throws IOException {
    int matchCount = 0;
    boolean hasSameFile = false;

    for (Map.Entry<String, Snapshot> child : children.entrySet()) {
      Snapshot expected = child.getValue();
      FileStat stat = fileSystem.statPath(PathKeys.joinPath(targetDiskPath, child.getKey()));
      if (stat != null
          && stat.type() == expected.stat().type()
          && (expected.isDirectory()
              ? !RenameSource.isReusedInode(expected.stat(), stat)
              : (hasSameInode(expected.stat(), stat) && stat.size() == expected.stat().size()))) {
        matchCount++;
        hasSameFile |= !expected.isDirectory();
      }
    }
    return 2 * matchCount > children.size() || (2 * matchCount == children.size() && hasSameFile);
  }

  private boolean isOldEmptySibling(Source source, String targetDiskPath) throws IOException {
    return PathKeys.getParent(source.diskPath()).equals(PathKeys.getParent(targetDiskPath))
        && fileSystem.listNames(targetDiskPath).isEmpty()
        && !workingCopy.isRecent(
            fileSystem.readBirthNanos(targetDiskPath), MIN_EMPTY_DIRECTORY_AGE);
  }
}
