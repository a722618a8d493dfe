package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.NodeView;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.work.FolderContext;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** The live paths at and below a root, with their nodes, when a restore begins. Stores hashes. */
final class TreeSnapshot {

  private final LongStream.Builder hashes = LongStream.builder();

  /**
   * The content of a file, with the modification time that it was saved with.
   *
   * @param modifiedNanos null if the file was made from another one, and so may have any time
   */
  private record SavedContent(Hash hash, @Nullable Long modifiedNanos) {}

  /** For the content of each owner-only file, the last time at which it was saved. */
  private final Map<SavedContent, Long> restrictedMillisByContent = new HashMap<>();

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
   * Returns whether {@code version} may have been renamed to an owner-only file after {@code
   * timeMillis}. A copy has no source, and a modification time of its own.
   */
  boolean hasRestrictedSuccessor(Version version, long timeMillis) {
    return version.item() instanceof Item.File file
        && Stream.of(
                new SavedContent(file.content().hash(), file.modifiedNanos()),
                new SavedContent(file.content().hash(), null))
            .map(restrictedMillisByContent::get)
            .anyMatch(savedMillis ->
                savedMillis != null && savedMillis > Math.max(timeMillis, version.timeMillis()));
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
    for (StoredNode node : entry.listNodes()) {
      if (entry.view().getPermissions().isOwnerOnly()) {
        node.state().records().forEach(this::addRestrictedRecord);
      }
    }
    if (entry.isLive()) {
      hashes.add(NewPathRemover.hashPath(entry.path()));
      entry.view().nodes().forEach(node -> hashes.add(NewPathRemover.hashPath(toKey(entry, node))));
    }
  }

  private void addRestrictedRecord(LiveRecord record) {
    Version version = record.findVersion();
    if (version != null && version.item() instanceof Item.File file && file.getFileSize() > 0) {
      boolean hasSource = !record.chain().link().sources().isEmpty();
      restrictedMillisByContent.merge(
          new SavedContent(file.content().hash(), hasSource ? null : file.modifiedNanos()),
          version.timeMillis(),
          Math::max);
    }
  }

  private static String toKey(Entry entry, NodeView node) {
    return entry.path() + "\0" + node.getId();
  }
}
