package no.flette.device.install;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;
import no.flette.device.disk.LockNames;
import no.flette.device.filter.PathFilter;
import no.flette.device.reconcile.Outcome;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/** Detects documents that an application has open. Blocking; one instance serves one batch. */
public final class OpenDocuments {
  /** A lookup takes up to 10 stat calls, so further ones in a directory share one listing. */
  private static final int MAX_LOOKUP_COUNT = 32;

  private final FileSystem fileSystem;
  private final PathFilter filter;
  private final LockNames lockNames;
  private final Map<String, Integer> lookupCountsByDirectory = new HashMap<>();
  private final Map<String, List<String>> listedNamesByDirectory = new HashMap<>();

  public OpenDocuments(FileSystem fileSystem, PathFilter filter, LockNames lockNames) {
    this.filter = filter;
    this.fileSystem = fileSystem;
    this.lockNames = lockNames;
  }

  /** Returns why the file must stay as it is, if an application has it open. */
  public Optional<Outcome> findHold(String diskPath) throws IOException {
    Optional<String> lockName = findLockName(diskPath);
    return lockName.isPresent()
            || fileSystem.isOpenForWriting(diskPath)
            || fileSystem.isRenameBlocked(diskPath)
        ? Optional.of(new Outcome(Outcome.Kind.OPEN, lockName.orElse("")))
        : Optional.empty();
  }

  public Optional<String> findLockName(String diskPath) throws IOException {
    String directory = PathKeys.getParent(diskPath);
    String name = PathKeys.getName(diskPath);
    for (String lockName : listCandidates(directory, name)) {
      String lockPath = PathKeys.joinPath(directory, lockName);
      FileStat stat =
          IgnoreRules.isLockFor(lockName, name) && filter.isLockFile(lockPath)
              ? fileSystem.statPath(lockPath)
              : null;
      if (stat != null && !lockNames.isStale(stat)) {
        return Optional.of(lockName);
      }
    }
    return Optional.empty();
  }

  /**
   * The derived names cover a lock that is newer than the last event; scans add other spellings.
   */
  private List<String> listCandidates(String directory, String name) throws IOException {
    Optional<List<String>> scanned = lockNames.findNames(directory);
    Optional<List<String>> derived = IgnoreRules.deriveLockNames(name);
    if (scanned.isPresent()
        && derived.isPresent()
        && lookupCountsByDirectory.merge(directory, 1, Integer::sum) <= MAX_LOOKUP_COUNT) {
      return Stream.concat(scanned.get().stream(), derived.get().stream())
          .filter(lockName -> fileSystem.findNameProblem(lockName).isEmpty())
          .toList();
    }
    List<String> listed = listedNamesByDirectory.get(directory);
    if (listed == null) {
      listed =
          fileSystem.listNames(directory).stream()
              .filter(lockName -> filter.isLockFile(PathKeys.joinPath(directory, lockName)))
              .toList();
      listedNamesByDirectory.put(directory, listed);
    }
    return listed;
  }
}
