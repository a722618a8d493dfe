package no.flette.device;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import no.flette.core.PathKeys;
import no.flette.device.filter.FilterLoader;
import no.flette.device.filter.WithheldIdentities;
import no.flette.device.index.local.IgnoreTable.Identity;
import no.flette.device.work.FolderContext;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Lane;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;

/** Records the identities of the entries in withheld directories, which have no watch. */
final class WithheldTrees {
  /** A tree is listed again after this time per entry, which bounds the load of a large one. */
  private static final Duration DELAY_PER_ENTRY = Duration.ofMillis(10);

  /**
   * @param missingIdentities the recorded entries that the walk has not found
   */
  private record Walk(long nextNanos, Set<Identity> missingIdentities) {}

  private final FolderContext context;
  private final FilterLoader loader;
  private final Map<String, Walk> walksByPath = new HashMap<>();

  WithheldTrees(FolderContext context) {
    this.context = context;
    this.loader = context.filterLoader();
  }

  /** Lists the withheld directories that are new or due. */
  CompletableFuture<Void> walkTrees() {
    walksByPath.keySet().removeIf(path -> !loader.isWithheldDirectory(path));
    Deque<String> roots =
        loader.getWithheldPaths().stream()
            .filter(loader::isWithheldDirectory)
            .filter(path -> {
              Walk last = walksByPath.get(path);
              return last == null || last.nextNanos() <= context.getMonotonicNanos();
            })
            .collect(Collectors.toCollection(ArrayDeque::new));
    return AsyncLoop.repeatStep(
        context.getScheduler(),
        () ->
            roots.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : walkTree(roots.remove()).thenApply(_ -> true));
  }

  private CompletableFuture<Void> walkTree(String root) {
    WithheldIdentities identities = loader.getWithheldIdentities();
    Set<Identity> missing = identities.listDescendants(root);
    Deque<String> directories = new ArrayDeque<>(List.of(context.index().getDiskPath(root)));
    return AsyncLoop.repeatStep(
            context.getScheduler(),
            () -> {
              String directory = directories.pop();
              return context
                  .getScheduler()
                  .offloadWork(Lane.BULK, () -> listEntries(directory))
                  .thenApply(entries -> {
                    if (!loader.isWithheldDirectory(root)) {
                      return false;
                    }
                    for (DirectoryEntry entry : entries) {
                      FileStat stat = entry.stat();
                      // Another link of a file may be synced.
                      if (stat != null && !stat.isMountPoint() && stat.linkCount() == 1) {
                        identities.addDescendant(root, stat);
                        missing.remove(Identity.of(stat));
                        if (stat.type() == FileStat.Type.DIRECTORY) {
                          directories.push(PathKeys.joinPath(directory, entry.name()));
                        }
                      }
                    }
                    return !directories.isEmpty();
                  });
            })
        .thenRun(() -> {
          long delayNanos = DELAY_PER_ENTRY.toNanos() * identities.listDescendants(root).size();
          Walk previous =
              walksByPath.put(root, new Walk(context.getMonotonicNanos() + delayNanos, missing));
          // After one walk, the scan of an entry's new path may still be pending.
          if (previous != null) {
            previous.missingIdentities().retainAll(missing);
            identities.removeDescendants(root, previous.missingIdentities());
          }
        });
  }

  /** Blocking. */
  private List<DirectoryEntry> listEntries(String directory) {
    try {
      return context.getFileSystem().listDirectory(directory);
    } catch (IOException _) {
      return List.of(); // It is unreadable, or has just been moved.
    }
  }
}
