package no.flette.device.install;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.platform.fs.FileSystem;

/** Detects documents that an application has open. Blocking; caches each directory's lock files. */
public final class OpenDocuments {
  private final FileSystem fileSystem;
  private final PathFilter filter;
  private final Map<String, List<String>> lockNamesByDirectory = new HashMap<>();

  public OpenDocuments(FileSystem fileSystem, PathFilter filter) {
    this.filter = filter;
    this.fileSystem = fileSystem;
  }

  public boolean isOpen(String diskPath) throws IOException {
    String directory = PathKeys.getParent(diskPath);
    List<String> lockNames = lockNamesByDirectory.get(directory);
    if (lockNames == null) {
      lockNames =
          fileSystem.listNames(directory).stream()
              .filter(name -> filter.isLockFile(PathKeys.joinPath(directory, name)))
              .toList();
      lockNamesByDirectory.put(directory, lockNames);
    }
    String name = PathKeys.getName(diskPath);
    return lockNames.stream().anyMatch(lockName -> IgnoreRules.isLockFor(lockName, name))
        || fileSystem.isOpenForWriting(diskPath)
        || fileSystem.isRenameBlocked(diskPath);
  }
}
