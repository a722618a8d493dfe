package no.flette.device.history;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.FolderContext;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** Removes the live paths at and below a root that are not in a restored tree. */
final class NewPathRemover {
  private static final int PAGE_ENTRY_COUNT = 256;

  private final FolderContext context;
  private final String root;

  /** Hashes keep a large tree small in memory. A collision can only leave a path in place. */
  private final LongStream.Builder keptHashes = LongStream.builder();

  private final Deque<String> newDirectories = new ArrayDeque<>();
  private final Set<String> removedTrees = new HashSet<>();
  private String lastPath = "";

  NewPathRemover(FolderContext context, String root) {
    this.context = context;
    this.root = root;
  }

  void keepPath(String path) {
    keptHashes.add(hashPath(path));
  }

  /** Removes {@code directory} with everything in it. {@link #removePaths} then skips it. */
  CompletableFuture<Void> removeTree(
      String directory, Function<String, CompletableFuture<Void>> removePath) {
    removedTrees.add(directory);
    return new NewPathRemover(context, directory)
        .removePaths(removePath)
        .thenCompose(_ -> removePath.apply(directory));
  }

  /** Removes the files, and then the directories, children first. Call once, after the restore. */
  CompletableFuture<Void> removePaths(Function<String, CompletableFuture<Void>> removePath) {
    Scheduler scheduler = context.getScheduler();
    return scheduler
        .offloadWork(Lane.BULK, () -> keptHashes.build().sorted().toArray())
        .thenCompose(
            hashes -> AsyncLoop.repeatStep(scheduler, () -> removeFilesOfPage(hashes, removePath)))
        .thenCompose(_ ->
            AsyncLoop.repeatStep(
                scheduler,
                () ->
                    newDirectories.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : removePath.apply(newDirectories.removeLast()).thenApply(_ -> true)));
  }

  private CompletableFuture<Boolean> removeFilesOfPage(
      long[] sortedHashes, Function<String, CompletableFuture<Void>> removePath) {
    List<Entry> entries = listPage(context.index(), root, lastPath);

    List<CompletableFuture<Void>> removals = new ArrayList<>();
    for (Entry entry : entries) {
      lastPath = entry.path();
      if (!entry.isLive()
          || PathKeys.findAncestor(entry.path(), removedTrees::contains) != null
          || Arrays.binarySearch(sortedHashes, hashPath(entry.path())) >= 0) {
        continue;
      }
      if (entry.isDirectoryOnceFetched()) {
        newDirectories.add(entry.path());
      } else {
        removals.add(removePath.apply(entry.path()));
      }
    }
    return Futures.awaitAll(removals).thenApply(_ -> !entries.isEmpty());
  }

  /** Returns the next entries below {@code root}, and none at the end. */
  static List<Entry> listPage(FolderIndex index, String root, String lastPath) {
    return root.isEmpty()
        ? index.listEntriesAfter(lastPath, PAGE_ENTRY_COUNT)
        : index.listDescendants(root, lastPath, PAGE_ENTRY_COUNT);
  }

  static long hashPath(String path) {
    return Hash.computeHash(path.getBytes(StandardCharsets.UTF_8)).word0();
  }
}
