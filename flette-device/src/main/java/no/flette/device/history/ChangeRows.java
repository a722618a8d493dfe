package no.flette.device.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import no.flette.core.Chain;
import no.flette.core.FileId;
import no.flette.device.history.ChangePage.Action;
import no.flette.device.history.ChangePage.Row;
import org.jspecify.annotations.Nullable;

/**
 * Reduces events, which arrive newest first, to one row per path, import or mass delete. An event
 * waits while a newer burst can still grow, so the rows keep the order of the events.
 */
final class ChangeRows {
  private static final int MIN_BURST_FILE_COUNT = 100;

  private record BurstKey(String device, Action action) {}

  /** The creations or the deletes of one device, without a long gap. */
  private static final class Burst {
    final ChangeEvent newest;
    long firstMillis;
    long lastMillis;
    long fileCount;
    long size;

    /** The parent of the last file, and the deepest directory that contains all files. */
    @Nullable Chain lastParent;

    @Nullable String directory;

    Burst(ChangeEvent newest) {
      this.newest = newest;
      this.firstMillis = newest.timeMillis();
      this.lastMillis = newest.timeMillis();
    }

    boolean isLarge() {
      return fileCount >= MIN_BURST_FILE_COUNT;
    }

    boolean acceptsTime(long timeMillis) {
      long gapMillis = isLarge() ? DeleteGroup.MAX_STALL_MILLIS : DeleteGroup.MAX_GAP_MILLIS;
      return timeMillis >= firstMillis - gapMillis;
    }
  }

  private record Slot(ChangeEvent event, @Nullable Burst burst) {}

  private final IndexTree tree;
  private final ChangeQuery query;
  private final Map<BurstKey, Burst> openBursts = new HashMap<>();
  private final Queue<Slot> slots = new ArrayDeque<>();
  private final Set<FileId> listedNodes = new HashSet<>();
  private final Set<String> listedPaths = new HashSet<>();
  private final List<Row> rows = new ArrayList<>();

  ChangeRows(IndexTree tree, ChangeQuery query) {
    this.tree = tree;
    this.query = query;
  }

  /** Returns the finished rows. Later calls only append to them. */
  List<Row> getRows() {
    return rows;
  }

  void addEvent(ChangeEvent event) {
    if (query.isExpanded()
        || event.isReplaced()
        || (event.action() != Action.CREATED && event.action() != Action.DELETED)) {
      slots.add(new Slot(event, null));
      return;
    }
    BurstKey key = new BurstKey(event.device(), event.action());
    Burst burst = openBursts.get(key);
    if (burst == null
        || !burst.acceptsTime(event.timeMillis())
        || event.timeMillis() > burst.lastMillis + DeleteGroup.MAX_GAP_MILLIS) {
      burst = new Burst(event);
      openBursts.put(key, burst);
    }
    if (!burst.isLarge()) {
      slots.add(new Slot(event, burst));
    }
    burst.firstMillis = Math.min(burst.firstMillis, event.timeMillis());
    burst.lastMillis = Math.max(burst.lastMillis, event.timeMillis());
    if (!event.isDirectory()) {
      addFile(burst, event);
    }
  }

  /**
   * Finishes one slot that no event up to {@code watermarkMillis} can change.
   *
   * @return false if there is none
   */
  boolean tryFinishSlot(long watermarkMillis) {
    Slot slot = slots.peek();
    if (slot == null) {
      return false;
    }
    Burst burst = slot.burst();
    if (burst != null) {
      BurstKey key = new BurstKey(slot.event().device(), slot.event().action());
      if (burst.equals(openBursts.get(key)) && burst.acceptsTime(watermarkMillis)) {
        return false;
      }
      openBursts.remove(key, burst);
    }
    slots.remove();
    if (burst == null || !burst.isLarge()) {
      addPathRow(slot.event());
    } else if (slot.event().dot().equals(burst.newest.dot())) {
      addBurstRow(burst);
    }
    return true;
  }

  private void addFile(Burst burst, ChangeEvent event) {
    Chain parent = event.chain().parent();
    String directory = burst.directory;
    if (directory == null || !(directory.isEmpty() || Objects.equals(parent, burst.lastParent))) {
      String path = parent == null ? "" : tree.resolveChain(parent);
      burst.directory = directory == null ? path : DeleteGroup.findCommonPath(directory, path);
    }
    burst.lastParent = parent;
    burst.fileCount++;
    burst.size += event.size();
  }

  private void addBurstRow(Burst burst) {
    String directory = Objects.requireNonNull(burst.directory);
    rows.add(
        new Row(
            burst.newest.action() == Action.CREATED ? Action.IMPORTED : Action.MASS_DELETED,
            directory,
            null,
            true,
            directory.isEmpty() || tree.index().getEntry(directory).isLive(),
            burst.newest.device(),
            burst.lastMillis,
            burst.firstMillis,
            burst.fileCount,
            burst.size,
            null));
  }

  private void addPathRow(ChangeEvent event) {
    FileId node = event.chain().getNode();
    if (listedNodes.contains(node)) {
      return;
    }
    String path = tree.resolveChain(event.chain());
    boolean isPresent = tree.index().getEntry(path).isLive();
    // The change that has kept or replaced the entry gets the row, unless a filter may hide it.
    if (event.action() == Action.DELETED
        && isPresent
        && (event.isReplaced()
            || (query.device().isEmpty() && query.untilMillis() == Long.MAX_VALUE))) {
      return;
    }
    listedNodes.add(node);
    if (!listedPaths.add(path)) {
      return;
    }
    String formerPath = Objects.requireNonNullElseGet(event.sourcePath(), event.chain()::getPath);
    boolean isSave = event.action() == Action.CREATED || event.action() == Action.EDITED;
    rows.add(
        new Row(
            event.action(),
            path,
            formerPath.equals(path) ? null : formerPath,
            event.isDirectory(),
            isPresent,
            event.device(),
            event.timeMillis(),
            event.timeMillis(),
            event.isDirectory() ? 0 : 1,
            event.size(),
            isSave && !event.isDirectory() ? event.dot().toString() : null));
  }
}
