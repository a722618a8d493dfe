package no.flette.core;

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
  private record KeptVersion(LiveRecord record, Change.Keep keep, boolean isDead) {}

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
            keeps.add(new KeptVersion(record, keep, isDead));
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

  /** Returns whether {@code kept} is dead, and may be a predecessor of another dead version. */
  private static boolean isOutdated(KeptVersion kept, List<KeptVersion> keeps) {
    Version version = kept.keep.version();
    return kept.isDead
        && keeps.stream()
            .filter(KeptVersion::isDead)
            .map(other -> other.keep.version())
            .anyMatch(other ->
                (other.node().equals(version.node()) || other.absorbed().contains(version.node()))
                    && version.editCount() < other.editCount()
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
