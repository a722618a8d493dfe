package no.flette.platform.fs;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.Watcher.Event;
import no.flette.platform.fs.Watcher.Kind;

/**
 * Passes watch events from any thread to the event loop. At most one delivery is queued, and events
 * that arrive meanwhile join it. Of equal events only the last is kept.
 */
final class EventBatcher {
  static final Event OVERFLOW = new Event(Kind.OVERFLOW, "");
  static final int MAX_PENDING_EVENTS = 1 << 17;

  private final Scheduler scheduler;
  private final Consumer<List<Event>> listener;
  private LinkedHashSet<Event> pendingEvents = new LinkedHashSet<>();
  private boolean isClosed;

  EventBatcher(Scheduler scheduler, Consumer<List<Event>> listener) {
    this.scheduler = scheduler;
    this.listener = listener;
  }

  void addEvents(List<Event> events) {
    boolean needsDelivery;
    synchronized (this) {
      needsDelivery = pendingEvents.isEmpty() && !events.isEmpty();
      events.forEach(pendingEvents::addLast);
      if (pendingEvents.size() > MAX_PENDING_EVENTS) {
        pendingEvents = new LinkedHashSet<>(List.of(OVERFLOW));
      }
    }
    if (needsDelivery) {
      scheduler.execute(this::deliverEvents);
    }
  }

  /** Suppresses all later deliveries. */
  synchronized void close() {
    isClosed = true;
  }

  private void deliverEvents() {
    List<Event> events;
    synchronized (this) {
      if (isClosed) {
        return;
      }
      events = List.copyOf(pendingEvents);
      pendingEvents = new LinkedHashSet<>();
    }
    listener.accept(events);
  }
}
