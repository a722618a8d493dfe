package no.flette.device.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.index.rows.LocalFile;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.NoSpaceException;

/**
 * Passes the local access restrictions of a removed entry to the next one that is installed at its
 * path or for its node, or that was made from it. An empty private entry, the template, has them
 * meanwhile. Blocking; one instance serves one batch.
 */
public final class FormerAccess {
  private static final String DIRECTORY = PathKeys.METADATA_DIRECTORY + "/access-v1";
  private static final String MODEL_DIRECTORY = PathKeys.METADATA_DIRECTORY + "/moving-v1";

  private final FileSystem fileSystem;
  private boolean isDirectoryExamined;
  private boolean hasTemplates;

  public FormerAccess(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Call before {@code removed} leaves {@code diskPath}. Returns the private paths to sync. */
  public List<String> saveTemplate(String diskPath, LocalFile removed) throws IOException {
    FileStat stat = removed.snapshot().stat();
    if (removed.copy() != null || stat.type() == FileStat.Type.SYMLINK) {
      return List.of();
    }
    List<String> templatePaths = listTemplatePaths(diskPath, removed);
    if (hasTemplates()) {
      PrivateArea.discardFiles(fileSystem, templatePaths);
    }
    // A synced restriction belongs to its version, and not to the path.
    boolean isRestrictionSynced =
        removed.version() == null
            ? stat.permissions().isOwnerOnly()
            : removed.version().item().permissions().isOwnerOnly();
    if (isRestrictionSynced || !fileSystem.hasRestrictedAccess(diskPath)) {
      return List.of();
    }
    try {
      FileOperations.ensureDirectory(fileSystem, DIRECTORY);
      hasTemplates = true;
      for (String path : templatePaths) {
        if (removed.isDirectory()) {
          FileOperations.ensureDirectory(fileSystem, path);
        } else {
          fileSystem.openFile(path, FileSystem.OpenMode.CREATE_NEW).close();
        }
        fileSystem.inheritAccess(
            path, diskPath, Permissions.of(false, stat.permissions().isOwnerOnly(), false));
      }
      Collections.addAll(templatePaths, DIRECTORY, PathKeys.METADATA_DIRECTORY);
      return templatePaths;
    } catch (NoSpaceException _) {
      // Only removals can free a full disk, so they must not need space.
      return List.of();
    }
  }

  /**
   * Gives {@code entryPath}, which is new at {@code diskPath}, the rights of a template of {@code
   * file} or of that path. Returns false if there is none.
   */
  public boolean tryApplyTemplate(
      String entryPath, String diskPath, LocalFile file, Permissions permissions)
      throws IOException {
    if (!hasTemplates()) {
      return false;
    }
    for (String templatePath : listTemplatePaths(diskPath, file)) {
      FileStat template = fileSystem.statPath(templatePath);
      if (template != null && template.type() == file.snapshot().stat().type()) {
        fileSystem.inheritAccess(
            entryPath,
            templatePath,
            Permissions.of(
                permissions.bits() | (template.permissions().bits() & Permissions.OWNER_ONLY)));
        return true;
      }
    }
    return false;
  }

  /** The nodes come first, since an evicted entry may be renamed before it returns. */
  static List<String> listTemplatePaths(String diskPath, LocalFile file) {
    List<String> paths = new ArrayList<>();
    if (file.copy() == null) {
      file.listNodes().forEach(node -> paths.add(getTemplatePath(node)));
    }
    paths.add(getTemplatePath(diskPath, file.snapshot().stat().type()));
    return paths;
  }

  private boolean hasTemplates() throws IOException {
    if (!isDirectoryExamined) {
      hasTemplates = fileSystem.statPath(DIRECTORY) != null;
      isDirectoryExamined = true;
    }
    return hasTemplates;
  }

  /** Returns the path of the template that {@code node} has left, if it was restricted. */
  static String getTemplatePath(FileId node) {
    return DIRECTORY + "/n" + hashNode(node);
  }

  /** Returns the path of the directory that has the rights of {@code node} during its move. */
  public static String getModelPath(FileId node) {
    return PathKeys.joinPath(MODEL_DIRECTORY, hashNode(node).toString());
  }

  /** Returns the models that earlier runs have left. */
  public List<String> listModelPaths() throws IOException {
    return fileSystem.statPath(MODEL_DIRECTORY) == null
        ? List.of()
        : fileSystem.listNames(MODEL_DIRECTORY).stream()
            .map(name -> PathKeys.joinPath(MODEL_DIRECTORY, name))
            .toList();
  }

  /**
   * Copies the rights of {@code diskPath} to {@code modelPath}. A restricted model stays, because
   * an interrupted install may have given that path the rights of another directory.
   */
  void saveModel(String modelPath, String diskPath, Permissions permissions) throws IOException {
    FileOperations.ensureDirectory(fileSystem, MODEL_DIRECTORY);
    if (fileSystem.statPath(modelPath) == null || !fileSystem.hasRestrictedAccess(modelPath)) {
      FileOperations.ensureDirectory(fileSystem, modelPath);
      fileSystem.inheritAccess(modelPath, diskPath, permissions);
    }
    if (fileSystem.hasRestrictedAccess(diskPath)) {
      fileSystem.syncPaths(List.of(modelPath, MODEL_DIRECTORY, PathKeys.METADATA_DIRECTORY));
    }
  }

  private static Hash hashNode(FileId node) {
    String name = node.homePath() + '\0' + node.nonce().replicaId() + '/' + node.nonce().counter();
    return Hash.computeHash(name.getBytes(StandardCharsets.UTF_8));
  }

  private static String getTemplatePath(String diskPath, FileStat.Type type) {
    Hash hash = Hash.computeHash(PathKeys.normalizePath(diskPath).getBytes(StandardCharsets.UTF_8));
    return DIRECTORY + (type == FileStat.Type.DIRECTORY ? "/d" : "/f") + hash;
  }
}
