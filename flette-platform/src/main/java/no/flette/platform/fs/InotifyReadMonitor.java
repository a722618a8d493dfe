package no.flette.platform.fs;

import static no.flette.platform.fs.InotifyEvent.IN_ACCESS;
import static no.flette.platform.fs.InotifyEvent.IN_CREATE;
import static no.flette.platform.fs.InotifyEvent.IN_EXCL_UNLINK;
import static no.flette.platform.fs.InotifyEvent.IN_IGNORED;
import static no.flette.platform.fs.InotifyEvent.IN_MODIFY;
import static no.flette.platform.fs.InotifyEvent.IN_MOVED_TO;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.core.PathKeys;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.LinuxFileHandle.Read;
import org.jspecify.annotations.Nullable;

/**
 * Observes reads with an inotify queue of its own, so that they cannot overflow the watcher's. The
 * queue is opened for the first directory, and polled.
 */
final class InotifyReadMonitor implements ReadMonitor {
  private static final int EVENT_MASK =
      IN_ACCESS | IN_MODIFY | IN_MOVED_TO | IN_CREATE | IN_EXCL_UNLINK;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private record Queue(Descriptor descriptor, InotifyWatches watches) {}

  private final LinuxRoot root;
  private final Scheduler scheduler;
  private final Predicate<String> pathFilter;
  private final Consumer<Event> listener;

  /** One element per read of this process that is in progress. */
  private final List<String> ownReadPaths = new ArrayList<>();

  private List<Event> pendingEvents = new ArrayList<>();
  private @Nullable Queue queue;
  private boolean isClosed;

  InotifyReadMonitor(
      LinuxRoot root, Scheduler scheduler, Predicate<String> pathFilter, Consumer<Event> listener) {
    this.root = root;
    this.scheduler = scheduler;
    this.pathFilter = pathFilter;
    this.listener = listener;
  }

  @Override
  public void addDirectory(String path) throws IOException {
    requireQueue().watches().addWatch(path);
  }

  @Override
  public void deliverEvents() {
    takeEvents().forEach(listener);
  }

  @Override
  public synchronized void close() throws IOException {
    Queue closed = queue;
    queue = null;
    isClosed = true;
    if (closed != null) {
      closed.watches().close();
    }
  }

  /**
   * An event does not name its process, so those of {@code path} are dropped during {@code read}.
   */
  int runOwnRead(String path, Read read) throws IOException {
    if (!pathFilter.test(path)) {
      return read.readBytes();
    }
    synchronized (this) {
      drainQueue();
      ownReadPaths.add(path);
    }
    try {
      return read.readBytes();
    } finally {
      synchronized (this) {
        drainQueue();
        ownReadPaths.remove(path);
      }
    }
  }

  private synchronized Queue requireQueue() throws IOException {
    if (isClosed) {
      throw new IOException(root.resolvePath("") + ": the read monitor is closed");
    }
    if (queue == null) {
      Descriptor descriptor = InotifyEvent.openQueue(root.resolvePath(""));
      queue = new Queue(descriptor, new InotifyWatches(root, descriptor, EVENT_MASK));
      scheduler.execute(this::schedulePoll);
    }
    return queue;
  }

  private synchronized void schedulePoll() {
    if (!isClosed) {
      scheduler.scheduleTask(
          POLL_INTERVAL,
          () -> {
            deliverEvents();
            schedulePoll();
          });
    }
  }

  private synchronized List<Event> takeEvents() {
    drainQueue();
    List<Event> events = isClosed ? List.of() : pendingEvents;
    pendingEvents = new ArrayList<>();
    return events;
  }

  private void drainQueue() {
    if (queue == null) {
      return;
    }
    try {
      // The kernel fills the buffer, so a short batch has emptied the queue.
      List<InotifyEvent> events;
      do {
        events = InotifyEvent.readEvents(queue.descriptor());
        for (InotifyEvent event : events) {
          translateEvent(queue.watches(), event);
        }
      } while (events.size() >= InotifyEvent.getMinEventsPerBuffer());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void translateEvent(InotifyWatches watches, InotifyEvent event) {
    String directory = watches.findPath(event.watchNumber());
    if ((event.mask() & InotifyEvent.IN_Q_OVERFLOW) != 0) {
      pendingEvents.add(new Event(Kind.OVERFLOW, ""));
    } else if ((event.mask() & IN_IGNORED) != 0) {
      watches.forgetWatch(event.watchNumber());
    } else if (directory != null) {
      String path = PathKeys.joinPath(directory, event.name());
      Kind kind = (event.mask() & IN_ACCESS) != 0 ? Kind.READ : Kind.WRITTEN;
      if (pathFilter.test(path) && !(kind == Kind.READ && ownReadPaths.contains(path))) {
        pendingEvents.add(new Event(kind, path));
      }
    }
  }
}
