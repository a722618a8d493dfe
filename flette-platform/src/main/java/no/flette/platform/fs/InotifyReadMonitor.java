package no.flette.platform.fs;

import static no.flette.platform.fs.InotifyEvent.IN_ACCESS;
import static no.flette.platform.fs.InotifyEvent.IN_CREATE;
import static no.flette.platform.fs.InotifyEvent.IN_EXCL_UNLINK;
import static no.flette.platform.fs.InotifyEvent.IN_IGNORED;
import static no.flette.platform.fs.InotifyEvent.IN_MODIFY;
import static no.flette.platform.fs.InotifyEvent.IN_MOVED_TO;
import static no.flette.platform.fs.InotifyEvent.IN_OPEN;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.core.PathKeys;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Observes reads with an inotify queue of its own, so that they cannot overflow the watcher's. The
 * queue is opened for the first directory, and polled.
 */
final class InotifyReadMonitor implements ReadMonitor {
  private static final int EVENT_MASK =
      IN_ACCESS | IN_OPEN | IN_MODIFY | IN_MOVED_TO | IN_CREATE | IN_EXCL_UNLINK;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private record Queue(Descriptor descriptor, InotifyWatches watches) {}

  private final LinuxRoot root;
  private final Scheduler scheduler;
  private final Predicate<String> pathFilter;
  private final Consumer<Event> listener;

  /** A system call of this process that causes an event. */
  interface OwnCall<T extends @Nullable Object> {
    T execute() throws IOException;
  }

  /** One element per read or open of this process that is in progress. */
  private final List<Event> ownEvents = new ArrayList<>();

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

  boolean isMonitored(String path) {
    return pathFilter.test(path);
  }

  /** An event does not name its process, so each that equals {@code event} is dropped meanwhile. */
  <T extends @Nullable Object> T runOwnCall(Event event, OwnCall<T> call) throws IOException {
    if (!isMonitored(event.path())) {
      return call.execute();
    }
    synchronized (this) {
      drainQueue();
      ownEvents.add(event);
    }
    try {
      return call.execute();
    } finally {
      synchronized (this) {
        drainQueue();
        ownEvents.remove(event);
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
      Kind kind =
          (event.mask() & IN_ACCESS) != 0
              ? Kind.READ
              : (event.mask() & IN_OPEN) != 0 ? Kind.OPENED : Kind.WRITTEN;
      if (pathFilter.test(path) && !ownEvents.contains(new Event(kind, path))) {
        pendingEvents.add(new Event(kind, path));
      }
    }
  }
}
