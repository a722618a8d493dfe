package no.flette.device.index.merged;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.NodeState;
import no.flette.core.PathState;
import no.flette.core.RecordId;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.QueuedState;
import no.flette.device.index.rows.StoredNode;

/** The nodes of one home path during an update of the {@link IncrementalProjection}. */
public final class HomeDraft {
  private final String path;
  private final List<StoredNode> storedNodes;
  private final Map<FileId, StoredNode> nodes = new TreeMap<>();
  private PathState published;
  private boolean isMerged;
  private boolean isReported;

  HomeDraft(Entry home, List<StoredNode> storedNodes) {
    this.path = home.path();
    this.storedNodes = storedNodes;
    this.published = NodeTable.collectState(storedNodes, home.home().pending());
    storedNodes.forEach(this::putNode);
  }

  String getPath() {
    return path;
  }

  /** Returns the nodes before the update. */
  List<StoredNode> listStoredNodes() {
    return storedNodes;
  }

  /** Returns the current nodes, in the order of their IDs. */
  List<StoredNode> listNodes() {
    List<StoredNode> current = new ArrayList<>(nodes.values());
    current.removeIf(StoredNode::isEmpty);
    return current;
  }

  StoredNode getNode(FileId id) {
    StoredNode node = nodes.get(id);
    return node != null ? node : StoredNode.ofEmpty(id);
  }

  /**
   * Returns the current state of {@code stored}. A move in log format 2 changes a directory's ID.
   */
  StoredNode getSuccessor(StoredNode stored) {
    for (LiveRecord record : stored.published()) {
      StoredNode node = nodes.get(record.getNode());
      if (node != null && !node.isHidden()) {
        return node;
      }
    }
    return getNode(stored.id());
  }

  void putNode(StoredNode node) {
    nodes.put(node.id(), node);
  }

  public PathState getPublished() {
    return published;
  }

  void setPublished(PathState state) {
    published = state;
    isMerged = true;
  }

  boolean isMerged() {
    return isMerged;
  }

  boolean hasKeep() {
    return nodes.values().stream()
        .flatMap(node -> node.state().records().stream())
        .anyMatch(record -> record.change() instanceof Change.Keep);
  }

  void setQueued(FileId id, QueuedState queued) {
    StoredNode node = getNode(id);
    putNode(node.withRecords(node.published(), queued, node.state()));
  }

  /** Returns whether a merged record or a queued operation has replaced {@code dot}. */
  boolean isDead(Dot dot, DotSet knowledge) {
    for (StoredNode node : nodes.values()) {
      if (node.queued().replacedDots().containsDot(dot)) {
        return true;
      }
    }
    return published.isDead(dot, knowledge);
  }

  /** Returns each old and new node with its current records and its previous position. */
  List<StoredNode> evaluateRecords(Predicate<RecordId> isDead, Predicate<FileId> isOwnerOnly) {
    Map<FileId, List<LiveRecord>> recordsByNode = groupPublished();
    nodes.keySet().forEach(id -> recordsByNode.putIfAbsent(id, List.of()));
    List<StoredNode> evaluated = new ArrayList<>(recordsByNode.size());
    recordsByNode.forEach((id, records) -> {
      StoredNode node = getNode(id);
      List<LiveRecord> own = List.copyOf(records);
      NodeState state =
          NodeState.of(id, StoredNode.listProjectedRecords(own, node.queued()), isDead);
      evaluated.add(node.withRecords(own, node.queued(), state.resolveSources(isOwnerOnly)));
    });
    return evaluated;
  }

  /** The translation of an old record can give it another node, and keeps the order. */
  private Map<FileId, List<LiveRecord>> groupPublished() {
    Map<FileId, List<LiveRecord>> recordsByNode = new TreeMap<>();
    Iterator<LiveRecord> translated = LegacyRecords.translateLive(published.live()).iterator();
    for (LiveRecord record : published.live()) {
      recordsByNode
          .computeIfAbsent(translated.next().getNode(), _ -> new ArrayList<>(1))
          .add(record);
    }
    return recordsByNode;
  }

  /** Makes the update report the paths of the nodes, even if their views do not change. */
  void markReported() {
    isReported = true;
  }

  boolean isReported() {
    return isReported;
  }
}
