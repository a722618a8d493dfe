package no.flette.device.documents;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import no.flette.core.IgnoreRules;
import no.flette.core.PathKeys;

/**
 * The documents that were replaced after their lock file had vanished, and that no process has read
 * since. If the lock returns without such a read, its application still has the old version.
 */
final class UnlockedDocuments {
  /** Workers read this set too. */
  private final Set<String> paths = ConcurrentHashMap.newKeySet();

  private final Set<String> relockedPaths = new HashSet<>();

  void addPath(String path) {
    paths.add(path);
  }

  void removePath(String path) {
    paths.remove(path);
    relockedPaths.remove(path);
  }

  /** Thread-safe. */
  boolean containsPath(String diskPath) {
    return !paths.isEmpty() && paths.contains(PathKeys.normalizePath(diskPath));
  }

  /** Returns whether {@code diskPath} may be the lock file of such a document. Thread-safe. */
  boolean mayBeLockPath(String diskPath) {
    return !paths.isEmpty()
        && IgnoreRules.classifyName(PathKeys.getName(diskPath), false) == IgnoreRules.Tier.LOCK;
  }

  /** Records that {@code lockPath} was written, for its documents that {@code isUnsaved}. */
  void recordLock(String lockPath, Predicate<String> isUnsaved) {
    paths.stream()
        .filter(path -> PathKeys.getParent(path).equals(PathKeys.getParent(lockPath)))
        .filter(path -> IgnoreRules.isLockFor(PathKeys.getName(lockPath), PathKeys.getName(path)))
        .filter(isUnsaved)
        .forEach(relockedPaths::add);
  }

  void markRelocked(String path) {
    relockedPaths.add(path);
  }

  void clearRelocked(String path) {
    relockedPaths.remove(path);
  }

  boolean isRelocked(String path) {
    return relockedPaths.contains(path);
  }
}
