package no.flette.device.disk;

import java.io.IOException;
import java.util.List;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** Combines a version's permissions with the local access rights at its path. Blocking. */
public final class InstallAccess {
  private InstallAccess() {}

  /** Prepares the staged entry that is about to take the place of {@code previous}. */
  public static void prepareStaged(
      FileSystem fileSystem,
      String stagedPath,
      String diskPath,
      @Nullable LocalFile previous,
      LocalFile next)
      throws IOException {
    if (DisplacedName.parseSuffix(stagedPath) != null) {
      // A local file that follows a rename keeps its own access rights.
      return;
    }
    Permissions permissions = getShownPermissions(next);
    if (previous != null) {
      permissions =
          permissions.keepLocalRestrictions(
              previous.snapshot().stat().permissions(), getShownPermissions(previous));
    }
    // A conflict copy is no more accessible than the file that it belongs to.
    String modelPath =
        previous == null && next.copy() != null
            ? PathKeys.joinPath(
                PathKeys.getParent(diskPath), PathKeys.getName(next.copy().ownerPath()))
            : diskPath;
    fileSystem.inheritAccess(stagedPath, modelPath, permissions);
  }

  /**
   * Durably applies a change of permissions to a directory that was created or got another version,
   * and returns the snapshot to index. That reflects the umask, which is no edit.
   */
  public static Snapshot updateDirectory(
      FileSystem fileSystem, String diskPath, @Nullable LocalFile previous, LocalFile next)
      throws IOException {
    FileStat stat = fileSystem.statPath(diskPath);
    if (stat == null || stat.type() != FileStat.Type.DIRECTORY) {
      return next.snapshot();
    }
    Permissions expected =
        stat.permissions().applyChange(getShownPermissions(previous), getShownPermissions(next));
    if (next.version() != null && !expected.equals(stat.permissions())) {
      fileSystem.setPermissions(diskPath, expected);
      fileSystem.syncPaths(List.of(diskPath));
      stat = fileSystem.statPath(diskPath);
    }
    return stat == null ? next.snapshot() : Snapshot.ofDirectory(stat.permissions());
  }

  private static Permissions getShownPermissions(@Nullable LocalFile local) {
    return local == null || local.version() == null
        ? Permissions.DEFAULT
        : local.version().item().permissions();
  }
}
