package no.flette.device.ondemand;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.store.TaskLoop;
import no.flette.platform.Scheduler;

/** Visits the entries at and below a path, parents first, in short tasks of the event loop. */
record Subtrees(Scheduler scheduler, FolderIndex index) {
  private static final int PAGE_SIZE = 256;

  private record Page(String directory, String afterPath) {}

  CompletableFuture<Void> visitLiveEntries(String root, Consumer<Entry> visitor) {
    return visitEntries(root, Entry::isLive, entry -> entry.childCount() > 0, visitor);
  }

  CompletableFuture<Void> visitLocalEntries(String root, Consumer<Entry> visitor) {
    return visitEntries(
        root,
        entry -> entry.local() != null,
        entry -> entry.isLocalDirectory() && index.getDirectoryDigest(entry.path()) != 0,
        visitor);
  }

  private CompletableFuture<Void> visitEntries(
      String root,
      Predicate<Entry> isVisited,
      Predicate<Entry> hasChildren,
      Consumer<Entry> visitor) {
    Deque<Page> pages = new ArrayDeque<>(List.of(new Page(root, "")));
    if (!root.isEmpty() && isVisited.test(index.getEntry(root))) {
      visitor.accept(index.getEntry(root));
    }
    return TaskLoop.repeatStep(
        scheduler,
        () -> {
          Page page = pages.pop();
          List<Entry> entries = index.listChildren(page.directory(), page.afterPath(), PAGE_SIZE);
          if (entries.size() == PAGE_SIZE) {
            pages.push(new Page(page.directory(), entries.getLast().path()));
          }
          for (Entry entry : entries) {
            if (isVisited.test(entry)) {
              visitor.accept(entry);
            }
            if (hasChildren.test(entry)) {
              pages.push(new Page(entry.path(), ""));
            }
          }
          return !pages.isEmpty();
        });
  }
}
