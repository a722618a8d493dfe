package no.flette.device.task;

import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** A file that is no longer at {@code path}, where {@code file} was its row. */
public record RenameSource(String path, LocalFile file) {
  /** Without inode numbers, only the hash distinguishes two files with the same size and time. */
  public boolean matchesFile(FileStat stat, @Nullable Hash hash) {
    Snapshot snapshot = file.snapshot();
    return snapshot.stat().inode() == stat.inode()
        && !isReusedInode(snapshot.stat(), stat)
        && snapshot.hasSizeAndTimeOf(stat)
        && (stat.inode() != 0 || hash == null || hash.equals(snapshot.hash()));
  }

  /**
   * Returns where the main file is if it has moved to the directory of {@code targetPath} too. Null
   * unless this file is a conflict copy that has kept its name.
   */
  public @Nullable String findOwnerPathBeside(String targetPath) {
    return file.isConflictCopy() && PathKeys.getName(path).equals(PathKeys.getName(targetPath))
        ? file.changePath(targetPath).getOwnerPath(targetPath)
        : null;
  }

  public static boolean isReusedInode(FileStat former, FileStat present) {
    return former.generation() != 0
        && present.generation() != 0
        && former.generation() != present.generation();
  }
}
