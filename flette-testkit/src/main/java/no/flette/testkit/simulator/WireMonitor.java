package no.flette.testkit.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import no.flette.core.Hash;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Signed;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.Violation.Invariant;

/** Checks the write protocol from the frames alone: I2, I3 and the quorum of P1. */
final class WireMonitor implements SimulatedNetwork.FrameObserver {
  /** Stated here, and not imported, so that a change of the product's constant is a violation. */
  private static final int HOLDER_COUNT = 10;

  private static final int FRAGMENT_COUNT = 3;

  private record RequestKey(int connectionId, String server, long requestId) {}

  private record DotKey(long replicaId, long counter) {}

  private static final class Segment {
    final Set<String> preparers = new LinkedHashSet<>();
    final Set<String> holders = new LinkedHashSet<>();

    /** The servers whose last answer to a Prepare has reported a missing range. */
    final Set<String> lackingServers = new LinkedHashSet<>();

    /** The servers that have returned its commit to its author. */
    final Set<String> reporters = new LinkedHashSet<>();

    /** The paths of its records. */
    Set<String> paths = Set.of();

    String author = "";
    String dots = "";
    long publishedSequence;
  }

  private final History history;
  private final Map<ByteString, Segment> segmentsById = new HashMap<>();
  private final Map<DotKey, Segment> segmentsByDot = new HashMap<>();
  private final Map<RequestKey, Set<String>> confirmersByRequest = new HashMap<>();
  private final Map<RequestKey, Segment> segmentsByPrepare = new HashMap<>();
  private final List<Segment> published = new ArrayList<>();

  WireMonitor(History history) {
    this.history = history;
  }

  @Override
  public void beforeSend(
      SimulatedNode sender, SimulatedNode receiver, int connectionId, MessageLite message) {
    observeFrame(sender.getName(), receiver.getName(), connectionId, (Frame) message);
  }

  void observeFrame(String sender, String receiver, int connectionId, Frame frame) {
    if (frame.hasRequest()) {
      RequestKey key = new RequestKey(connectionId, receiver, frame.getRequestId());
      Request request = frame.getRequest();
      if (request.hasPrepare()) {
        byte[] id = Hash.computeHash(request.getPrepare().getHeader().toByteArray()).toBytes();
        Segment segment = getSegment(ByteString.copyFrom(id));
        segmentsByPrepare.put(key, segment);
        confirmersByRequest.put(key, segment.preparers);
      } else if (request.hasPutCommit()) {
        confirmersByRequest.put(
            key, observeCommit(sender, parseCommit(request.getPutCommit().getCommit())).holders);
      }
    } else if (frame.hasResponse()) {
      RequestKey key = new RequestKey(connectionId, sender, frame.getRequestId());
      Set<String> confirmers = confirmersByRequest.remove(key);
      Response response = frame.getResponse();
      Segment prepared = segmentsByPrepare.remove(key);
      if (prepared != null && response.getMissingRanges().getRangesCount() > 0) {
        prepared.lackingServers.add(sender);
      } else if (prepared != null && !response.hasFailure()) {
        prepared.lackingServers.remove(sender);
      }
      for (Announcement announcement : response.getCommits().getAnnouncementsList()) {
        Segment segment = getSegment(parseCommit(announcement.getCommit()).getSegmentId());
        if (segment.author.equals(receiver)) {
          segment.reporters.add(sender);
        }
      }
      if (!response.getWrittenOffServers().isEmpty()) {
        observeWriteOffs(receiver, response.getWrittenOffServers());
      }
      if (confirmers != null
          && !response.hasFailure()
          && response.getMissingRanges().getRangesCount() == 0) {
        confirmers.add(sender);
      }
    }
  }

  /** Checks the commits that {@code machine} first sent between two sequence numbers. */
  void checkAcknowledged(String machine, long fromSequence, long toSequence) {
    for (Segment segment : published) {
      if (segment.author.equals(machine)
          && segment.publishedSequence > fromSequence
          && segment.publishedSequence < toSequence
          && segment.holders.size() < HOLDER_COUNT
          && segment.reporters.size() < HOLDER_COUNT
          && !isReplaced(segment)) {
        throw new Violation(
            Invariant.P1_DURABLE,
            machine + " acknowledged " + segment.dots + " held only by " + segment.holders);
      }
    }
  }

  /** A writer publishes the operations of a lost segment again, and acknowledges that commit. */
  private boolean isReplaced(Segment segment) {
    return !segment.paths.isEmpty()
        && segment.preparers.stream()
                .filter(server -> !segment.lackingServers.contains(server))
                .count()
            < FRAGMENT_COUNT
        && published.stream()
            .filter(later ->
                later.author.equals(segment.author)
                    && later.publishedSequence > segment.publishedSequence
                    && later.holders.size() >= HOLDER_COUNT)
            .flatMap(later -> later.paths.stream())
            .collect(Collectors.toSet())
            .containsAll(segment.paths);
  }

  /** Sets the paths of a segment's records, which only a holder of the folder key can read. */
  void recordPaths(ByteString segmentId, Set<String> paths) {
    getSegment(segmentId).paths = paths;
  }

  /** Returns when {@code machine} last published a commit, or 0. */
  long getLastPublishedSequence(String machine) {
    return published.reversed().stream()
        .filter(segment -> segment.author.equals(machine))
        .mapToLong(segment -> segment.publishedSequence)
        .findFirst()
        .orElse(0);
  }

  /** Returns the servers that confirmed the commit of a segment to a device. */
  Set<String> getHolders(ByteString segmentId) {
    return getSegment(segmentId).holders;
  }

  /** Returns the servers that confirmed the newest commit. */
  Set<String> getLatestHolders() {
    return published.isEmpty() ? Set.of() : published.getLast().holders;
  }

  private void observeWriteOffs(String machine, ByteString numbers) {
    List<String> names = new ArrayList<>();
    numbers.forEach(number -> names.add(ClusterKeys.getServerName(number)));
    published.stream()
        .filter(segment -> segment.holders.stream().filter(names::contains).count() >= HOLDER_COUNT)
        .findFirst()
        .ifPresent(segment ->
            history.omissions.add(
                new History.Omission(
                    machine, history.advanceSequence(), segment.publishedSequence)));
  }

  private Segment observeCommit(String sender, Commit commit) {
    Segment segment = getSegment(commit.getSegmentId());
    if (segment.publishedSequence != 0) {
      return segment;
    }
    segment.author = sender;
    segment.publishedSequence = history.advanceSequence();
    segment.dots =
        "dots %x:%s+%s"
            .formatted(commit.getReplicaId(), commit.getFirstCounter(), commit.getRecordCount());
    published.add(segment);
    if (segment.preparers.size() < HOLDER_COUNT) {
      throw new Violation(
          Invariant.I3_PREPARED_FIRST,
          sender + " published " + segment.dots + " prepared only by " + segment.preparers);
    }
    for (int offset = 0; offset < commit.getRecordCount(); offset++) {
      DotKey dot = new DotKey(commit.getReplicaId(), commit.getFirstCounter() + offset);
      Segment other = segmentsByDot.putIfAbsent(dot, segment);
      if (other != null) {
        throw new Violation(
            Invariant.I2_UNIQUE_DOT,
            sender + " published " + segment.dots + ", overlapping " + other.dots);
      }
    }
    return segment;
  }

  private Segment getSegment(ByteString segmentId) {
    return segmentsById.computeIfAbsent(segmentId, _ -> new Segment());
  }

  private static Commit parseCommit(Signed commit) {
    try {
      return Commit.parseFrom(commit.getPayload());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
