package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import no.flette.core.PathKeys;
import org.jspecify.annotations.Nullable;

/**
 * Filters one recursive watch of the root down to the registered directories. A watch on each
 * directory would prevent renames on Windows. Neither system reports a close, so every write is
 * {@link Kind#CHANGED}.
 */
final class RecursiveWatcher implements Watcher {
  private final NioFileSystem fileSystem;
  private final Path root;
  private final NioHost host;
  private final EventBatcher batcher;
  private final TreeSet<String> directories = new TreeSet<>();
  private @Nullable TreeWatch rootWatch;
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
    if (rootWatch == null || !rootWatch.isActive() || inode != rootInode) {
      stopRootWatch();
      rootWatch = host.watchTree(root, events -> events.forEach(this::handleEvent));
      rootInode = inode;
    }
    synchronized (directories) {
      directories.add(path);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    batcher.close();
    stopRootWatch();
  }

  private void stopRootWatch() throws IOException {
    if (rootWatch != null) {
      rootWatch.close();
      rootWatch = null;
    }
  }

  /** Avoids this object's lock, because closing a watch may wait for its callback. */
  private void handleEvent(Event event) {
    String path = event.path();
    synchronized (directories) {
      if (event.kind() == Kind.OVERFLOW || directories.contains(PathKeys.getParent(path))) {
        batcher.addEvents(List.of(event));
      }
      // Events lag, so the registration may already belong to a new directory with the same path.
      if (event.kind() == Kind.REMOVED
          && directories.contains(path)
          && !Files.isDirectory(root.resolve(path), LinkOption.NOFOLLOW_LINKS)) {
        directories.remove(path);
        PathRules.getDescendants(directories, path).clear();
      }
    }
  }
}
