package no.flette.platform.fs;

import io.methvin.watcher.DirectoryChangeEvent;
import io.methvin.watcher.DirectoryChangeListener;
import io.methvin.watcher.DirectoryWatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import org.jspecify.annotations.Nullable;

/**
 * Filters one recursive watch of the root down to the registered directories. A watch on each
 * directory would prevent renames on Windows. Neither system reports a close, so every write is
 * {@link Kind#CHANGED}.
 */
final class RecursiveWatcher implements Watcher, DirectoryChangeListener {
  private final NioFileSystem fileSystem;
  private final Path root;
  private final NioHost host;
  private final EventBatcher batcher;
  private final TreeSet<String> directories = new TreeSet<>();
  private @Nullable DirectoryWatcher rootWatch;
  private long rootInode;
  private boolean isClosed;

  RecursiveWatcher(NioFileSystem fileSystem, Path root, NioHost host, EventBatcher batcher) {
    this.fileSystem = fileSystem;
    this.root = root;
    this.host = host;
    this.batcher = batcher;
  }

  @Override
  public synchronized void addDirectory(String path) throws IOException {
    Path directory = fileSystem.resolveDirectory(path);
    if (isClosed) {
      throw new IOException(directory + ": the watcher is closed");
    }
    long inode = host.readStat(root, root).inode();
    if (rootWatch == null || rootWatch.isClosed() || inode != rootInode) {
      restartRootWatch();
      rootInode = inode;
    }
    directories.add(path);
  }

  @Override
  public synchronized void onEvent(DirectoryChangeEvent event) {
    if (event.eventType() == DirectoryChangeEvent.EventType.OVERFLOW) {
      batcher.addEvents(List.of(EventBatcher.OVERFLOW));
      return;
    }
    String separator = root.getFileSystem().getSeparator();
    String path = root.relativize(event.path()).toString().replace(separator, "/");
    boolean isRemoved = event.eventType() == DirectoryChangeEvent.EventType.DELETE;
    if (!path.isEmpty() && directories.contains(PathKeys.getParent(path))) {
      batcher.addEvents(List.of(new Event(isRemoved ? Kind.REMOVED : Kind.CHANGED, path)));
    }
    // Events lag, so the registration may already belong to a new directory with the same path.
    if (isRemoved && !Files.isDirectory(event.path(), LinkOption.NOFOLLOW_LINKS)) {
      directories.remove(path);
      PathRules.getDescendants(directories, path).clear();
    }
  }

  @Override
  public void onException(Exception cause) {
    batcher.addEvents(List.of(EventBatcher.OVERFLOW));
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    batcher.close();
    if (rootWatch != null) {
      rootWatch.close();
    }
  }

  private void restartRootWatch() throws IOException {
    if (rootWatch != null) {
      rootWatch.close();
    }
    var builder = DirectoryWatcher.builder().path(root).fileHashing(false).listener(this);
    host.configureWatcher(builder);
    DirectoryWatcher watch = builder.build();
    rootWatch = watch;
    CompletableFuture<Void> end =
        watch.watchAsync(task -> Thread.ofPlatform().name("watcher").daemon().start(task));
    if (end.isCompletedExceptionally()) {
      watch.close();
      throw new IOException("cannot watch " + root + ": " + end.exceptionNow(), end.exceptionNow());
    }
    // The watch ends by itself when the root is deleted.
    var _ = end.whenComplete((_, _) -> batcher.addEvents(List.of(EventBatcher.OVERFLOW)));
  }
}
