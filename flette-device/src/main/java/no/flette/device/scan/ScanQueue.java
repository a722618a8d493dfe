package no.flette.device.scan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import no.flette.device.work.Ticket;

/** Pending scans, without duplicates, in priority order. */
final class ScanQueue {
  /** What a scan covers. */
  enum Scope {
    PATH,
    DIRECTORY,
    TREE
  }

  /** A pending scan of an index path. */
  record Request(String path, Scope scope, Ticket ticket) {}

  private record Key(String path, Scope scope) {}

  private final SequencedMap<Key, Ticket> tickets = new LinkedHashMap<>();

  /** Adds a scan and takes ownership of {@code ticket}. */
  void add(String path, Scope scope, Ticket ticket) {
    tickets.merge(new Key(path, scope), ticket, Ticket::merge);
  }

  int size() {
    return tickets.size();
  }

  boolean isEmpty() {
    return tickets.isEmpty();
  }

  /** Moves the oldest requests to {@code batch} until it has {@code maxCount}. */
  void drainTo(List<Request> batch, int maxCount) {
    while (batch.size() < maxCount && !tickets.isEmpty()) {
      Map.Entry<Key, Ticket> first = tickets.pollFirstEntry();
      batch.add(new Request(first.getKey().path(), first.getKey().scope(), first.getValue()));
    }
  }
}
