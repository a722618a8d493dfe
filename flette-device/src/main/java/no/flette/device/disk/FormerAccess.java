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
 * path, and those of a directory also to one that was made from it. An empty private entry, the
 * template, has them meanwhile. Blocking; one instance serves one batch.
 */
public final class FormerAccess {
  private static final String DIRECTORY = PathKeys.METADATA_DIRECTORY + "/access-v1";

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
    String templatePath = getTemplatePath(diskPath, stat.type());
    if (hasTemplates()) {
      PrivateArea.discardFiles(fileSystem, List.of(templatePath));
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
      List<String> templatePaths = new ArrayList<>(List.of(templatePath));
      if (removed.isDirectory()) {
        fileSystem.createDirectory(templatePath);
        for (FileId node : removed.listNodes()) {
          templatePaths.add(getTemplatePath(node));
          FileOperations.ensureDirectory(fileSystem, templatePaths.getLast());
        }
      } else {
        fileSystem.openFile(templatePath, FileSystem.OpenMode.CREATE_NEW).close();
      }
      for (String path : templatePaths) {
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
   * Gives {@code entryPath}, which is new at {@code diskPath}, the rights of that path's template.
   * Returns false if it has none.
   */
  public boolean tryApplyTemplate(
      String entryPath, String diskPath, FileStat.Type type, Permissions permissions)
      throws IOException {
    if (!hasTemplates()) {
      return false;
    }
    String templatePath = getTemplatePath(diskPath, type);
    FileStat template = fileSystem.statPath(templatePath);
    if (template != null) {
      fileSystem.inheritAccess(
          entryPath,
          templatePath,
          Permissions.of(
              permissions.bits() | (template.permissions().bits() & Permissions.OWNER_ONLY)));
    }
    return template != null;
  }

  private boolean hasTemplates() throws IOException {
    if (!isDirectoryExamined) {
      hasTemplates = fileSystem.statPath(DIRECTORY) != null;
      isDirectoryExamined = true;
    }
    return hasTemplates;
  }

  /**
   * Returns the path of the template that the directory {@code node} has left, if it was
   * restricted.
   */
  static String getTemplatePath(FileId node) {
    String name = node.homePath() + '\0' + node.nonce().replicaId() + '/' + node.nonce().counter();
    return DIRECTORY + "/n" + Hash.computeHash(name.getBytes(StandardCharsets.UTF_8));
  }

  private static String getTemplatePath(String diskPath, FileStat.Type type) {
    Hash hash = Hash.computeHash(PathKeys.normalizePath(diskPath).getBytes(StandardCharsets.UTF_8));
    return DIRECTORY + (type == FileStat.Type.DIRECTORY ? "/d" : "/f") + hash;
  }
}
