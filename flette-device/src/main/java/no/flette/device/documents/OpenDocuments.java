package no.flette.device.documents;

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
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/** Detects documents that an application has open. Blocking; one instance serves one batch. */
public final class OpenDocuments {
  /** A lookup takes up to 10 stat calls, so further ones in a directory share one listing. */
  private static final int MAX_LOOKUP_COUNT = 32;

  /**
   * A lookup costs as much as listing this many names, so a large directory allows more lookups.
   */
  private static final int NAMES_PER_LOOKUP = 32;

  private final FileSystem fileSystem;
  private final PathFilter filter;
  private final LockNames lockNames;
  private final Map<String, Integer> lookupCountsByDirectory = new HashMap<>();
  private final Map<String, List<String>> listedNamesByDirectory = new HashMap<>();
  private final Map<String, List<DirectoryEntry>> entriesByDirectory = new HashMap<>();

  public OpenDocuments(FileSystem fileSystem, PathFilter filter, LockNames lockNames) {
    this.filter = filter;
    this.fileSystem = fileSystem;
    this.lockNames = lockNames;
  }

  /** Returns why the file must stay as it is, if an application has it open. */
  public Optional<Outcome> findHold(String diskPath) throws IOException {
    Optional<String> lockName = findLockName(diskPath);
    return lockName.isPresent() || hasDescriptor(diskPath)
        ? Optional.of(new Outcome(Outcome.Kind.OPEN, lockName.orElse("")))
        : Optional.empty();
  }

  /** Like {@link #findHold}, and also covers a document that was released a moment ago. */
  public Optional<Outcome> findReplacementHold(String diskPath) throws IOException {
    return findHold(diskPath).or(() -> findRelease(diskPath));
  }

  /**
   * Returns why the vacant {@code diskPath} must stay vacant: an application that saves by renaming
   * its document away keeps the lock file or the descriptor. A lock can match several names, so it
   * holds only one that a file has left.
   */
  public Optional<Outcome> findCreationHold(String diskPath) throws IOException {
    Optional<FileStat> former = lockNames.getReleases().findVacatingFile(diskPath);
    if (former.isEmpty()) {
      return Optional.empty();
    }
    Optional<String> lockName = findLockName(diskPath);
    return lockName.isPresent() || isOpenUnderOtherName(diskPath, former.get())
        ? Optional.of(new Outcome(Outcome.Kind.OPEN, lockName.orElse("")))
        : findRelease(diskPath);
  }

  public Optional<String> findLockName(String diskPath) throws IOException {
    String directory = PathKeys.getParent(diskPath);
    for (String lockName : listCandidates(directory, PathKeys.getName(diskPath))) {
      String lockPath = PathKeys.joinPath(directory, lockName);
      if (IgnoreRules.isLockFor(lockName, PathKeys.getName(diskPath))
          && filter.isLockFile(lockPath)) {
        FileStat stat = fileSystem.statPath(lockPath);
        if (stat == null) {
          lockNames.removeName(PathKeys.normalizePath(directory), lockName);
        } else if (!lockNames.isStale(stat)) {
          lockNames.addName(PathKeys.normalizePath(directory), lockName);
          return Optional.of(lockName);
        }
      }
    }
    return Optional.empty();
  }

  /** A lock file that postdates {@code saved} is that of an application which has opened it. */
  boolean precedesSave(String lockName, String diskPath, FileStat saved) throws IOException {
    FileStat lock = fileSystem.statPath(PathKeys.joinPath(PathKeys.getParent(diskPath), lockName));
    return lock == null || lock.modifiedNanos() <= saved.getLastChangeNanos();
  }

  private boolean hasDescriptor(String diskPath) throws IOException {
    boolean isOpen = fileSystem.isOpenForWriting(diskPath) || fileSystem.isRenameBlocked(diskPath);
    lockNames.getReleases().recordDescriptor(diskPath, isOpen);
    return isOpen;
  }

  private boolean isOpenUnderOtherName(String diskPath, FileStat former) throws IOException {
    String directory = PathKeys.getParent(diskPath);
    List<DirectoryEntry> entries = entriesByDirectory.get(directory);
    if (entries == null) {
      entries = former.inode() == 0 ? List.of() : fileSystem.listDirectory(directory);
      entriesByDirectory.put(directory, entries);
    }
    boolean isOpen = false;
    for (DirectoryEntry entry : entries) {
      FileStat stat = entry.stat();
      isOpen |=
          stat != null
              && stat.type() == FileStat.Type.FILE
              && stat.inode() == former.inode()
              && (former.generation() == 0 || stat.generation() == former.generation())
              && fileSystem.isOpenForWriting(PathKeys.joinPath(directory, entry.name()));
    }
    lockNames.getReleases().recordDescriptor(diskPath, isOpen);
    return isOpen;
  }

  private Optional<Outcome> findRelease(String diskPath) {
    return lockNames.getReleases().containsDocument(diskPath)
        ? Optional.of(Outcome.of(Outcome.Kind.RELEASED))
        : Optional.empty();
  }

  /**
   * The derived names cover a lock that is newer than the last event; scans add other spellings.
   */
  private List<String> listCandidates(String directory, String name) throws IOException {
    Optional<List<String>> scanned = lockNames.findNames(directory);
    Optional<List<String>> derived = IgnoreRules.deriveLockNames(name);
    if (scanned.isPresent()
        && derived.isPresent()
        && lookupCountsByDirectory.merge(directory, 1, Integer::sum)
            <= MAX_LOOKUP_COUNT + lockNames.getEntryCount(directory) / NAMES_PER_LOOKUP) {
      return Stream.concat(scanned.get().stream(), derived.get().stream())
          .filter(lockName -> fileSystem.findNameProblem(lockName).isEmpty())
          .toList();
    }
    return listLockNames(directory);
  }

  /** Includes the known names, so that the absence of one is noticed. */
  private List<String> listLockNames(String directory) throws IOException {
    List<String> listed = listedNamesByDirectory.get(directory);
    if (listed == null) {
      List<String> names = fileSystem.listNames(directory);
      lockNames.setEntryCount(directory, names.size());
      listed =
          Stream.concat(names.stream(), lockNames.listKnownNames(directory).stream())
              .filter(lockName -> filter.isLockFile(PathKeys.joinPath(directory, lockName)))
              .toList();
      listedNamesByDirectory.put(directory, listed);
    }
    return listed;
  }
}
