package no.flette.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides which versions the nodes at one path show, and with which attributes. */
public final class PathProjector {
  private static final Comparator<LiveRecord> TIME_ORDER =
      Comparator.comparingLong(LiveRecord::timeMillis).thenComparing(LiveRecord::dot);

  private PathProjector() {}

  /**
   * Returns the view of the path that has {@code nodes}.
   *
   * @param departed the path's {@linkplain SegmentMerge#getDepartedDots departed dots}
   * @param findPosition returns the position of a directory in a guard, or null if it has none. It
   *     affects only {@link NodeView#records}.
   */
  public static PathView projectPath(
      List<PlacedNode> nodes,
      DotSet departed,
      Function<FileId, @Nullable NodePosition> findPosition) {
    List<PlacedNode> directories = new ArrayList<>();
    List<PlacedNode> files = new ArrayList<>();
    for (PlacedNode node : nodes) {
      if (!node.state().hasDeparted(departed)) {
        (node.state().isDirectory() ? directories : files).add(node);
      }
    }
    List<NodeView> views = new ArrayList<>(nodes.size());
    for (List<PlacedNode> peers : List.of(directories, files)) {
      Permissions permissions =
          Link.combinePermissions(peers.stream().map(PlacedNode::link).toList());
      for (PlacedNode node : peers) {
        NodeState state = node.state();
        List<Version> versions = listShownVersions(state, peers);
        versions.replaceAll(
            version -> applyModifiedTime(state, version).withPermissions(permissions));
        views.add(
            new NodeView(
                node.link(),
                node.parent(),
                state.isDirectory(),
                node.isDerived(),
                versions,
                listBaseRecords(state, findPosition)));
      }
    }
    return new PathView(views);
  }

  /**
   * A version can occur repeatedly. Its first occurrence is that of its SAVE or else of its newest
   * KEEP, and {@link NodeView} retains that one.
   */
  private static List<Version> listShownVersions(NodeState node, List<PlacedNode> peers) {
    List<Version> versions = new ArrayList<>(1);
    Map<LiveRecord, Change.Keep> keeps = new TreeMap<>(TIME_ORDER.reversed());
    for (LiveRecord record : node.records()) {
      if (record.change() instanceof Change.Save) {
        versions.add(Objects.requireNonNull(record.findVersion()));
      } else if (record.change() instanceof Change.Keep keep
          && node.isEnabled(record)
          && !isSuperseded(node, keep, peers)) {
        keeps.put(record, keep);
      }
    }
    keeps.forEach((record, keep) -> {
      if (!isOutdated(node, keep.version(), keeps.values())) {
        versions.add(Objects.requireNonNull(record.findVersion()));
      }
    });
    return versions;
  }

  /**
   * Returns whether a live SAVE supplies the content in place of {@code keep}. The version must be
   * known to be dead: otherwise its SAVE may only be missing, and nobody has removed it.
   */
  private static boolean isSuperseded(NodeState node, Change.Keep keep, List<PlacedNode> peers) {
    Dot dot = keep.version().dot();
    return node.deadDots().containsDot(dot)
        && peers.stream()
            .map(PlacedNode::state)
            .filter(peer -> peer.id().equals(node.id()) || keep.peers().contains(peer.id()))
            .flatMap(peer -> peer.records().stream())
            .anyMatch(record ->
                record.change() instanceof Change.Save save && !save.spared().containsDot(dot));
  }

  /**
   * Returns whether {@code version} is dead, and may be a predecessor of another dead, kept one.
   */
  private static boolean isOutdated(
      NodeState node, Version version, Collection<Change.Keep> keeps) {
    return node.deadDots().containsDot(version.dot())
        && keeps.stream()
            .map(Change.Keep::version)
            .anyMatch(other ->
                node.deadDots().containsDot(other.dot())
                    && version.editCount() < other.editCount()
                    && !hasRival(keeps, version, other)
                    && !hasRival(keeps, other, version));
  }

  private static boolean hasRival(Collection<Change.Keep> keeps, Version version, Version rival) {
    return keeps.stream()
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
      NodeState node, Function<FileId, @Nullable NodePosition> findPosition) {
    Function<FileId, @Nullable Link> findLink =
        id -> {
          NodePosition position = findPosition.apply(id);
          return position == null || position.isImplied() ? null : position.chain().link();
        };
    List<BaseRecord> records = new ArrayList<>(node.records().size());
    for (LiveRecord record : node.records()) {
      boolean isEnabled = node.isEnabled(record);
      if (isEnabled || record.isRenameShown(findLink)) {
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
