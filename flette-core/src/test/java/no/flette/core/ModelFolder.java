package no.flette.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** An in-memory folder state that runs the production rules, optionally with one part removed. */
final class ModelFolder {
  /** A deliberate defect, used to show that the oracle detects it. */
  enum Mutation {
    NONE,
    NO_SURVIVORS,
    NO_PENDING,
    NO_EXTRA_CONTEXT,
    NO_GAPS,
    CHECKPOINT_UNION
  }

  /** A captured change; {@code item} is null for a delete. */
  record Edit(String path, Item item, Set<Dot> base) {}

  private final Mutation mutation;
  private final Map<String, PathState> states = new TreeMap<>();
  private DotSet knowledge = DotSet.EMPTY;

  ModelFolder(Mutation mutation) {
    this.mutation = mutation;
  }

  DotSet getKnowledge() {
    return knowledge;
  }

  PathState getState(String path) {
    return states.getOrDefault(path, PathState.EMPTY);
  }

  Set<Dot> getLiveDots(String path) {
    return Fixtures.getDots(getState(path).live());
  }

  /** Returns the state without the pending dots that arrived after their path last changed. */
  Map<String, PathState> getCanonicalStates() {
    Map<String, PathState> canonical = new TreeMap<>(states);
    canonical.replaceAll(
        (path, state) -> new PathState(state.live(), state.pending().computeDifference(knowledge)));
    canonical.values().removeIf(PathState.EMPTY::equals);
    return canonical;
  }

  /** Seals {@code edits} as one segment and merges it locally. */
  CommittedSegment commitEdits(Dot firstDot, List<Edit> edits, long wallMillis) {
    List<LogRecord> records = edits.stream().map(edit -> sealEdit(edit, wallMillis)).toList();
    DotSet context = mutation == Mutation.NO_GAPS ? fillGaps(knowledge) : knowledge;
    CommittedSegment committed =
        new CommittedSegment(
            new Segment(firstDot, context, records), "d" + firstDot.replicaId(), ServerSet.EMPTY);
    mergeSegment(committed);
    return committed;
  }

  void mergeSegment(CommittedSegment committed) {
    SegmentMerge merge = new SegmentMerge(committed, knowledge);
    List<LogRecord> records = committed.segment().records();
    for (int i = 0; i < records.size(); i++) {
      String path = records.get(i).path();
      PathState state = merge.applyRecord(i, getState(path));
      states.put(
          path,
          mutation == Mutation.NO_PENDING ? new PathState(state.live(), DotSet.EMPTY) : state);
    }
    knowledge = merge.getKnowledge();
  }

  void mergeCheckpoint(ModelFolder checkpoint) {
    Set<String> paths = new TreeSet<>(states.keySet());
    paths.addAll(checkpoint.states.keySet());
    for (String path : paths) {
      PathState own = getState(path);
      PathState other = checkpoint.getState(path);
      PathState merged = Causality.mergeStates(own, knowledge, other, checkpoint.knowledge);
      if (mutation == Mutation.CHECKPOINT_UNION) {
        List<Version> union = new ArrayList<>(own.live());
        other.live().stream().filter(version -> !own.live().contains(version)).forEach(union::add);
        merged = new PathState(union, merged.pending());
      }
      states.put(path, merged);
    }
    knowledge = knowledge.computeUnion(checkpoint.knowledge);
  }

  /** Returns a copy that, like a stored checkpoint, has no entry for a deleted path. */
  ModelFolder createCheckpoint() {
    ModelFolder checkpoint = new ModelFolder(mutation);
    checkpoint.states.putAll(getCanonicalStates());
    checkpoint.knowledge = knowledge;
    return checkpoint;
  }

  private LogRecord sealEdit(Edit edit, long wallMillis) {
    LogRecord record =
        Causality.sealRecord(
            edit.path(),
            edit.item(),
            DotSet.ofDots(edit.base()),
            getState(edit.path()),
            knowledge,
            wallMillis);
    return new LogRecord(
        record.path(),
        record.item(),
        record.timeMillis(),
        record.rank(),
        mutation == Mutation.NO_SURVIVORS ? DotSet.EMPTY : record.survivors(),
        mutation == Mutation.NO_EXTRA_CONTEXT ? DotSet.EMPTY : record.extraContext());
  }

  private static DotSet fillGaps(DotSet dots) {
    return DotSet.ofIntervals(
        dots.listIntervals().stream()
            .map(interval -> new DotSet.Interval(interval.replicaId(), 1, interval.last()))
            .toList());
  }
}
