package no.flette.core;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** An in-memory folder state that runs the production rules, optionally with one part removed. */
final class ModelFolder implements FolderState {
  /** A deliberate defect, used to show that the oracle detects it. */
  enum Mutation {
    NONE,
    NO_SURVIVORS,
    NO_PENDING,
    NO_EXTRA_CONTEXT,
    NO_GAPS,
    CHECKPOINT_UNION,

    // Only histories with renames and attributes can detect these.
    TREE_MOVE_AS_DELETE_AND_CREATE,
    TREE_MOVE_REWRITES_CONTENT,
    TREE_MOVE_OF_FIRST_NODE_ONLY,
    TREE_EDIT_CREATES_NODE,
    TREE_TOUCH_IS_EDIT,
    TREE_PARENT_BY_PATH,
    TREE_NO_GUARDS,
    TREE_NO_DESCENDANT_KEEPS,
    TREE_EVERY_KEEP_USES_CONTEXT,
    TREE_NO_DEPARTED_DOTS,
    TREE_NO_COLLECTION
  }

  /** A captured change; {@code item} is null for a delete. */
  record Edit(String path, Item item, Set<Dot> base) {}

  private final Mutation mutation;
  private final Map<String, PathState> states = new TreeMap<>();
  private final Map<String, DotSet> departedDots = new TreeMap<>();
  private DotSet knowledge = DotSet.EMPTY;
  private TreeProjection cachedProjection;

  ModelFolder() {
    this(Mutation.NONE);
  }

  ModelFolder(Mutation mutation) {
    this.mutation = mutation;
  }

  @Override
  public DotSet getKnowledge() {
    return knowledge;
  }

  @Override
  public PathState getHomeState(String path) {
    return states.getOrDefault(path, PathState.EMPTY);
  }

  @Override
  public List<NodeState> listNodes(String path) {
    return getProjection().listNodes(path).stream().map(PlacedNode::state).toList();
  }

  TreeProjection getProjection() {
    if (cachedProjection == null) {
      cachedProjection = TreeProjection.projectStates(states, knowledge);
    }
    return cachedProjection;
  }

  /** Returns the tree without departed files. */
  ShownTree getShownTree() {
    return ShownTree.ofViews(
        getProjection().listPaths(),
        path -> getProjection().getView(path, departedDots.getOrDefault(path, DotSet.EMPTY)));
  }

  Set<FileId> findDepartedNodes() {
    Set<FileId> departed = new HashSet<>();
    departedDots.forEach((path, dots) ->
        listNodes(path).stream()
            .filter(node -> node.hasDeparted(dots))
            .forEach(node -> departed.add(node.id())));
    return departed;
  }

  boolean isDead(RecordId id) {
    return getHomeState(id.node().homePath()).isDead(id.dot(), knowledge);
  }

  List<LiveRecord> listLiveRecords() {
    return states.values().stream().flatMap(state -> state.live().stream()).toList();
  }

  Set<Dot> getLiveDots(String path) {
    return new TreeSet<>(getHomeState(path).live().stream().map(LiveRecord::dot).toList());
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
    return commitOperations(
        firstDot,
        edits.stream()
            .map(edit ->
                Fixtures.createOperation(
                    FileId.ofRandom(edit.path(), 1),
                    edit.item(),
                    DotSet.ofDots(edit.base()),
                    wallMillis))
            .toList());
  }

  /** Seals {@code operations} as one segment and merges it locally. */
  CommittedSegment commitOperations(Dot firstDot, List<NodeOperation> operations) {
    List<LogRecord> records = operations.stream().map(this::sealOperation).toList();
    DotSet context = mutation == Mutation.NO_GAPS ? fillGaps(knowledge) : knowledge;
    CommittedSegment committed =
        new CommittedSegment(
            new Segment(firstDot, context, records), "d" + firstDot.replicaId(), ServerSet.EMPTY);
    mergeSegment(committed);
    return committed;
  }

  void mergeSegment(CommittedSegment committed) {
    if (knowledge.containsAll(committed.segment().getDots())) {
      return;
    }
    SegmentMerge merge = new SegmentMerge(committed, knowledge);
    List<LogRecord> records = committed.segment().records();
    for (int i = 0; i < records.size(); i++) {
      departedDots.merge(
          records.get(i).getWrittenPath(), merge.getDepartedDots(i), DotSet::computeUnion);
      String path = records.get(i).getHomePath();
      PathState state = merge.applyRecord(i, getHomeState(path));
      states.put(
          path,
          mutation == Mutation.NO_PENDING ? new PathState(state.live(), DotSet.EMPTY) : state);
    }
    setKnowledge(merge.getKnowledge());
  }

  void mergeCheckpoint(ModelFolder checkpoint) {
    Set<String> paths = new TreeSet<>(states.keySet());
    paths.addAll(checkpoint.states.keySet());
    for (String path : paths) {
      PathState own = getHomeState(path);
      PathState other = checkpoint.getHomeState(path);
      PathState merged = Causality.mergeStates(own, knowledge, other, checkpoint.knowledge);
      if (mutation == Mutation.CHECKPOINT_UNION) {
        List<LiveRecord> union = new ArrayList<>(own.live());
        other.live().stream().filter(version -> !own.live().contains(version)).forEach(union::add);
        merged = new PathState(union, merged.pending());
      }
      states.put(path, merged);
    }
    checkpoint.departedDots.forEach(
        (path, dots) -> departedDots.merge(path, dots, DotSet::computeUnion));
    setKnowledge(knowledge.computeUnion(checkpoint.knowledge));
  }

  /** Returns a copy that, like a stored checkpoint, has no entry for a deleted path. */
  ModelFolder createCheckpoint() {
    ModelFolder checkpoint = new ModelFolder(mutation);
    checkpoint.states.putAll(getCanonicalStates());
    checkpoint.departedDots.putAll(departedDots);
    checkpoint.knowledge = knowledge;
    return checkpoint;
  }

  private void setKnowledge(DotSet newKnowledge) {
    knowledge = newKnowledge;
    departedDots
        .values()
        .removeIf(
            dots -> knowledge.containsAll(dots) || mutation == Mutation.TREE_NO_DEPARTED_DOTS);
    cachedProjection = null;
  }

  private LogRecord sealOperation(NodeOperation operation) {
    LogRecord record = RecordSealer.sealOperation(this, operation, operation.timeMillis());
    Change change = record.change();
    if (mutation == Mutation.TREE_EVERY_KEEP_USES_CONTEXT && change instanceof Change.Keep) {
      record =
          RecordSealer.sealOperation(
              this, operation.withChange(new Change.Remove(false)), operation.timeMillis());
    }
    Chain chain = record.chain();
    boolean isCreation = change instanceof Change.Save && operation.base().isEmpty();
    if (mutation == Mutation.TREE_PARENT_BY_PATH && isCreation) {
      chain = new Chain(Chain.ofLegacyDirectory(PathKeys.getParent(chain.getPath())), chain.link());
    }
    return new LogRecord(
        chain,
        change,
        record.timeMillis(),
        record.usesContext(),
        mutation == Mutation.NO_SURVIVORS ? DotSet.EMPTY : record.survivors(),
        mutation == Mutation.NO_EXTRA_CONTEXT ? DotSet.EMPTY : record.extraContext(),
        record.colocated(),
        record.predecessors(),
        record.sourcePath());
  }

  private static DotSet fillGaps(DotSet dots) {
    return DotSet.ofIntervals(
        dots.listIntervals().stream()
            .map(interval -> new DotSet.Interval(interval.replicaId(), 1, interval.last()))
            .toList());
  }
}
