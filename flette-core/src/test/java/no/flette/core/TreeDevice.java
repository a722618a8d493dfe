package no.flette.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import no.flette.core.ModelFolder.Mutation;

/**
 * A device without a disk that runs {@link Capture}, {@link RecordSealer} and the projection. Its
 * working copy installs node by node. An operation's counter is its sequence number.
 */
final class TreeDevice implements WorkingTree {
  private final long replicaId;
  private final Random random;
  private final List<NodeOperation> queue = new ArrayList<>();
  private final Map<Dot, LiveRecord> applied = new TreeMap<>();
  private final Set<Dot> removed = new HashSet<>();
  private final NavigableMap<String, PathView> rows = new TreeMap<>();
  private final Mutation mutation;
  private ModelFolder index;
  private DotSet requiredKnowledge = DotSet.EMPTY;
  private long nextSequence = 1;

  TreeDevice(long replicaId, Random random) {
    this(replicaId, random, Mutation.NONE);
  }

  TreeDevice(long replicaId, Random random, Mutation mutation) {
    this.mutation = mutation;
    this.index = new ModelFolder(mutation);
    this.replicaId = replicaId;
    this.random = random;
  }

  ModelFolder getIndex() {
    return index;
  }

  Set<Dot> getAppliedDots() {
    return Set.copyOf(applied.keySet());
  }

  /** Returns the local rows, which installs and {@link Capture#getChangedViews} maintain. */
  ShownTree getRows() {
    return ShownTree.ofViews(rows.keySet(), rows::get);
  }

  /** Returns the projection of the installed records and the captured operations. */
  TreeProjection projectApplied() {
    return new TreeProjection(listNodes(applied.values()));
  }

  void dropIndex() {
    requiredKnowledge = requiredKnowledge.computeUnion(index.getKnowledge());
    index = new ModelFolder(mutation);
  }

  /** Installs the merged state of each node with the given {@code probability}. */
  void installNodes(double probability) {
    if (!index.getKnowledge().containsAll(requiredKnowledge)) {
      return;
    }
    Set<FileId> departed = index.findDepartedNodes();
    queue.forEach(operation -> departed.remove(operation.getNode()));
    Map<FileId, Boolean> isSkipped = new HashMap<>();
    List<LiveRecord> records = listKnownRecords();
    records.removeIf(record ->
        isSkipped.computeIfAbsent(record.getNode(), _ -> random.nextDouble() >= probability));
    records.sort(Comparator.comparing(record -> !record.getGuard().isEmpty()));
    for (LiveRecord record : records) {
      List<RecordId> ids = new ArrayList<>(record.getGuard());
      ids.add(new RecordId(record.getNode(), record.dot()));
      if (record.change() instanceof Change.Keep keep) {
        ids.add(new RecordId(record.getNode(), keep.version().dot()));
      }
      ids.stream().filter(index::isDead).forEach(id -> removed.add(id.dot()));
      if (removed.contains(record.dot()) || departed.contains(record.getNode())) {
        applied.remove(record.dot());
      } else if (record.getGuard().stream().anyMatch(this::isRemoved)
          || record.isRenameShown(this::findAppliedLink)) {
        applied.put(record.dot(), record);
      }
    }
    TreeProjection projection = projectApplied();
    rows.clear();
    projection.listPaths().forEach(path -> rows.put(path, projection.getView(path, DotSet.EMPTY)));
  }

  /** Enqueues the operations of {@code command}, and returns their records. */
  List<LiveRecord> captureCommand(TreeCommand command) {
    Capture capture = createCapture();
    String path = ShownTree.toPathKey(command.path());
    boolean isOwnerOnly = getRows().isOwnerOnly(command.path());
    DotSet replaced =
        Version.collectDots(
            getView(path).listVersions().stream()
                .filter(version -> command.removesContent(Fixtures.getText(version.item())))
                .toList());
    switch (command.verb()) {
      case MKDIR -> capture.createNode(path, new Item.Directory(), PathView.EMPTY);
      case SAVE -> {
        Item item = Fixtures.createFile(command.arguments().getFirst());
        Permissions permissions = Permissions.of(false, isOwnerOnly, false);
        if (command.arguments().getLast().startsWith("@")) {
          capture.createNode(path, item, getView(command.arguments().getLast().substring(1)));
        } else if (mutation == Mutation.TREE_EDIT_CREATES_NODE) {
          capture.removeEarlierVersions(path, replaced);
          capture.createNode(path, item.withPermissions(permissions), PathView.EMPTY);
        } else {
          capture.saveFile(path, item.withPermissions(permissions), replaced, null);
        }
      }
      case CHMOD ->
          capture.changePermissions(
              path, command.isDirectory(), Permissions.of(false, !isOwnerOnly, false));
      case RM -> {
        for (String descendant : listDescendants(path).reversed()) {
          capture.removeFile(descendant);
          capture.removeDirectory(descendant);
        }
        capture.removeVersions(path, replaced);
        capture.removeDirectory(path);
      }
      case MV -> captureMove(capture, command);
      case TOUCH -> captureTouch(capture, command);
    }
    List<LiveRecord> records = enqueueOperations(capture);
    if (command.verb() == TreeCommand.Verb.MV) {
      moveDescendantRows(path, ShownTree.toPathKey(command.arguments().getFirst()));
    }
    return records;
  }

  /** Removes the records of the nodes without a path. The product waits for the retention first. */
  void collectHiddenNodes() {
    if (mutation == Mutation.TREE_NO_COLLECTION) {
      return;
    }
    Capture capture = createCapture();
    List<NodeState> nodes = listNodes(index.listLiveRecords());
    nodes.stream()
        .filter(node ->
            nodes.stream()
                .filter(NodeState::hasEnabledRecord)
                .noneMatch(shown -> shown.listSources().contains(node.id())))
        .filter(node -> index.getProjection().findChain(node.id()) == null)
        .forEach(capture::collectNode);
    enqueueOperations(capture);
  }

  boolean hasQueuedOperations() {
    return !queue.isEmpty();
  }

  /** Seals up to {@code maxCount} operations, in segments of up to {@code segmentSize} records. */
  List<CommittedSegment> publishQueue(int maxCount, int segmentSize) {
    List<CommittedSegment> segments = new ArrayList<>();
    List<NodeOperation> selected = queue.subList(0, Math.min(maxCount, queue.size()));
    while (!selected.isEmpty()) {
      List<NodeOperation> batch = selected.subList(0, Math.min(segmentSize, selected.size()));
      segments.add(index.commitOperations(assignDot(batch.getFirst().getProvisionalDot()), batch));
      batch.clear();
    }
    return segments;
  }

  @Override
  public PathView getView(String path) {
    return rows.getOrDefault(path, PathView.EMPTY);
  }

  @Override
  public Permissions getDirectoryPermissions(String path) {
    return Permissions.DEFAULT;
  }

  @Override
  public boolean isHomeOfAbsentNode(String path) {
    return listKnownRecords().stream()
        .filter(record -> !removed.contains(record.dot()))
        .map(LiveRecord::getNode)
        .anyMatch(node -> node.homePath().equals(path) && getView(path).findNode(node) == null);
  }

  @Override
  public Chain findChain(FileId directory) {
    return projectApplied().findChain(directory);
  }

  @Override
  public List<LiveRecord> listDisabledKeeps(RecordId guard) {
    return applied.values().stream()
        .filter(record -> record.getGuard().contains(guard))
        .filter(record -> record.getGuard().stream().noneMatch(this::isRemoved))
        .toList();
  }

  @Override
  public NodeState getState(FileId id) {
    return listNodes(applied.values()).stream()
        .filter(node -> node.id().equals(id))
        .findAny()
        .orElse(NodeState.ofEmpty(id));
  }

  @Override
  public List<String> listPaths(FileId node) {
    return rows.keySet().stream().filter(path -> getView(path).findNode(node) != null).toList();
  }

  @Override
  public List<FileId> listDependents(FileId source) {
    return listNodes(applied.values()).stream()
        .filter(node -> node.listSources().contains(source))
        .map(NodeState::id)
        .toList();
  }

  /** The time is the replica ID, so the last device wins among concurrent renames. */
  private Capture createCapture() {
    return new Capture(this, "d" + replicaId, nextSequence, replicaId, random::nextLong);
  }

  private void captureMove(Capture capture, TreeCommand command) {
    String source = ShownTree.toPathKey(command.path());
    String target = ShownTree.toPathKey(command.arguments().getFirst());
    if (!command.isDirectory()) {
      captureFileMove(capture, source, target);
      return;
    }
    DirectoryMove move = capture.beginDirectoryMove(source, target);
    DirectoryMove descendantMove =
        mutation == Mutation.TREE_NO_GUARDS
            ? new DirectoryMove(source, target, move.chains(), List.of())
            : move;
    if (mutation != Mutation.TREE_NO_DESCENDANT_KEEPS) {
      listDescendants(source).forEach(path -> capture.keepDescendant(descendantMove, source, path));
    }
    capture.finishDirectoryMove(move, source);
  }

  private void captureFileMove(Capture capture, String source, String target) {
    List<Version> versions = getView(source).listVersions();
    if (mutation == Mutation.TREE_MOVE_AS_DELETE_AND_CREATE) {
      List.of(target, source).forEach(capture::removeFile);
      versions.forEach(version -> capture.createNode(target, version.item(), PathView.EMPTY));
      return;
    }
    if (mutation == Mutation.TREE_MOVE_OF_FIRST_NODE_ONLY) {
      rows.put(source, new PathView(getView(source).nodes().subList(0, 1)));
    }
    capture.moveFile(source, target);
    if (mutation == Mutation.TREE_MOVE_REWRITES_CONTENT) {
      versions.forEach(
          version -> capture.saveFile(target, version.item(), DotSet.of(version.dot()), null));
    }
  }

  private void captureTouch(Capture capture, TreeCommand command) {
    String path = command.path();
    long modifiedNanos = Long.parseLong(command.arguments().getFirst());
    List<Version> versions =
        getView(path).listVersions().stream()
            .filter(
                version -> Fixtures.getText(version.item()).equals(command.arguments().getLast()))
            .toList();
    if (mutation == Mutation.TREE_TOUCH_IS_EDIT) {
      Item item = versions.getFirst().withModifiedNanos(modifiedNanos).item();
      capture.saveFile(path, item, Version.collectDots(versions), null);
    } else {
      capture.changeModifiedTime(path, Version.collectDots(versions), modifiedNanos);
    }
  }

  private List<LiveRecord> enqueueOperations(Capture capture) {
    capture
        .getChangedViews()
        .forEach((path, view) -> rows.put(path, view.mapDots(this::assignDot)));
    rows.values().removeIf(PathView::isEmpty);
    List<LiveRecord> records = new ArrayList<>();
    for (NodeOperation captured : capture.listOperations()) {
      NodeOperation operation = captured.mapDots(this::assignDot);
      LiveRecord record = operation.toLiveRecord("d" + replicaId).mapDots(this::assignDot);
      nextSequence++;
      queue.add(operation);
      records.add(record);
      removed.addAll(Fixtures.expandDots(operation.base()));
      applied.keySet().removeIf(operation.base()::containsDot);
      if (record.change().canBeLive()) {
        applied.put(record.dot(), record);
      }
    }
    return records;
  }

  private void moveDescendantRows(String source, String target) {
    for (String path : listDescendants(source)) {
      rows.put(PathKeys.replacePrefix(path, source, target), rows.remove(path));
    }
  }

  private Dot assignDot(Dot dot) {
    return dot.isProvisional() ? new Dot(replicaId, dot.getSequence()) : dot;
  }

  private List<String> listDescendants(String path) {
    return rows.keySet().stream().filter(other -> other.startsWith(path + "/")).toList();
  }

  private List<LiveRecord> listKnownRecords() {
    Map<Dot, LiveRecord> records = new TreeMap<>(applied);
    index.listLiveRecords().forEach(record -> records.put(record.dot(), record));
    return new ArrayList<>(records.values());
  }

  private List<NodeState> listNodes(Collection<LiveRecord> records) {
    return records.stream()
        .collect(Collectors.groupingBy(record -> record.getNode().homePath()))
        .values()
        .stream()
        .flatMap(live -> NodeState.listNodes(live, this::isRemoved).stream())
        .toList();
  }

  private boolean isRemoved(RecordId id) {
    return removed.contains(id.dot());
  }

  private Link findAppliedLink(FileId node) {
    return applied.values().stream()
        .filter(record -> record.getNode().equals(node) && record.getGuard().isEmpty())
        .filter(record -> record.findVersion() != null)
        .map(record -> record.chain().link())
        .max(Link.MOVE_ORDER)
        .orElse(null);
  }
}
