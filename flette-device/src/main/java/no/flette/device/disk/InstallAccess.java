package no.flette.device.disk;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.core.KeptSave;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Combines a version's permissions with the local access rights at its path, for one batch of
 * swaps. Blocking.
 */
public final class InstallAccess {
  private final FileSystem fileSystem;
  private final Map<String, Predecessor> predecessorsByPath;
  private final Set<String> restrictedPaths;
  private final Map<String, Boolean> inheritanceByDirectory = new HashMap<>();

  /** The entry that a new one replaces under another name. */
  public record Predecessor(String diskPath, LocalFile file) {}

  /**
   * Creates an instance. All paths are those on disk.
   *
   * @param predecessorsByPath by the path of each new entry
   * @param restrictedPaths the directories without a version that are owner-only because their
   *     deleted predecessor was
   */
  public InstallAccess(
      FileSystem fileSystem,
      Map<String, Predecessor> predecessorsByPath,
      Set<String> restrictedPaths) {
    this.restrictedPaths = restrictedPaths;
    this.fileSystem = fileSystem;
    this.predecessorsByPath = predecessorsByPath;
  }

  /** Prepares the staged entry that is about to take the place of {@code previous}. */
  public void prepareStaged(
      String stagedPath, String diskPath, @Nullable LocalFile previous, LocalFile next)
      throws IOException {
    if (DisplacedName.parseSuffix(stagedPath) != null) {
      // A local file that follows a rename keeps its own access rights.
      return;
    }
    Permissions permissions = getShownPermissions(next);
    Predecessor renamed = predecessorsByPath.get(diskPath);
    if (renamed != null && fileSystem.statPath(renamed.diskPath()) != null) {
      fileSystem.inheritAccess(
          stagedPath, renamed.diskPath(), keepRestrictions(permissions, renamed.file()));
      return;
    }
    if (previous != null) {
      permissions = keepRestrictions(permissions, previous);
      if (isRestrictedByChmod(previous) && !previous.snapshot().hasContentOf(next.snapshot())) {
        // An edit replaces a concurrent chmod, which its author has not seen.
        permissions = Permissions.of(permissions.bits() | Permissions.OWNER_ONLY);
      }
    } else if (next.copy() == null
        && next.snapshot().isFile()
        && next.snapshot().stat().permissions().equals(permissions)
        && !hasInheritableAccess(PathKeys.getParent(diskPath))) {
      return;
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
  public Snapshot updateDirectory(String diskPath, @Nullable LocalFile previous, LocalFile next)
      throws IOException {
    FileStat stat = fileSystem.statPath(diskPath);
    if (stat == null || stat.type() != FileStat.Type.DIRECTORY) {
      return next.snapshot();
    }
    Permissions implied = Permissions.of(false, restrictedPaths.contains(diskPath), false);
    Permissions expected =
        stat.permissions()
            .applyChange(
                previous != null && previous.version() == null
                    ? implied
                    : getShownPermissions(previous),
                next.version() == null ? implied : getShownPermissions(next));
    if ((previous == null || next.version() != null) && !expected.equals(stat.permissions())) {
      fileSystem.setPermissions(diskPath, expected);
      fileSystem.syncPaths(List.of(diskPath));
      stat = fileSystem.statPath(diskPath);
    }
    return stat == null ? next.snapshot() : Snapshot.ofDirectory(stat.permissions());
  }

  private boolean hasInheritableAccess(String directory) throws IOException {
    Boolean hasAccess = inheritanceByDirectory.get(directory);
    if (hasAccess == null) {
      hasAccess = fileSystem.hasInheritableAccess(directory);
      inheritanceByDirectory.put(directory, hasAccess);
    }
    return hasAccess;
  }

  private static boolean isRestrictedByChmod(LocalFile file) {
    KeptSave kept = file.version() == null ? null : file.version().lineage().keptSave();
    return kept != null
        && kept.replacedDot() != null
        && file.snapshot().stat().permissions().isOwnerOnly();
  }

  private static Permissions keepRestrictions(Permissions permissions, LocalFile replaced) {
    return permissions.keepLocalRestrictions(
        replaced.snapshot().stat().permissions(), getShownPermissions(replaced));
  }

  private static Permissions getShownPermissions(@Nullable LocalFile local) {
    return local == null || local.version() == null
        ? Permissions.DEFAULT
        : local.version().item().permissions();
  }
}
