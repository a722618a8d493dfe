package no.flette.device.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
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
  private final Map<String, List<Predecessor>> sourcesByPath;
  private final Map<String, Boolean> inheritanceByDirectory = new HashMap<>();

  /** The entry that a new one replaces under another name. */
  public record Predecessor(String diskPath, LocalFile file) {}

  /**
   * Creates an instance. All paths are those on disk.
   *
   * @param predecessorsByPath by the path of each new entry
   * @param modelPathsByPath by the old path of a renamed directory, the private one that keeps its
   *     access rights
   * @param sourcesByPath by the path of each entry, the other entries that it was made from
   */
  public InstallAccess(
      FileSystem fileSystem,
      Map<String, Predecessor> predecessorsByPath,
      Map<String, String> modelPathsByPath,
      Map<String, List<Predecessor>> sourcesByPath) {
    this.sourcesByPath = sourcesByPath;
    this.modelPathsByPath = modelPathsByPath;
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
      formerAccess.saveModel(modelPath, diskPath, previous.snapshot().stat().permissions());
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
    if (tryInheritFromSource(stagedPath, diskPath, previous, next)
        || tryInheritFromPredecessor(stagedPath, diskPath, next)
        || (previous == null
            && formerAccess.tryApplyTemplate(
                stagedPath, diskPath, next, getShownPermissions(next)))) {
      return;
    }
    Permissions permissions = getShownPermissions(next);
    if (previous != null) {
      permissions = keepRestrictions(next, previous);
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
            || tryInheritFromSource(diskPath, diskPath, previous, next)
        : next.version() == null
            && formerAccess.tryApplyTemplate(diskPath, diskPath, next, Permissions.DEFAULT)) {
      fileSystem.syncPaths(List.of(diskPath));
      return readSnapshot(diskPath, next);
    }
    // The chains that imply a directory can predate its chmod, so they lift no restriction.
    Permissions before =
        next.version() == null ? Permissions.DEFAULT : getShownPermissions(previous);
    Permissions expected = stat.permissions().applyChange(before, getShownPermissions(next));
    if (!expected.equals(stat.permissions())) {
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
    FileStat stat = predecessor == null ? null : fileSystem.statPath(predecessor.diskPath());
    if (predecessor == null || stat == null) {
      return false;
    }
    // The row of a directory's model ends with the run that has saved it.
    Permissions permissions = keepRestrictions(next, predecessor.file());
    fileSystem.inheritAccess(
        entryPath,
        predecessor.diskPath(),
        next.isDirectory()
            ? permissions.keepLocalRestrictions(
                stat.permissions(), getShownPermissions(predecessor.file()))
            : permissions);
    return true;
  }

  /**
   * Passes on the local restrictions of an entry whose rename has made a new node, and a chmod of
   * the source that is not captured yet. Only owner-only satisfies two different ones.
   */
  private boolean tryInheritFromSource(
      String entryPath, String diskPath, @Nullable LocalFile previous, LocalFile next)
      throws IOException {
    List<String> restrictedPaths = new ArrayList<>();
    boolean isOwnerOnly = false;
    for (Predecessor source : listSources(diskPath, previous, next)) {
      FileStat stat = fileSystem.statPath(source.diskPath());
      if (stat != null
          && stat.type() == next.snapshot().stat().type()
          && !getShownPermissions(source.file()).isOwnerOnly()
          && (stat.permissions().isOwnerOnly()
              || fileSystem.hasRestrictedAccess(source.diskPath()))) {
        restrictedPaths.add(source.diskPath());
        isOwnerOnly |= stat.permissions().isOwnerOnly();
      }
    }
    if (restrictedPaths.isEmpty()) {
      return false;
    }
    String sourcePath = restrictedPaths.removeFirst();
    isOwnerOnly =
        isOwnerOnly
            || hasOtherRestriction(restrictedPaths, sourcePath)
            || hasOtherRestriction(listOwnModels(diskPath, previous, next), sourcePath);
    Permissions permissions =
        previous == null ? getShownPermissions(next) : keepRestrictions(next, previous);
    fileSystem.inheritAccess(
        entryPath,
        sourcePath,
        Permissions.of(permissions.bits() | (isOwnerOnly ? Permissions.OWNER_ONLY : 0)));
    return true;
  }

  private boolean hasOtherRestriction(List<String> modelPaths, String sourcePath)
      throws IOException {
    for (String path : modelPaths) {
      if (fileSystem.statPath(path) != null
          && fileSystem.hasRestrictedAccess(path)
          && !fileSystem.hasEqualAccess(path, sourcePath)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the paths whose rights {@code next} would get if it had no source. */
  private List<String> listOwnModels(
      String diskPath, @Nullable LocalFile previous, LocalFile next) {
    if (previous != null) {
      return List.of(diskPath);
    } else if (!next.snapshot().isFile()) {
      return List.of();
    }
    List<String> paths = FormerAccess.listTemplatePaths(diskPath, next);
    Predecessor predecessor = predecessorsByPath.get(diskPath);
    if (predecessor != null) {
      paths.add(predecessor.diskPath());
    }
    return paths;
  }

  /**
   * A source may be removed or evicted first, and is then only a template. So may a file that moves
   * to the name of {@code previous}, or of a removed predecessor.
   */
  private List<Predecessor> listSources(
      String diskPath, @Nullable LocalFile previous, LocalFile next) {
    List<Predecessor> sources = sourcesByPath.getOrDefault(diskPath, List.of());
    if (next.copy() != null) {
      return sources;
    }
    List<FileId> nodes = new ArrayList<>(streamSourceNodes(next).toList());
    if (previous != null) {
      nodes.removeAll(streamSourceNodes(previous).toList());
    }
    Predecessor predecessor = predecessorsByPath.get(diskPath);
    LocalFile replaced = previous != null || predecessor == null ? previous : predecessor.file();
    if (replaced != null && next.snapshot().isFile()) {
      next.listNodes().stream()
          .filter(node -> !replaced.listNodes().contains(node))
          .forEach(nodes::add);
    }
    return Stream.concat(
            sources.stream(),
            nodes.stream()
                .map(node ->
                    new Predecessor(FormerAccess.getTemplatePath(node), next.withoutVersion())))
        .toList();
  }

  private static Stream<FileId> streamSourceNodes(LocalFile row) {
    return row.view().nodes().stream().flatMap(node -> node.link().sources().stream());
  }

  private boolean hasInheritableAccess(String directory) throws IOException {
    Boolean hasAccess = inheritanceByDirectory.get(directory);
    if (hasAccess == null) {
      hasAccess = fileSystem.hasInheritableAccess(directory);
      inheritanceByDirectory.put(directory, hasAccess);
    }
    return hasAccess;
  }

  private static Permissions keepRestrictions(LocalFile next, LocalFile replaced) {
    return getShownPermissions(next)
        .keepLocalRestrictions(
            replaced.snapshot().stat().permissions(), getShownPermissions(replaced));
  }

  private static Permissions getShownPermissions(@Nullable LocalFile local) {
    if (local == null) {
      return Permissions.DEFAULT;
    }
    return local.version() == null
        ? local.view().selectDirectories().getPermissions()
        : local.version().item().permissions();
  }
}
