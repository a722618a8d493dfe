package no.flette.simulation;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.Watcher;

/** Collects the changes of registered directories and delivers them in delayed batches. */
final class SimulatedWatcher implements Watcher {
  private static final int MAX_BATCH_EVENTS = 16_384;

  private final InodeTree tree;
  private final Supplier<WatcherFaults> faults;
  private final RandomGenerator random;
  private final Scheduler scheduler;
  private final Consumer<List<Event>> listener;
  private final Map<Inode, String> pathsByDirectory = new HashMap<>();
  private List<Event> batch = new ArrayList<>();
  private boolean isClosed;

  SimulatedWatcher(
      InodeTree tree,
      Supplier<WatcherFaults> faults,
      RandomGenerator random,
      Scheduler scheduler,
      Consumer<List<Event>> listener) {
    this.tree = tree;
    this.faults = faults;
    this.random = random;
    this.scheduler = scheduler;
    this.listener = listener;
    tree.watchers.add(this);
  }

  @Override
  public void addDirectory(String path) throws IOException {
    Inode directory = tree.requireInode(path, FileStat.Type.DIRECTORY);
    int limit = faults.get().maxDirectoryCount();
    if (!pathsByDirectory.containsKey(directory) && pathsByDirectory.size() >= limit) {
      throw new IOException("cannot watch '" + path + "': the limit is " + limit + " directories");
    }
    pathsByDirectory.put(directory, path);
  }

  @Override
  public void close() {
    isClosed = true;
    tree.watchers.remove(this);
  }

  void removeDirectory(Inode directory) {
    pathsByDirectory.remove(directory);
  }

  void reportRename(Inode.Location source, Inode.Location target) {
    boolean isSourceWatched = pathsByDirectory.containsKey(source.directory());
    if (isSourceWatched != pathsByDirectory.containsKey(target.directory())) {
      reportEvent(isSourceWatched ? source : target, Kind.UNPAIRED_RENAME);
    }
  }

  void reportEvent(Inode.Location location, Kind kind) {
    String directory = pathsByDirectory.get(location.directory());
    if (directory == null || random.nextDouble() < faults.get().dropProbability()) {
      return;
    }
    Event event =
        new Event(kind, directory.isEmpty() ? location.name() : directory + "/" + location.name());
    if (batch.isEmpty()) {
      scheduler.scheduleTask(
          Duration.ofNanos(faults.get().delay().sampleNanos(random)), this::deliverEvents);
    } else if (batch.size() > MAX_BATCH_EVENTS || batch.getLast().equals(event)) {
      return;
    }
    batch.add(event);
  }

  private void deliverEvents() {
    boolean isOverflow =
        batch.size() > MAX_BATCH_EVENTS || random.nextDouble() < faults.get().overflowProbability();
    List<Event> events = isOverflow ? List.of(new Event(Kind.OVERFLOW, "")) : batch;
    batch = new ArrayList<>();
    if (!isClosed) {
      listener.accept(events);
    }
  }
}
