package no.flette.device.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LogRecord;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.PathView;
import no.flette.core.RecordSealer;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.core.ServerSet;
import no.flette.core.TreeProjection;
import no.flette.device.index.merged.StagedCheckpoint;
import no.flette.device.index.migration.IndexMigration;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.QueueBudgets;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.platform.store.KeyValueStore;
import no.flette.simulation.SimulatedNode;

/** A folder index, and the same merged state and queue in memory for the pure projection. */
final class CheckedIndex {
  private final SimulatedNode node;
  private final long replicaId;
  private final Map<String, PathState> homeStates = new HashMap<>();
  private final Deque<NodeOperation> queue = new ArrayDeque<>();
  private final Set<String> reportedPaths = new HashSet<>();
  private Map<String, PathView> previousViews = Map.of();
  private DotSet knowledge = DotSet.EMPTY;
  private KeyValueStore store;
  private FolderIndex index;

  CheckedIndex(SimulatedNode node, long replicaId) throws IOException {
    this.node = node;
    this.replicaId = replicaId;
    openIndex();
  }

  FolderIndex getIndex() {
    return index;
  }

  KeyValueStore getStore() {
    return store;
  }

  void restartDevice() throws IOException {
    index.close();
    node.crashNode();
    openIndex();
  }

  void mergeSegment(CommittedSegment committed) {
    index.mergeSegment(committed, reportedPaths::add);
    mergeInMemory(committed);
  }

  /** Merges the state of {@code source} in one update per path. {@code log} has its segments. */
  void mergeCheckpoint(CheckedIndex source, List<CommittedSegment> log) throws IOException {
    Map<String, CheckpointEntry> entries = new TreeMap<>(PathKeys::compareInIndexOrder);
    listEntries()
        .forEach(row -> entries.put(row.path(), new CheckpointEntry(row.path(), PathState.EMPTY)));
    CheckpointSource.View view = source.index.openView();
    while (!view.isExhausted()) {
      view.readSlice().forEach(entry -> entries.put(entry.path(), entry));
    }
    view.close();
    index.getStagedCheckpoint().startMerge(view.getKnowledge(), 0);
    for (CheckpointEntry entry : entries.values()) {
      index.getStagedCheckpoint().setCursor(new StagedCheckpoint.Cursor(0, 0, entry.path()));
      index.mergeCheckpointEntry(entry);
    }
    index.finishCheckpointMerge();
    log.stream()
        .filter(committed -> view.getKnowledge().containsDot(committed.segment().firstDot()))
        .forEach(this::mergeInMemory);
    // A sweep follows a checkpoint.
    reportedPaths.addAll(previousViews.keySet());
    listEntries().forEach(entry -> reportedPaths.add(entry.path()));
  }

  void enqueueOperation(NodeOperation operation) {
    queue.add(operation);
    updateOverlay(operation.getNode());
  }

  void discardOperation() {
    if (!queue.isEmpty()) {
      updateOverlay(queue.removeLast().getNode());
    }
  }

  /** Seals the queued operations as one segment, and merges that. */
  Optional<CommittedSegment> sealQueue() {
    if (queue.isEmpty()) {
      return Optional.empty();
    }
    long firstCounter = knowledge.restrictTo(replicaId).countDots() + 1;
    Map<Dot, Dot> sealedDots = new HashMap<>();
    List<LogRecord> records = new ArrayList<>();
    for (NodeOperation operation : queue) {
      sealedDots.put(
          operation.getProvisionalDot(), new Dot(replicaId, firstCounter + records.size()));
      records.add(
          RecordSealer.sealOperation(
              index, operation.mapDots(dot -> sealedDots.getOrDefault(dot, dot)), 0));
    }
    queue.clear();
    Segment segment = new Segment(new Dot(replicaId, firstCounter), knowledge, records);
    CommittedSegment committed = new CommittedSegment(segment, "d" + replicaId, ServerSet.EMPTY);
    index.updateAtomically(
        () -> {
          mergeSegment(committed);
          records.forEach(record -> updateOverlay(record.getNode()));
        },
        reportedPaths::add);
    return Optional.of(committed);
  }

  List<Entry> listEntries() {
    return index.listEntriesAfter("", Integer.MAX_VALUE);
  }

  /** Checks the stored rows, and that each change since the last call was reported. */
  void verifyProjection() {
    Map<String, PathState> queuedStates = new HashMap<>(homeStates);
    for (NodeOperation operation : queue) {
      String homePath = operation.getNode().homePath();
      queuedStates.put(
          homePath,
          queuedStates.getOrDefault(homePath, PathState.EMPTY).applyOperation(operation, "local"));
    }
    TreeProjection tree = TreeProjection.projectStates(queuedStates, knowledge);
    Map<String, PathView> expected = new TreeMap<>();

    for (String path : tree.listPaths()) {
      PathView view = tree.getView(path, index.getEntry(path).departed());
      if (!view.isEmpty()) {
        expected.put(path, view);
      }
      view.nodes()
          .forEach(shown ->
              assertThat(index.findChain(shown.getId())).isEqualTo(tree.findChain(shown.getId())));
    }
    Map<String, PathView> actual = new TreeMap<>();
    listEntries().stream()
        .filter(entry -> !entry.view().isEmpty())
        .forEach(entry -> actual.put(entry.path(), entry.view()));
    assertThat(actual).isEqualTo(expected);
    verifyHomeStates();
    verifyReportedPaths(actual);
  }

  /** A pending dot has no effect once it has arrived, so either side may still have it. */
  private void verifyHomeStates() {
    homeStates.forEach((path, expected) -> {
      PathState actual = index.getHomeState(path);
      assertThat(actual.live()).as("live records of %s", path).isEqualTo(expected.live());
      assertThat(actual.pending().computeDifference(knowledge))
          .as("pending dots of %s", path)
          .isEqualTo(expected.pending().computeDifference(knowledge));
    });
  }

  private void verifyReportedPaths(Map<String, PathView> views) {
    assertThat(
            Stream.concat(views.keySet().stream(), previousViews.keySet().stream())
                .filter(path -> !Objects.equals(views.get(path), previousViews.get(path))))
        .isSubsetOf(reportedPaths);
    previousViews = views;
    reportedPaths.clear();
  }

  private void updateOverlay(FileId id) {
    List<NodeOperation> operations =
        queue.stream().filter(operation -> operation.getNode().equals(id)).toList();
    index.setQueuedState(
        id,
        operations.stream()
            .filter(operation -> operation.change().canBeLive())
            .map(operation -> operation.toLiveRecord("local"))
            .toList(),
        operations.stream().map(NodeOperation::base).reduce(DotSet.EMPTY, DotSet::computeUnion),
        reportedPaths::add);
  }

  private void mergeInMemory(CommittedSegment committed) {
    SegmentMerge merge = new SegmentMerge(committed, knowledge);
    List<LogRecord> records = committed.segment().records();
    for (int position = 0; position < records.size(); position++) {
      String path = records.get(position).getHomePath();
      homeStates.put(
          path, merge.applyRecord(position, homeStates.getOrDefault(path, PathState.EMPTY)));
    }
    knowledge = merge.getKnowledge();
  }

  private void openIndex() throws IOException {
    store = node.getStores().openStore("index");
    index =
        new FolderIndex(
            node.getEnvironment().scheduler(),
            store,
            QueueBudgets.createDefault().cachedEntries(),
            IndexMigration.createMigration(node.getEnvironment().clock()));
    index.setProjectionObserver(reportedPaths::add);
  }
}
