package no.flette.device.engine;

import java.io.IOException;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.documents.OpenDocuments;
import no.flette.device.filter.PathFilter;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/**
 * Checks that a directory can be renamed on a user's behalf. Blocking.
 *
 * @param vacatedDiskPaths the entries that a dry run has removed or renamed
 */
record MovedTreeCheck(
    FileSystem fileSystem,
    PathFilter rules,
    OpenDocuments documents,
    Set<String> vacatedDiskPaths) {
  /**
   * Fails if a file below {@code diskPath} is open, or if an entry is ignored below {@code path}
   * and not below {@code targetPath}.
   */
  void checkDirectory(String diskPath, String path, String targetPath) throws IOException {
    for (DirectoryEntry entry : fileSystem.listDirectory(diskPath)) {
      String childDiskPath = PathKeys.joinPath(diskPath, entry.name());
      if (vacatedDiskPaths.contains(childDiskPath)) {
        continue;
      }
      FileStat.Type type = entry.stat() == null ? FileStat.Type.OTHER : entry.stat().type();
      boolean isDirectory = type == FileStat.Type.DIRECTORY;
      String name = PathKeys.normalizePath(entry.name());
      String child = PathKeys.joinPath(path, name);
      String target = PathKeys.joinPath(targetPath, name);
      if (rules.classifyPath(child, isDirectory) == PathFilter.Verdict.IGNORED) {
        if (rules.classifyPath(target, isDirectory) != PathFilter.Verdict.IGNORED) {
          throw new IOException(
              "'%s' is ignored, and would be published as '%s'; move it or add a rule first"
                  .formatted(child, target));
        }
      } else if (isDirectory) {
        checkDirectory(childDiskPath, child, target);
      } else if (type == FileStat.Type.FILE && documents.findHold(childDiskPath).isPresent()) {
        throw new IOException("'%s' is open in an application; close it first".formatted(child));
      }
    }
  }
}
