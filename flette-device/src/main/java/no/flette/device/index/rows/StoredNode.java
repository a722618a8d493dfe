package no.flette.device.index.rows;

import static no.flette.core.SmallLists.concatLists;
import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.hasMatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.NodePosition;
import no.flette.core.NodeState;
import no.flette.core.PlacedNode;
import org.jspecify.annotations.Nullable;

/**
 * A node in an {@link Entry}. It includes every result that depends on other entries, so the
 * entry's view follows from its row alone.
 *
 * @param path the path of that entry: the shown path or, if the node is hidden, its home path
 * @param published its live records in the merged state, as a checkpoint has them
 * @param state the input of the projection: {@code published} after {@code queued}
 * @param unappliedKeeps the guarded KEEPs whose rename the projection does not show yet
 * @param position null if the node is neither enabled nor implied
 * @param parent the parent after cycles are broken; null for a child of the root or a hidden node
 * @param isHidden whether no path shows it: it has no position, or is implied and has no shown
 *     child
 */
public record StoredNode(
    String path,
    List<LiveRecord> published,
    QueuedState queued,
    NodeState state,
    DotSet unappliedKeeps,
    @Nullable NodePosition position,
    @Nullable FileId parent,
    boolean isHidden) {
  public static StoredNode ofEmpty(FileId id) {
    return new StoredNode(
        id.homePath(),
        List.of(),
        QueuedState.NONE,
        NodeState.ofEmpty(id),
        DotSet.EMPTY,
        null,
        null,
        true);
  }

  /** Returns the records that the projection reads for a node with these stored ones. */
  public static List<LiveRecord> listProjectedRecords(
      List<LiveRecord> published, QueuedState queued) {
    if (queued.isEmpty()) {
      return LegacyRecords.translateLive(published);
    }
    List<LiveRecord> records = new ArrayList<>(published);
    records.addAll(queued.records());
    records.sort(Comparator.comparing(LiveRecord::dot));
    return filterList(
        LegacyRecords.translateLive(records),
        record -> !queued.replacedDots().containsDot(record.dot()));
  }

  public FileId id() {
    return state.id();
  }

  /** Returns null if the node is hidden. */
  public @Nullable PlacedNode placed() {
    return position == null || isHidden ? null : PlacedNode.of(state, position, parent);
  }

  public List<LiveRecord> listStoredRecords() {
    return concatLists(published, queued.records());
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean storesInstance(LiveRecord record) {
    return hasMatch(published, own -> own == record)
        || hasMatch(queued.records(), own -> own == record);
  }

  public boolean isImplied() {
    return position != null && position.isImplied();
  }

  public boolean isDisplaced() {
    return position != null && !Objects.equals(parent, position.chain().getParentNode());
  }

  /** Returns whether only a COLLECT would remove the node's records. */
  public boolean isCollectable() {
    return isHidden && !published.isEmpty() && queued.isEmpty();
  }

  public boolean isPositionedDirectory() {
    return position != null && state.isDirectory();
  }

  public boolean isEmpty() {
    return position == null && isHidden && published.isEmpty() && queued.isEmpty();
  }

  public StoredNode withRecords(
      List<LiveRecord> newPublished, QueuedState newQueued, NodeState newState) {
    return new StoredNode(
        path, newPublished, newQueued, newState, unappliedKeeps, position, parent, isHidden);
  }

  public StoredNode withPosition(@Nullable NodePosition newPosition) {
    return new StoredNode(
        path, published, queued, state, unappliedKeeps, newPosition, parent, isHidden);
  }

  /** {@code shownPath} is null for a hidden node. */
  public StoredNode withPlacement(
      @Nullable String shownPath, @Nullable FileId newParent, DotSet newUnappliedKeeps) {
    return new StoredNode(
        Objects.requireNonNullElse(shownPath, id().homePath()),
        published,
        queued,
        state,
        newUnappliedKeeps,
        position,
        newParent,
        shownPath == null);
  }
}
