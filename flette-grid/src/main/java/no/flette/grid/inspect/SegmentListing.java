package no.flette.grid.inspect;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Dot;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.inspect.InspectionLinks.Answer;
import no.flette.grid.proto.ListSegments;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.SegmentKey;
import no.flette.grid.proto.Segments;
import no.flette.grid.trust.Commits;

/** Merges the servers' sorted lists of one folder's segments, holding one page per server. */
final class SegmentListing {
  private static final Comparator<Dot> SERVER_ORDER =
      Comparator.comparing(Dot::replicaId, Long::compareUnsigned).thenComparingLong(Dot::counter);

  /** A segment and the servers that pin it. */
  record ListedSegment(SignedCommit commit, ParsedHeader header, Set<Integer> holders) {}

  private final InspectionLinks links;
  private final FolderId folderId;
  private final Set<Integer> failedServers;

  // By last dot, then by commit hash: the branches of a fork are different segments.
  private final NavigableMap<Dot, Map<Hash, ListedSegment>> segments = new TreeMap<>(SERVER_ORDER);

  // The last dot read from each server that may have more.
  private final Map<Integer, Dot> cursors = new TreeMap<>();

  /** Lists the segments that end after {@code after}, and adds to {@code failedServers}. */
  SegmentListing(InspectionLinks links, FolderId folderId, Dot after, Set<Integer> failedServers) {
    this(links, links.listNumbers(), folderId, after, failedServers);
  }

  /** Lists only the segments of {@code servers}. */
  SegmentListing(
      InspectionLinks links,
      List<Integer> servers,
      FolderId folderId,
      Dot after,
      Set<Integer> failedServers) {
    this.links = links;
    this.folderId = folderId;
    this.failedServers = failedServers;
    servers.forEach(server -> cursors.put(server, after));
  }

  /** Returns the next segments, at most about {@code limit}, and none at the end. */
  CompletableFuture<List<ListedSegment>> readSegments(int limit) {
    List<ListedSegment> result = new ArrayList<>();
    while (result.size() < limit && !segments.isEmpty() && listLaggingServers().isEmpty()) {
      result.addAll(segments.pollFirstEntry().getValue().values());
    }
    if (!result.isEmpty() || cursors.isEmpty()) {
      return CompletableFuture.completedFuture(result);
    }
    List<Integer> servers = listLaggingServers();
    return links
        .sendToEach(servers, this::createRequest)
        .thenCompose(answers -> {
          for (int index = 0; index < servers.size(); index++) {
            addPage(servers.get(index), answers.get(index));
          }
          return readSegments(limit);
        });
  }

  /** Returns the servers that may still list the first buffered segment. */
  private List<Integer> listLaggingServers() {
    return cursors.entrySet().stream()
        .filter(cursor ->
            segments.isEmpty() || SERVER_ORDER.compare(cursor.getValue(), segments.firstKey()) < 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  private Request.Builder createRequest(int server) {
    Dot after = Objects.requireNonNull(cursors.get(server));
    return Request.newBuilder()
        .setFolderId(folderId.value())
        .setListSegments(
            ListSegments.newBuilder()
                .setAfter(
                    SegmentKey.newBuilder()
                        .setReplicaId(after.replicaId())
                        .setLastCounter(after.counter())));
  }

  private void addPage(int server, Answer answer) {
    List<Segments.Entry> entries = answer.response().getSegments().getEntriesList();
    boolean isFailed = answer.isFailure();
    try {
      for (Segments.Entry entry : entries) {
        addEntry(server, entry);
      }
    } catch (FormatException _) {
      isFailed = true;
    }
    if (isFailed) {
      failedServers.add(server);
    }
    if (isFailed || entries.isEmpty()) {
      cursors.remove(server);
    }
  }

  private void addEntry(int server, Segments.Entry entry) throws FormatException {
    SignedCommit commit = Commits.parseCommit(entry.getCommit());
    ParsedHeader header = ParsedHeader.parseHeader(entry.getHeader());
    header.checkCommit(commit);
    Dot lastDot =
        new Dot(
            commit.firstDot().replicaId(), commit.firstDot().counter() + commit.recordCount() - 1);
    if (SERVER_ORDER.compare(lastDot, Objects.requireNonNull(cursors.put(server, lastDot))) <= 0) {
      throw new FormatException("server " + server + " listed " + lastDot + " out of order");
    }
    ListedSegment segment =
        segments
            .computeIfAbsent(lastDot, _ -> new LinkedHashMap<>())
            .computeIfAbsent(
                commit.hash(), _ -> new ListedSegment(commit, header, new TreeSet<>()));
    if (entry.getIsPinned()) {
      segment.holders().add(server);
    }
  }
}
