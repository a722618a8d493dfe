package no.flette.device.disk;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.core.Dot;
import no.flette.core.KeptSave;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Combines a version's permissions with the local access rights at its path, for one batch of
 * swaps. Blocking.
 */
public final class InstallAccess {
  private final FileSystem fileSystem;
  private final FormerAccess formerAccess;
  private final Map<String, Predecessor> predecessorsByPath;
  private final Map<String, String> modelPathsByPath;
  private final Set<String> restrictedPaths;
  private final Set<Dot> inheritedChmodDots;
  private final Map<String, Boolean> inheritanceByDirectory = new HashMap<>();

  /** The entry that a new one replaces under another name. */
  public record Predecessor(String diskPath, LocalFile file) {}

  /**
   * Creates an instance. All paths are those on disk.
   *
   * @param predecessorsByPath by the path of each new entry
   * @param modelPathsByPath by the old path of a renamed directory, the private one that keeps its
   *     access rights
   * @param restrictedPaths the directories without a version that are owner-only because their
   *     deleted predecessor was
   * @param inheritedChmodDots the chmods that the author of the next version had merged
   */
  public InstallAccess(
      FileSystem fileSystem,
      Map<String, Predecessor> predecessorsByPath,
      Map<String, String> modelPathsByPath,
      Set<String> restrictedPaths,
      Set<Dot> inheritedChmodDots) {
    this.inheritedChmodDots = inheritedChmodDots;
    this.modelPathsByPath = modelPathsByPath;
    this.restrictedPaths = restrictedPaths;
    this.fileSystem = fileSystem;
    this.predecessorsByPath = predecessorsByPath;
    this.formerAccess = new FormerAccess(fileSystem);
  }

  public FormerAccess getFormerAccess() {
    return formerAccess;
  }

  /** Copies the access rights of {@code previous} to its model, if it has one. */
  public void saveModel(String diskPath, LocalFile previous) throws IOException {
    String modelPath = modelPathsByPath.get(diskPath);
    if (modelPath != null) {
      FileOperations.ensureDirectory(fileSystem, modelPath);
      fileSystem.inheritAccess(modelPath, diskPath, previous.snapshot().stat().permissions());
    }
  }

  /** Prepares the staged entry that is about to take the place of {@code previous}. */
  public void prepareStaged(
      String stagedPath, String diskPath, @Nullable LocalFile previous, LocalFile next)
      throws IOException {
    if (DisplacedName.parseSuffix(stagedPath) != null) {
      // A local file that follows a rename keeps its own access rights.
      return;
    }
    if (tryInheritFromPredecessor(stagedPath, diskPath, next)
        || (previous == null
            && formerAccess.tryApplyTemplate(
                stagedPath, diskPath, next.snapshot().stat().type(), getShownPermissions(next)))) {
      return;
    }
    Permissions permissions = getShownPermissions(next);
    if (previous != null) {
      permissions =
          keepRestrictions(next, previous, previous.snapshot().hasContentOf(next.snapshot()));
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
    if (previous != null
        ? tryInheritFromPredecessor(diskPath, diskPath, next)
        : next.version() == null
            && formerAccess.tryApplyTemplate(
                diskPath, diskPath, stat.type(), Permissions.DEFAULT)) {
      fileSystem.syncPaths(List.of(diskPath));
      return readSnapshot(diskPath, next);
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
      return readSnapshot(diskPath, next);
    }
    return Snapshot.ofDirectory(stat.permissions());
  }

  private Snapshot readSnapshot(String diskPath, LocalFile directory) throws IOException {
    FileStat stat = fileSystem.statPath(diskPath);
    return stat == null ? directory.snapshot() : Snapshot.ofDirectory(stat.permissions());
  }

  /** Gives {@code entryPath} the rights of the predecessor of {@code diskPath}, if that exists. */
  private boolean tryInheritFromPredecessor(String entryPath, String diskPath, LocalFile next)
      throws IOException {
    Predecessor predecessor = predecessorsByPath.get(diskPath);
    if (predecessor == null || fileSystem.statPath(predecessor.diskPath()) == null) {
      return false;
    }
    fileSystem.inheritAccess(
        entryPath,
        predecessor.diskPath(),
        keepRestrictions(next, predecessor.file(), /* mayBeChmod= */ false));
    return true;
  }

  private boolean hasInheritableAccess(String directory) throws IOException {
    Boolean hasAccess = inheritanceByDirectory.get(directory);
    if (hasAccess == null) {
      hasAccess = fileSystem.hasInheritableAccess(directory);
      inheritanceByDirectory.put(directory, hasAccess);
    }
    return hasAccess;
  }

  /** Returns whether {@code file} is owner-only by a chmod that {@code next} may not have seen. */
  private boolean isRestrictedByChmod(LocalFile file, LocalFile next) {
    Version chmod = file.version();
    KeptSave kept = chmod == null ? null : chmod.lineage().keptSave();
    return chmod != null
        && kept != null
        && kept.replacedDot() != null
        && !inheritedChmodDots.contains(chmod.dot())
        && file.snapshot().stat().permissions().isOwnerOnly()
        && (next.version() == null || !next.version().author().equals(chmod.author()));
  }

  /** An edit or a rename replaces a concurrent chmod, but only another chmod lifts it. */
  private Permissions keepRestrictions(LocalFile next, LocalFile replaced, boolean mayBeChmod) {
    Permissions permissions =
        getShownPermissions(next)
            .keepLocalRestrictions(
                replaced.snapshot().stat().permissions(), getShownPermissions(replaced));
    return !mayBeChmod && isRestrictedByChmod(replaced, next)
        ? Permissions.of(permissions.bits() | Permissions.OWNER_ONLY)
        : permissions;
  }

  private static Permissions getShownPermissions(@Nullable LocalFile local) {
    return local == null || local.version() == null
        ? Permissions.DEFAULT
        : local.version().item().permissions();
  }
}
