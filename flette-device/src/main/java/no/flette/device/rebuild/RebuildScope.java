package no.flette.device.rebuild;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.reconcile.RebuildPhase;

/**
 * The parts of a folder whose index is being rebuilt: the whole folder at first, and afterwards the
 * files and directories that were unreadable or ignored then. Each such root passes through the
 * phases by itself, so that its stale files are not published (P2) and delay no others.
 */
public final class RebuildScope {
  private static final String FOLDER_ROOT = "";

  private final FolderIndex index;
  private final Map<String, RebuildPhase> phasesByRoot = new LinkedHashMap<>();

  /** The roots that a scan under the current rules found ignored. */
  private final Set<String> ignoredRoots = new HashSet<>();

  public RebuildScope(FolderIndex index) {
    this.index = index;
    if (index.getMetadata().isRebuilding()) {
      phasesByRoot.put(
          FOLDER_ROOT,
          index.getMetadata().isHashing() ? RebuildPhase.HASHING : RebuildPhase.SEARCHING);
    }
    index
        .getJournal()
        .listUnreadRoots()
        .forEach(root -> phasesByRoot.put(root, RebuildPhase.HASHING));
  }

  public boolean isEmpty() {
    return phasesByRoot.isEmpty();
  }

  /** Returns whether a path that is not ignored has yet to be hashed. */
  public boolean hasUnreadRoots() {
    return phasesByRoot.entrySet().stream()
        .anyMatch(root ->
            root.getValue() == RebuildPhase.HASHING && !ignoredRoots.contains(root.getKey()));
  }

  public boolean hasSyncedRoots() {
    return phasesByRoot.size() > ignoredRoots.size();
  }

  /** Keeps an ignored file or directory unmatched, because its rule may be removed. */
  public void addIgnoredPath(String path) {
    if (getPhase(path) != RebuildPhase.DONE && ignoredRoots.add(path)) {
      addRoot(path);
    }
  }

  /** Call before the scan that follows a change of the rules. */
  public void clearIgnoredPaths() {
    ignoredRoots.clear();
  }

  public RebuildPhase getPhase(String path) {
    return isEmpty()
        ? RebuildPhase.DONE
        : phasesByRoot.getOrDefault(
            Objects.requireNonNullElse(
                PathKeys.findAncestor(path, phasesByRoot::containsKey), FOLDER_ROOT),
            RebuildPhase.DONE);
  }

  /** Keeps {@code path} in the first phase until it has been read. */
  public void addRoot(String path) {
    phasesByRoot.put(path, RebuildPhase.HASHING);
    index.getJournal().putUnreadRoot(path);
  }

  /**
   * Reports that every file is hashed, except at {@code unreadablePaths}. Returns the roots whose
   * search can start.
   */
  public List<String> finishHashing(List<String> unreadablePaths) {
    Set<String> unreadable = Set.copyOf(unreadablePaths);
    if (unreadable.contains(FOLDER_ROOT)) {
      return List.of();
    }
    List<String> roots =
        phasesByRoot.keySet().stream()
            .filter(root ->
                !ignoredRoots.contains(root)
                    && PathKeys.findAncestor(root, unreadable::contains) == null)
            .toList();
    if (!roots.isEmpty()) {
      unreadablePaths.stream()
          .filter(path -> getPhase(path) != RebuildPhase.DONE)
          .forEach(this::addRoot);
      roots.forEach(root -> phasesByRoot.put(root, RebuildPhase.SEARCHING));
      index.getMetadata().finishHashing();
    }
    return roots;
  }

  /** Ends the rebuild of those {@code roots} that did not become unreadable during the search. */
  public void finishSearch(List<String> roots) {
    for (String root : roots) {
      if (phasesByRoot.remove(root, RebuildPhase.SEARCHING)) {
        index.getJournal().removeUnreadRoot(root);
      }
    }
    index.getMetadata().finishRebuild();
  }
}
