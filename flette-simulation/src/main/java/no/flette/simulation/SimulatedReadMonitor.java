package no.flette.simulation;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.core.PathKeys;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.ReadMonitor;

/** Reports the writes in registered directories, and the reads through other programs' handles. */
final class SimulatedReadMonitor implements ReadMonitor {
  private static final Duration DELIVERY_DELAY = Duration.ofMillis(500);

  private final InodeTree tree;
  private final Scheduler scheduler;
  private final Predicate<String> pathFilter;
  private final Consumer<Event> listener;
  private final Map<Inode, String> pathsByDirectory = new HashMap<>();
  private final Deque<Event> pendingEvents = new ArrayDeque<>();

  SimulatedReadMonitor(
      InodeTree tree, Scheduler scheduler, Predicate<String> pathFilter, Consumer<Event> listener) {
    this.tree = tree;
    this.scheduler = scheduler;
    this.pathFilter = pathFilter;
    this.listener = listener;
  }

  @Override
  public void addDirectory(String path) throws IOException {
    pathsByDirectory.put(tree.requireInode(path, FileStat.Type.DIRECTORY), path);
  }

  @Override
  public void deliverEvents() {
    while (!pendingEvents.isEmpty()) {
      listener.accept(pendingEvents.remove());
    }
  }

  @Override
  public void close() {
    pathsByDirectory.clear();
    pendingEvents.clear();
  }

  void reportEvent(Inode.Location location, Kind kind) {
    String directory = pathsByDirectory.get(location.directory());
    if (directory != null && pathFilter.test(PathKeys.joinPath(directory, location.name()))) {
      pendingEvents.add(new Event(kind, PathKeys.joinPath(directory, location.name())));
      scheduler.scheduleTask(DELIVERY_DELAY, this::deliverEvents);
    }
  }
}
