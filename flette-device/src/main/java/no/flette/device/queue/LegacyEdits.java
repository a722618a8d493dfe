package no.flette.device.queue;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.LogRecord;
import no.flette.core.NodeOperation;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.LegacyTables;
import no.flette.device.work.Generations;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Lets a queued rename carry a concurrent edit of release 0.1.0. The record of such an edit names
 * no node, so it has replaced the renamed node by a new one. Only its segment tells that from a
 * delete and a creation.
 */
public final class LegacyEdits {

  private final FolderIndex index;
  private final OperationQueue queue;
  private final LegacyTables tables;

  LegacyEdits(FolderIndex index, OperationQueue queue) {
    this.index = index;
    this.queue = queue;
    this.tables = index.getJournal().getQueueTable().getLegacyTables();
  }

  /** Notes a segment that is about to be merged. A missing one could have a delete. */
  public void observeSegment(Segment segment) {
    if (!segment.isLegacy() || !index.getKnowledge().containsAll(segment.context())) {
      return;
    }
    for (LogRecord record : segment.records()) {
      if (record.findItem() instanceof Item.File) {
        streamFileVersions(record.getHomePath())
            .filter(version ->
                segment.context().containsDot(version.dot())
                    && !record.survivors().containsDot(version.dot()))
            .filter(version -> version.dot().equals(version.node().nonce()))
            .filter(version -> !version.node().equals(record.getNode()))
            .forEach(version -> tables.putSuccessor(version.node(), record.getNode()));
      }
    }
  }

  static boolean renamesOldFile(NodeOperation operation) {
    return operation.getNode().hasCreationDot()
        && operation.sourcePath() != null
        && operation.change() instanceof Change.Keep keep
        && keep.guard().isEmpty();
  }

  /** Returns {@code operation} with the edit's node as a peer, so that the edit supersedes it. */
  NodeOperation resolveOperation(NodeOperation operation) {
    Version edit = findEdit(operation);
    if (edit == null || !(operation.change() instanceof Change.Keep keep)) {
      return operation;
    }
    List<FileId> peers = Stream.concat(keep.peers().stream(), Stream.of(edit.node())).toList();
    return operation.withChange(
        new Change.Keep(keep.version(), peers, keep.guard(), keep.rivals()));
  }

  /**
   * Queues the same rename as the sealed {@code operation} for the edit's node, if there is one.
   */
  void moveEdit(NodeOperation operation, Lane lane) {
    Version edit = findEdit(operation);
    if (edit == null) {
      return;
    }
    Link link = operation.chain().link();
    NodeOperation rename =
        new NodeOperation(
            queue.getNextSequence(),
            operation.timeMillis(),
            operation
                .chain()
                .withLink(
                    new Link(
                        edit.node(), link.name(), link.moveCount(), link.moveId(), link.modes())),
            new Change.Keep(edit, List.of(), List.of(), DotSet.EMPTY),
            DotSet.EMPTY,
            DotSet.EMPTY,
            operation.sourcePath());
    queue.addAction(UserAction.of(List.of(rename), lane, Generations.OLDEST));
  }

  private @Nullable Version findEdit(NodeOperation operation) {
    if (!renamesOldFile(operation)) {
      return null;
    }
    Set<FileId> successors = new HashSet<>();
    FileId node = tables.findSuccessor(operation.getNode());
    while (node != null && successors.add(node)) {
      node = tables.findSuccessor(node);
    }
    return streamFileVersions(operation.getNode().homePath())
        .filter(version -> successors.contains(version.node()))
        .findFirst()
        .orElse(null);
  }

  private Stream<Version> streamFileVersions(String homePath) {
    return index.getHomeState(homePath).live().stream()
        .filter(record ->
            record.change() instanceof Change.Save save && save.item() instanceof Item.File)
        .map(record -> Objects.requireNonNull(record.findVersion()));
  }
}
