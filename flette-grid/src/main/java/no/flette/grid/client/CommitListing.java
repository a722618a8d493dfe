package no.flette.grid.client;

import static no.flette.grid.format.FormatException.checkRange;
import static no.flette.grid.placement.Placement.HOLDER_COUNT;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Segment;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.QuorumRule;
import no.flette.grid.placement.UnreadRemovals;
import no.flette.grid.pool.AttemptGroup;
import no.flette.grid.pool.AttemptGroup.Attempt;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.CommitMatches;
import no.flette.grid.proto.FindCommits;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Sends one query to every reachable server, and merges their sorted answers as they arrive. The
 * result is complete if the servers that finish satisfy the {@link QuorumRule}.
 */
final class CommitListing {
  /** A server is not asked for its next page while this many of its matches are buffered. */
  private static final int MAX_BUFFERED_MATCH_COUNT = 4096;

  private static final Comparator<Dot> SERVER_ORDER =
      Comparator.comparing(Dot::replicaId, Long::compareUnsigned).thenComparingLong(Dot::counter);

  /** A commit, the servers that listed it, and those of them that hold its shares. */
  record Match(Dot lastDot, int recordCount, BitSet sourceNumbers, BitSet holderNumbers) {
    DotSet getDots() {
      return DotSet.ofRange(
          lastDot.replicaId(), lastDot.counter() - recordCount + 1, lastDot.counter());
    }
  }

  /** A server whose answer is not complete yet. */
  private static final class Source {
    final GridServer server;
    Dot cursor = new Dot(0, 0);
    int bufferedCount;
    boolean isRecovering;
    ServerSet writtenOff = ServerSet.EMPTY;
    @Nullable Attempt attempt;

    Source(GridServer server) {
      this.server = server;
    }
  }

  private final FolderId folderId;
  private final FindCommits query;
  private final boolean needsWrittenOffServers;
  private final Runnable onProgress;
  private final AttemptGroup attempts;
  private final QuorumRule quorumRule;
  private final Map<Integer, Source> sources = new LinkedHashMap<>();
  private final NavigableMap<Dot, Match> matches = new TreeMap<>(SERVER_ORDER);
  private final BitSet answeredNumbers = new BitSet();
  private final Map<Integer, ServerSet> completeAnswers = new TreeMap<>();
  private UnreadRemovals removals = UnreadRemovals.NONE;

  CommitListing(
      ServerPool pool,
      FolderId folderId,
      FindCommits query,
      boolean needsWrittenOffServers,
      Runnable onProgress) {
    this.needsWrittenOffServers = needsWrittenOffServers;
    this.folderId = folderId;
    this.query = query;
    this.onProgress = onProgress;
    this.quorumRule = pool.getQuorumRule();
    this.attempts = new AttemptGroup(pool, Lane.BULK, Direction.DOWNLOAD, this::dropOverdueSources);
    pool.listReachableServers()
        .forEach(server -> sources.put(server.getNumber(), new Source(server)));
  }

  /** Returns the next matches that every server has passed, within both limits. May be empty. */
  List<Match> takeMatches(int maxCount, int maxRecordCount) {
    Dot boundary =
        sources.values().stream().map(source -> source.cursor).min(SERVER_ORDER).orElse(null);
    List<Match> taken = new ArrayList<>();
    int recordCount = 0;
    while (taken.size() < maxCount
        && recordCount < maxRecordCount
        && !matches.isEmpty()
        && (boundary == null || SERVER_ORDER.compare(matches.firstKey(), boundary) <= 0)) {
      Match match = matches.pollFirstEntry().getValue();
      taken.add(match);
      recordCount += match.recordCount();
      for (Source source : sources.values()) {
        source.bufferedCount -= match.sourceNumbers().get(source.server.getNumber()) ? 1 : 0;
      }
    }
    sources.values().stream()
        .filter(source -> source.attempt == null && source.bufferedCount < MAX_BUFFERED_MATCH_COUNT)
        .forEach(this::requestPage);
    return taken;
  }

  /** Returns the servers that report the shares and, if too few, the silent listed holders. */
  ServerSet getHolders(Match match, ServerSet listedHolders) {
    IntStream silent =
        listedHolders.numbers().stream()
            .mapToInt(Integer::intValue)
            .filter(number -> !answeredNumbers.get(number))
            .limit(Math.max(0, HOLDER_COUNT - match.holderNumbers().cardinality()));
    return new ServerSet(IntStream.concat(match.holderNumbers().stream(), silent).boxed().toList());
  }

  boolean isExhausted() {
    return sources.isEmpty() && matches.isEmpty();
  }

  boolean hasAnswer() {
    return !answeredNumbers.isEmpty();
  }

  List<String> listProblems() {
    int serverCount = quorumRule.servers().numbers().size();
    if (!quorumRule.hasQuorum(completeAnswers)) {
      return List.of(
          "%d of %d servers searched their whole log; a complete view requires %d"
              .formatted(
                  completeAnswers.size(), serverCount, QuorumRule.getSufficientCount(serverCount)));
    }
    return isSufficient(completeAnswers)
        ? List.of()
        : List.of(
            "servers %s did not search their log, and may hold further saves"
                .formatted(listOthers(completeAnswers)));
  }

  private boolean isSufficient(Map<Integer, ServerSet> answers) {
    return !removals.mayHideCommit(listOthers(answers))
        ? quorumRule.hasQuorum(answers)
        : !needsWrittenOffServers && quorumRule.areOthersWrittenOff(answers);
  }

  private List<Integer> listOthers(Map<Integer, ServerSet> answers) {
    return quorumRule.servers().numbers().stream()
        .filter(number -> !answers.containsKey(number))
        .toList();
  }

  void close() {
    sources.clear();
    attempts.close();
  }

  private void requestPage(Source source) {
    Attempt attempt = attempts.startAttempt(source.server);
    // The length of a page varies too much for a comparison of latencies.
    attempt.exemptFromComparison();
    source.attempt = attempt;
    Request request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setFindCommits(
                query.toBuilder()
                    .setAfterReplicaId(source.cursor.replicaId())
                    .setAfterCounter(source.cursor.counter()))
            .build();
    attempts.observeResult(
        attempt,
        source.server.sendRequest(Lane.BULK, request),
        response -> {
          source.attempt = null;
          try {
            if (sources.containsKey(source.server.getNumber())) {
              addPage(source, response);
            }
          } catch (FormatException _) {
            sources.remove(source.server.getNumber());
          }
          onProgress.run();
        },
        _ -> {
          sources.remove(source.server.getNumber());
          onProgress.run();
        });
  }

  private void addPage(Source source, Response response) throws FormatException {
    CommitMatches page = response.getCommitMatches();
    int number = source.server.getNumber();
    int count = page.getReplicaIdsCount();
    checkRange("last counter count", page.getLastCountersCount(), count, count);
    checkRange("record count count", page.getRecordCountsCount(), count, count);
    checkRange("pin flag count", page.getIsPinnedCount(), count, count);
    Dot previous = source.cursor;
    for (int index = 0; index < count; index++) {
      Dot lastDot = WireTypes.toDot(page.getReplicaIds(index), page.getLastCounters(index));
      int recordCount = page.getRecordCounts(index);
      checkRange(
          "record count", recordCount, 1, Math.min(Segment.MAX_RECORD_COUNT, lastDot.counter()));
      previous = requireAfter(lastDot, previous);
      Match match =
          matches.computeIfAbsent(
              lastDot, _ -> new Match(lastDot, recordCount, new BitSet(), new BitSet()));
      match.sourceNumbers().set(number);
      match.holderNumbers().set(number, page.getIsPinned(index));
    }
    source.writtenOff = WireTypes.toServerSet(response.getWrittenOffServers());
    removals = removals.mergeReport(response.getUnreadRemovalCountsMap());
    answeredNumbers.set(number);
    source.bufferedCount += count;
    source.isRecovering |= page.getIsRecovering();
    if (page.getIsComplete()) {
      sources.remove(number);
      if (!source.isRecovering) {
        completeAnswers.put(number, source.writtenOff);
      }
    } else {
      Dot scanned = new Dot(page.getScannedReplicaId(), page.getScannedCounter());
      requireAfter(scanned, source.cursor);
      source.cursor = scanned.equals(previous) ? scanned : requireAfter(scanned, previous);
    }
  }

  private static Dot requireAfter(Dot dot, Dot previous) throws FormatException {
    if (SERVER_ORDER.compare(dot, previous) <= 0) {
      throw new FormatException("dot " + dot + " is listed after " + previous);
    }
    return dot;
  }

  /** Stops waiting for unresponsive servers if the others suffice for a complete result. */
  private void dropOverdueSources() {
    List<Source> overdue =
        sources.values().stream()
            .filter(source -> source.attempt != null && source.attempt.isOverdue())
            .toList();
    Map<Integer, ServerSet> expectedAnswers = new TreeMap<>(completeAnswers);
    sources.forEach((number, source) -> {
      if (!overdue.contains(source)) {
        expectedAnswers.put(number, source.writtenOff);
      }
    });
    if (isSufficient(expectedAnswers) || quorumRule.areOthersWrittenOff(expectedAnswers)) {
      sources.values().removeAll(overdue);
      onProgress.run();
    }
  }
}
