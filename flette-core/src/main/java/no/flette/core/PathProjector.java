package no.flette.core;

import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.mapList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Decides which versions the nodes at one path show, and with which attributes. */
public final class PathProjector {
  private static final Comparator<LiveRecord> TIME_ORDER =
      Comparator.comparingLong(LiveRecord::timeMillis).thenComparing(LiveRecord::dot);

  /** An enabled KEEP that no SAVE supersedes. */
  private record KeptVersion(
      LiveRecord record, Change.Keep keep, boolean isDead, boolean hasLiveSave) {}

  private PathProjector() {}

  /**
   * Returns the view of the path that has {@code nodes}.
   *
   * @param departed the path's {@linkplain SegmentMerge#getDepartedDots departed dots}
   * @param isRenameShown evaluates {@link LiveRecord#isRenameShown} for the whole projection. It
   *     affects only {@link NodeView#records}.
   */
  public static PathView projectPath(
      List<PlacedNode> nodes, DotSet departed, Predicate<LiveRecord> isRenameShown) {
    List<PlacedNode> directories = new ArrayList<>();
    List<PlacedNode> files = new ArrayList<>();
    for (PlacedNode node : nodes) {
      if (!node.state().hasDeparted(departed)) {
        (node.state().isDirectory() ? directories : files).add(node);
      }
    }
    // The writer of another node's record may have had this node at another path.
    if (!departed.isEmpty() && files.size() == 1) {
      files.set(0, omitPredecessors(files.getFirst(), departed));
    }
    List<NodeView> views = new ArrayList<>(nodes.size());
    for (List<PlacedNode> peers : List.of(directories, files)) {
      if (peers.isEmpty()) {
        continue;
      }
      Permissions permissions = Link.combinePermissions(mapList(peers, PlacedNode::link));
      List<KeptVersion> keeps = listKeptVersions(peers);
      for (PlacedNode node : peers) {
        NodeState state = node.state();
        List<Version> versions = listShownVersions(state, keeps);
        versions.replaceAll(
            version -> applyModifiedTime(state, version).withPermissions(permissions));
        views.add(
            new NodeView(
                node.link(),
                node.parent(),
                state.isDirectory(),
                node.isDerived(),
                versions,
                listBaseRecords(state, isRenameShown)));
      }
    }
    return new PathView(views);
  }

  /**
   * Omits each departed SAVE that precedes a kept version whose own SAVE has not arrived. A KEEP
   * that ignores its context does not replace it, which would be a false conflict (P2).
   */
  private static PlacedNode omitPredecessors(PlacedNode node, DotSet departed) {
    NodeState state = node.state();
    List<LiveRecord> records =
        filterList(state.records(), record -> !isDepartedPredecessor(state, record, departed));
    return new PlacedNode(
        new NodeState(state.id(), records, state.deadDots(), state.hasOwnerOnlySource()),
        node.link(),
        node.parent(),
        node.isDerived());
  }

  private static boolean isDepartedPredecessor(NodeState node, LiveRecord save, DotSet departed) {
    if (!(save.change() instanceof Change.Save) || !departed.containsDot(save.dot())) {
      return false;
    }
    Version version = Objects.requireNonNull(save.findVersion());
    boolean hasSuccessor = false;
    for (LiveRecord record : node.records()) {
      if (record.change() instanceof Change.Keep keep && !departed.containsDot(record.dot())) {
        if (keep.version().dot().equals(save.dot()) || keep.rivals().containsDot(save.dot())) {
          return false;
        }
        hasSuccessor |=
            node.isEnabled(record)
                && node.lacksSave(keep.version().dot())
                && mayPrecede(version, keep.version());
      }
    }
    return hasSuccessor;
  }

  private static boolean mayPrecede(Version version, Version other) {
    return (other.node().equals(version.node()) || other.absorbed().contains(version.node()))
        && version.editCount() < other.editCount();
  }

  /**
   * A version can occur repeatedly. Its first occurrence is that of its SAVE or else of its newest
   * KEEP, and {@link NodeView} retains that one.
   */
  private static List<Version> listShownVersions(NodeState node, List<KeptVersion> keeps) {
    List<Version> versions = new ArrayList<>(1);
    for (LiveRecord record : node.records()) {
      if (record.change() instanceof Change.Save) {
        versions.add(Objects.requireNonNull(record.findVersion()));
      }
    }
    for (KeptVersion kept : keeps) {
      if (kept.record.getNode().equals(node.id()) && !isOutdated(kept, keeps)) {
        versions.add(Objects.requireNonNull(kept.record.findVersion()));
      }
    }
    return versions;
  }

  /** Returns the newest KEEP first. */
  private static List<KeptVersion> listKeptVersions(List<PlacedNode> peers) {
    List<KeptVersion> keeps = new ArrayList<>();
    for (PlacedNode peer : peers) {
      NodeState node = peer.state();
      for (LiveRecord record : node.records()) {
        if (record.change() instanceof Change.Keep keep && node.isEnabled(record)) {
          // The SAVE of a version that is not known to be dead may only be missing.
          boolean isDead = node.deadDots().containsDot(keep.version().dot());
          if (!isDead || !hasSupersedingSave(node.id(), keep, peers)) {
            keeps.add(
                new KeptVersion(
                    record, keep, isDead, !isDead && !node.lacksSave(keep.version().dot())));
          }
        }
      }
    }
    keeps.sort(Comparator.comparing(KeptVersion::record, TIME_ORDER.reversed()));
    return keeps;
  }

  /** Returns whether a live SAVE supplies the content in place of {@code keep} of {@code node}. */
  private static boolean hasSupersedingSave(FileId node, Change.Keep keep, List<PlacedNode> peers) {
    return peers.stream()
        .flatMap(peer -> peer.state().records().stream())
        .anyMatch(record ->
            record.change() instanceof Change.Save save
                && (record.getNode().equals(node)
                    || keep.peers().contains(record.getNode())
                    || save.absorbed().contains(node))
                && !save.spared().containsDot(keep.version().dot()));
  }

  /**
   * Returns whether {@code kept} is dead, and may precede another version that only a KEEP shows.
   */
  private static boolean isOutdated(KeptVersion kept, List<KeptVersion> keeps) {
    Version version = kept.keep.version();
    return kept.isDead
        && keeps.stream()
            .filter(other -> !other.hasLiveSave)
            .map(other -> other.keep.version())
            .anyMatch(other ->
                mayPrecede(version, other)
                    && !hasRival(keeps, version, other)
                    && !hasRival(keeps, other, version));
  }

  private static boolean hasRival(List<KeptVersion> keeps, Version version, Version rival) {
    return keeps.stream()
        .map(KeptVersion::keep)
        .anyMatch(keep ->
            keep.version().dot().equals(version.dot()) && keep.rivals().containsDot(rival.dot()));
  }

  private static Version applyModifiedTime(NodeState node, Version version) {
    LiveRecord newest = null;
    Version result = version;
    for (LiveRecord record : node.records()) {
      if (record.change() instanceof Change.Attribute attribute
          && version.dot().equals(attribute.versionDot())
          && (newest == null || TIME_ORDER.compare(record, newest) > 0)) {
        newest = record;
        result = version.withModifiedNanos(attribute.modifiedNanos());
      }
    }
    return result;
  }

  /**
   * Omits a disabled KEEP until the tree shows its rename. A delete of the directory under its old
   * name must enable that KEEP, and not replace it.
   */
  private static List<BaseRecord> listBaseRecords(
      NodeState node, Predicate<LiveRecord> isRenameShown) {
    List<BaseRecord> records = new ArrayList<>(node.records().size());
    for (LiveRecord record : node.records()) {
      boolean isEnabled = node.isEnabled(record);
      if (isEnabled || isRenameShown.test(record)) {
        boolean keepsDeadVersion =
            isEnabled
                && record.change() instanceof Change.Keep keep
                && node.deadDots().containsDot(keep.version().dot());
        records.add(BaseRecord.of(record.dot(), record.change(), keepsDeadVersion));
      }
    }
    return records;
  }
}
