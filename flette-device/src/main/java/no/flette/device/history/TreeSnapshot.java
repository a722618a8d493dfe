package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import no.flette.core.Hash;
import no.flette.core.NodeView;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.FolderContext;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** The live paths at and below a root, with their nodes, when a restore begins. Stores hashes. */
final class TreeSnapshot {

  private final LongStream.Builder hashes = LongStream.builder();

  /** For the content of each owner-only file, the last time at which it was saved. */
  private final Map<Hash, Long> restrictedMillisByHash = new HashMap<>();

  private long[] sortedHashes = {};
  private String lastPath = "";

  /** Call once, before the first write. */
  CompletableFuture<Void> readIndex(FolderContext context, String root) {
    Scheduler scheduler = context.getScheduler();
    if (!root.isEmpty()) {
      addEntry(context.index().getEntry(root));
    }
    return AsyncLoop.repeatStep(scheduler, () -> completedFuture(readPage(context.index(), root)))
        .thenCompose(
            _ -> scheduler.offloadWork(Lane.INTERACTIVE, () -> hashes.build().sorted().toArray()))
        .thenAccept(sorted -> sortedHashes = sorted);
  }

  boolean containsPath(String path) {
    return containsKey(path);
  }

  /** Returns whether {@code entry} shows a node that was elsewhere, or did not exist. */
  boolean hasNewNode(Entry entry) {
    return entry.view().nodes().stream().anyMatch(node -> !containsKey(toKey(entry, node)));
  }

  /**
   * Returns whether an owner-only file got the content of {@code version} after {@code timeMillis}.
   */
  boolean hasRestrictedSuccessor(Version version, long timeMillis) {
    return MovedFileGuard.findHash(version)
        .map(restrictedMillisByHash::get)
        .filter(savedMillis -> savedMillis > Math.max(timeMillis, version.timeMillis()))
        .isPresent();
  }

  private boolean containsKey(String key) {
    return Arrays.binarySearch(sortedHashes, NewPathRemover.hashPath(key)) >= 0;
  }

  private boolean readPage(FolderIndex index, String root) {
    List<Entry> entries = NewPathRemover.listPage(index, root, lastPath);
    for (Entry entry : entries) {
      addEntry(entry);
      lastPath = entry.path();
    }
    return !entries.isEmpty();
  }

  private void addEntry(Entry entry) {
    for (Version version : entry.getLive()) {
      if (version.item().permissions().isOwnerOnly()) {
        MovedFileGuard.findHash(version)
            .ifPresent(hash -> restrictedMillisByHash.merge(hash, version.timeMillis(), Math::max));
      }
    }
    if (entry.isLive()) {
      hashes.add(NewPathRemover.hashPath(entry.path()));
      entry.view().nodes().forEach(node -> hashes.add(NewPathRemover.hashPath(toKey(entry, node))));
    }
  }

  private static String toKey(Entry entry, NodeView node) {
    return entry.path() + "\0" + node.getId();
  }
}
