package no.flette.device.filter;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import no.flette.device.index.local.IgnoreTable;
import no.flette.device.index.local.IgnoreTable.Identity;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a withheld entry, or one from a withheld directory, under any later name. An identity
 * outlasts the absence of its path, after which the entry may return.
 */
public final class WithheldIdentities {
  /** Follows the path of a withheld directory in the rows of its descendants. */
  private static final String DESCENDANT_SUFFIX = "/";

  private final IgnoreTable table;
  private final Map<Identity, String> pathsByIdentity = new HashMap<>();
  private final Map<String, Set<Identity>> identitiesByPath = new HashMap<>();

  WithheldIdentities(IgnoreTable table) {
    this.table = table;
    table.listIdentities().forEach(this::addToMemory);
  }

  /** Returns the withheld path that the entry with {@code stat} last had, if any. */
  public @Nullable String findPath(FileStat stat) {
    return pathsByIdentity.get(Identity.of(stat));
  }

  /** Returns the recorded entries below the withheld {@code directory}. */
  public Set<Identity> listDescendants(String directory) {
    return listIdentities(directory + DESCENDANT_SUFFIX);
  }

  public void addDescendant(String directory, FileStat stat) {
    addEntry(directory + DESCENDANT_SUFFIX, stat);
  }

  /** Forgets the entry with {@code stat} if it is recorded below a withheld directory. */
  public void removeDescendant(FileStat stat) {
    String path = findPath(stat);
    if (path != null && path.endsWith(DESCENDANT_SUFFIX)) {
      removeEntry(stat);
    }
  }

  /** Forgets those {@code identities} that are still recorded below {@code directory}. */
  public void removeDescendants(String directory, Set<Identity> identities) {
    listDescendants(directory).stream().filter(identities::contains).forEach(this::removeIdentity);
  }

  void removeDescendants(Set<String> directories) {
    directories.forEach(directory -> listDescendants(directory).forEach(this::removeIdentity));
  }

  boolean isEmpty() {
    return pathsByIdentity.isEmpty();
  }

  void addEntry(String path, FileStat stat) {
    if (stat.inode() != 0) {
      putIdentity(Identity.of(stat), path);
    }
  }

  /**
   * Records that the entry with {@code stat} is at {@code path} now. Returns false if it is
   * unknown.
   */
  boolean tryFollowEntry(String path, FileStat stat) {
    String formerPath = findPath(stat);
    if (formerPath != null) {
      addEntry(path, stat);
      listDescendants(formerPath)
          .forEach(identity -> putIdentity(identity, path + DESCENDANT_SUFFIX));
    }
    return formerPath != null;
  }

  void movePaths(Set<String> paths, UnaryOperator<String> mapPath) {
    for (String path : paths) {
      String target = mapPath.apply(path);
      listIdentities(path).forEach(identity -> putIdentity(identity, target));
      listDescendants(path).forEach(identity -> putIdentity(identity, target + DESCENDANT_SUFFIX));
    }
  }

  void removeEntry(FileStat stat) {
    removeIdentity(Identity.of(stat));
  }

  /** Forgets the entries at and below {@code paths}. */
  void removeEntries(Set<String> paths) {
    removeDescendants(paths);
    paths.forEach(path -> listIdentities(path).forEach(this::removeIdentity));
  }

  private Set<Identity> listIdentities(String path) {
    return new LinkedHashSet<>(identitiesByPath.getOrDefault(path, Set.of()));
  }

  private void putIdentity(Identity identity, String path) {
    if (!path.equals(pathsByIdentity.get(identity))) {
      removeFromMemory(identity);
      addToMemory(identity, path);
      table.putIdentity(identity, path);
    }
  }

  private void removeIdentity(Identity identity) {
    removeFromMemory(identity);
    table.removeIdentity(identity);
  }

  private void addToMemory(Identity identity, String path) {
    pathsByIdentity.put(identity, path);
    identitiesByPath.computeIfAbsent(path, _ -> new LinkedHashSet<>()).add(identity);
  }

  private void removeFromMemory(Identity identity) {
    identitiesByPath.computeIfPresent(
        pathsByIdentity.remove(identity),
        (_, identities) -> identities.remove(identity) && identities.isEmpty() ? null : identities);
  }
}
