package no.flette.device.scan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import no.flette.device.work.WorkToken;

/** Pending scans, without duplicates, in priority order. */
final class ScanQueue {
  /** What a scan covers. */
  enum Scope {
    PATH,
    DIRECTORY,
    TREE
  }

  /** A pending scan of an index path. */
  record Request(String path, Scope scope, WorkToken token) {}

  private record Key(String path, Scope scope) {}

  private final SequencedMap<Key, WorkToken> tokens = new LinkedHashMap<>();

  /** Adds a scan and takes ownership of {@code token}. */
  void addRequest(String path, Scope scope, WorkToken token) {
    tokens.merge(new Key(path, scope), token, WorkToken::mergeTokens);
  }

  int getRequestCount() {
    return tokens.size();
  }

  boolean isEmpty() {
    return tokens.isEmpty();
  }

  /** Moves the oldest requests to {@code batch} until it has {@code maxCount}. */
  void drainTo(List<Request> batch, int maxCount) {
    while (batch.size() < maxCount && !tokens.isEmpty()) {
      Map.Entry<Key, WorkToken> first = tokens.pollFirstEntry();
      batch.add(new Request(first.getKey().path(), first.getKey().scope(), first.getValue()));
    }
  }
}
