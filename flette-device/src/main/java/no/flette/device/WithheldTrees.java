package no.flette.device;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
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
import no.flette.platform.fs.Watcher;
import org.jspecify.annotations.Nullable;

/**
 * Records the identities of the entries in withheld directories, which no scan visits. It has its
 * own watcher, and repeats its listings for the events that it may have missed.
 */
final class WithheldTrees implements Closeable {
  /** A tree is listed again after this time per entry, which bounds the load of a large one. */
  private static final Duration DELAY_PER_ENTRY = Duration.ofMillis(10);

  /**
   * @param missingIdentities the recorded entries that the walk has not found
   */
  private record Walk(long nextNanos, Set<Identity> missingIdentities) {}

  private final FolderContext context;
  private final FilterLoader loader;
  private final SyncedIdentities synced;
  private final Map<String, Walk> walksByPath = new HashMap<>();
  private final Set<String> runningPaths = new HashSet<>();
  private @Nullable Watcher watcher;

  WithheldTrees(FolderContext context) {
    this.context = context;
    this.loader = context.filterLoader();
    this.synced = new SyncedIdentities(context);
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
            .filter(runningPaths::add)
            .collect(Collectors.toCollection(ArrayDeque::new));
    return AsyncLoop.repeatStep(
        context.getScheduler(),
        () ->
            roots.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : walkTree(roots.remove()).thenApply(_ -> true));
  }

  @Override
  public void close() throws IOException {
    if (watcher != null) {
      watcher.close();
    }
  }

  private CompletableFuture<Void> walkTree(String root) {
    WithheldIdentities identities = loader.getWithheldIdentities();
    Set<Identity> missing = identities.listDescendants(root);
    return recordDescendants(root, context.index().getDiskPath(root), missing)
        .thenRun(() -> {
          runningPaths.remove(root);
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

  /** Records the entries below {@code diskDirectory}, and removes them from {@code missing}. */
  private CompletableFuture<Void> recordDescendants(
      String root, String diskDirectory, Set<Identity> missing) {
    Watcher started = startWatcher();
    Deque<String> directories = new ArrayDeque<>(List.of(diskDirectory));
    return AsyncLoop.repeatStep(
        context.getScheduler(),
        () -> {
          String directory = directories.pop();
          return context
              .getScheduler()
              .offloadWork(Lane.BULK, () -> listEntries(started, directory))
              .thenApply(entries -> {
                for (DirectoryEntry entry : entries) {
                  FileStat stat = entry.stat();
                  if (stat != null && tryRecordEntry(root, stat)) {
                    missing.remove(Identity.of(stat));
                    if (stat.type() == FileStat.Type.DIRECTORY) {
                      directories.push(PathKeys.joinPath(directory, entry.name()));
                    }
                  }
                }
                return !directories.isEmpty();
              });
        });
  }

  /** Returns false if {@code stat} is not that of an entry in the withheld {@code root}. */
  private boolean tryRecordEntry(String root, FileStat stat) {
    if (stat.isMountPoint() || !loader.isWithheldDirectory(root)) {
      return false;
    }
    WithheldIdentities identities = loader.getWithheldIdentities();
    if (!synced.containsEntry(stat)) {
      if (stat.linkCount() > 1 && identities.findPath(stat) == null) {
        synced.searchLinks(stat);
      }
      identities.addDescendant(root, stat);
    }
    return true;
  }

  private void handleEvent(Watcher.Event event) {
    String root =
        PathKeys.findAncestor(
            PathKeys.normalizePath(PathKeys.getParent(event.path())), loader::isWithheldDirectory);
    if (event.kind() == Watcher.Kind.OVERFLOW) {
      walksByPath.clear();
    } else if (root != null && event.kind() == Watcher.Kind.CHANGED) {
      context
          .getScheduler()
          .observeFuture(
              context
                  .getScheduler()
                  .offloadWork(Lane.INTERACTIVE, () -> readEntry(event.path()))
                  .thenCompose(entry -> recordTree(root, event.path(), entry.stat())),
              _ -> {});
    }
  }

  private CompletableFuture<Void> recordTree(
      String root, String diskPath, @Nullable FileStat stat) {
    return stat != null && tryRecordEntry(root, stat) && stat.type() == FileStat.Type.DIRECTORY
        ? recordDescendants(root, diskPath, new HashSet<>())
        : CompletableFuture.completedFuture(null);
  }

  private @Nullable Watcher startWatcher() {
    try {
      if (watcher == null) {
        watcher =
            context
                .getFileSystem()
                .createWatcher(context.getScheduler(), events -> events.forEach(this::handleEvent));
      }
    } catch (IOException _) {
      // The listings remain, and the next one tries again.
    }
    return watcher;
  }

  /** Blocking. */
  private DirectoryEntry readEntry(String diskPath) {
    try {
      return new DirectoryEntry(
          PathKeys.getName(diskPath), context.getFileSystem().statPath(diskPath));
    } catch (IOException _) {
      return new DirectoryEntry(PathKeys.getName(diskPath), null);
    }
  }

  /** Blocking. */
  private List<DirectoryEntry> listEntries(@Nullable Watcher started, String directory) {
    try {
      if (started != null) {
        started.addDirectory(directory);
      }
    } catch (IOException _) {
      // At the watch limit, only the listings find new entries.
    }
    try {
      return context.getFileSystem().listDirectory(directory);
    } catch (IOException _) {
      return List.of(); // It is unreadable, or has just been moved.
    }
  }
}
