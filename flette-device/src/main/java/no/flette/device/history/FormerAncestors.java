package no.flette.device.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Chain;
import no.flette.core.FileId;
import no.flette.core.PathKeys;
import no.flette.grid.history.FileLifetimes;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Futures;

/**
 * Finds the owner-only ones among the directories that were above the root of a restore. The chains
 * in the root's records can predate a chmod of those.
 */
final class FormerAncestors {
  /** Receives the former paths of the owner-only directories that were above {@code root}. */
  interface Listener {
    void onRestrictedAncestors(String root, Map<FileId, String> pathsByNode, long sinceMillis);
  }

  private final IndexTree tree;
  private final Listener listener;
  private final LogSearch search;
  private final FileLifetimes modes;
  private final Set<String> readHomePaths = new HashSet<>();

  FormerAncestors(IndexTree tree, LogSearch search, Listener listener) {
    this.listener = listener;
    this.tree = tree;
    this.search = search;
    this.modes = FileLifetimes.ofModes(tree);
  }

  /** Returns the paths of the ancestors in {@code chain}. */
  static Map<FileId, String> getPathsByNode(Chain chain) {
    Map<FileId, String> pathsByNode = new HashMap<>();
    for (Chain ancestor = chain.parent(); ancestor != null; ancestor = ancestor.parent()) {
      pathsByNode.put(ancestor.getNode(), ancestor.getPath());
    }
    return pathsByNode;
  }

  /**
   * Reports the entries of {@code pathsByNode} whose directory is owner-only or, if it is deleted,
   * was so at any time since {@code sinceMillis}. Reads the log only for the deleted ones.
   */
  CompletableFuture<Void> readModes(
      String root, Map<FileId, String> pathsByNode, long sinceMillis) {
    return Futures.awaitAll(
            pathsByNode.keySet().stream()
                .filter(node -> tree.findPath(node) == null)
                .map(FileId::homePath)
                .sorted()
                .filter(
                    homePath -> PathKeys.findAncestor(homePath, readHomePaths::contains) == null)
                .filter(readHomePaths::add)
                .map(homePath -> modes.readChanges(search, new FileScope(homePath)))
                .toList())
        .thenRun(() -> {
          Map<FileId, String> restricted = new HashMap<>(pathsByNode);
          restricted.keySet().removeIf(node -> !isRestricted(node, sinceMillis));
          listener.onRestrictedAncestors(root, restricted, sinceMillis);
        });
  }

  private boolean isRestricted(FileId node, long sinceMillis) {
    return tree.findPath(node) == null
        ? modes.wasOwnerOnlySince(node, sinceMillis)
        : tree.isOwnerOnly(node);
  }
}
