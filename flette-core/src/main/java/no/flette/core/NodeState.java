package no.flette.core;

import static no.flette.core.SmallLists.hasMatch;
import static no.flette.core.SmallLists.mapList;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The live records of one node.
 *
 * @param records in dot order; empty for a directory that only its descendants name
 * @param deadDots those versions and guards of its KEEPs that are known to be replaced
 * @param hasOwnerOnlySource whether a node of {@link #listSources} {@link #isOwnerOnly}
 */
public record NodeState(
    FileId id, List<LiveRecord> records, DotSet deadDots, boolean hasOwnerOnlySource) {
  public NodeState(FileId id, List<LiveRecord> records, DotSet deadDots) {
    this(id, records, deadDots, false);
  }

  public static NodeState ofEmpty(FileId id) {
    return new NodeState(id, List.of(), DotSet.EMPTY);
  }

  /**
   * Groups the {@code live} records of one home path by node. {@link #resolveSources} completes the
   * results.
   *
   * @param isDead evaluates {@link PathState#isDead} at the home path of its argument
   */
  public static List<NodeState> listNodes(List<LiveRecord> live, Predicate<RecordId> isDead) {
    Map<FileId, List<LiveRecord>> recordsByNode = new TreeMap<>();
    for (LiveRecord record : LegacyRecords.translateLive(live)) {
      recordsByNode.computeIfAbsent(record.getNode(), _ -> new ArrayList<>(1)).add(record);
    }
    List<NodeState> nodes = new ArrayList<>(recordsByNode.size());
    recordsByNode.forEach((id, records) -> nodes.add(of(id, List.copyOf(records), isDead)));
    return nodes;
  }

  /** Returns the state of one node, whose {@code records} are translated already. */
  public static NodeState of(FileId id, List<LiveRecord> records, Predicate<RecordId> isDead) {
    return new NodeState(id, records, findDeadDots(records, isDead));
  }

  public DotSet getDots() {
    return DotSet.ofDots(mapList(records, LiveRecord::dot));
  }

  /** Returns whether {@code record} is a SAVE, or a KEEP whose guard is empty or has a dead dot. */
  public boolean isEnabled(LiveRecord record) {
    return record.change() instanceof Change.Save
        || (record.change() instanceof Change.Keep keep
            && (keep.guard().isEmpty()
                || hasMatch(keep.guard(), guard -> deadDots.containsDot(guard.dot()))));
  }

  /** Returns whether the SAVE of the kept version {@code dot} is neither live nor known as dead. */
  boolean lacksSave(Dot dot) {
    return !deadDots.containsDot(dot) && !hasMatch(records, record -> record.dot().equals(dot));
  }

  /** Returns false if the node has no path, unless its descendants imply it. */
  public boolean hasEnabledRecord() {
    return hasMatch(records, this::isEnabled);
  }

  /** Returns whether no record has a file or a symbolic link. */
  public boolean isDirectory() {
    for (LiveRecord record : records) {
      Version version = record.findVersion();
      if (version != null) {
        return version.item() instanceof Item.Directory;
      }
    }
    return true;
  }

  /**
   * Returns whether this is a file whose path has a successor, and whose own move or delete has not
   * arrived.
   *
   * @param departed the {@linkplain SegmentMerge#getDepartedDots departed dots} of that path
   */
  public boolean hasDeparted(DotSet departed) {
    return !departed.isEmpty()
        && !isDirectory()
        && !hasMatch(
            records, record -> !departed.containsDot(record.dot()) && !followsMissingMove(record));
  }

  /** Returns whether {@code record} has a newer link than those that give the node its path. */
  private boolean followsMissingMove(LiveRecord record) {
    return !hasMatch(
        records,
        other ->
            (isEnabled(other) || other.change() instanceof Change.Location)
                && Link.MOVE_ORDER.compare(other.chain().link(), record.chain().link()) >= 0);
  }

  /** Returns the {@linkplain Link#sources sources} whose restriction this node still inherits. */
  public List<FileId> listSources() {
    List<FileId> sources = List.of();
    for (LiveRecord record : records) {
      Link link = record.chain().link();
      if (suppliesModes(record)) {
        if (link.sources().isEmpty() || link.modes().ownerOnlyCount() != 0) {
          return List.of();
        }
        sources = link.sources();
      }
    }
    return sources;
  }

  /** {@code isOwnerOnly} evaluates {@link #isOwnerOnly} for a source, also for a hidden one. */
  public NodeState resolveSources(Predicate<FileId> isOwnerOnly) {
    return new NodeState(id, records, deadDots, hasMatch(listSources(), isOwnerOnly));
  }

  /** Returns whether the node's own records restrict it, whatever its sources and peers are. */
  public boolean isOwnerOnly() {
    return getOwnModes().getPermissions().isOwnerOnly();
  }

  ModeCounts getOwnModes() {
    ModeCounts modes = ModeCounts.ZERO;
    for (LiveRecord record : records) {
      if (suppliesModes(record)) {
        modes = modes.mergeCounts(record.chain().link().modes());
      }
    }
    return modes;
  }

  private boolean suppliesModes(LiveRecord record) {
    return isEnabled(record) || record.change() instanceof Change.Attribute;
  }

  private static DotSet findDeadDots(List<LiveRecord> records, Predicate<RecordId> isDead) {
    List<RecordId> ids = new ArrayList<>();
    for (LiveRecord record : records) {
      if (record.change() instanceof Change.Keep keep) {
        ids.add(new RecordId(record.getNode(), keep.version().dot()));
        ids.addAll(keep.guard());
      }
    }
    ids.removeIf(isDead.negate());
    return ids.isEmpty() ? DotSet.EMPTY : RecordId.collectDots(ids);
  }
}
