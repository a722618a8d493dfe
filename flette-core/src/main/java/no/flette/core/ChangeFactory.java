package no.flette.core;

import java.util.List;
import java.util.stream.Stream;

/** Derives the fields of a SAVE or KEEP from the file nodes that its path showed. */
final class ChangeFactory {
  private ChangeFactory() {}

  /** Returns the SAVE of {@code item} that continues {@code node}. */
  static Change createSave(
      List<NodeView> files, FileId node, Item item, DotSet replaced, long wallMillis) {
    List<Version> versions = new PathView(files).listVersions();
    List<Version> keptOnly =
        files.stream()
            .flatMap(file -> file.versions().stream().filter(version -> !file.hasSaveOf(version)))
            .toList();
    List<Version> predecessors =
        versions.stream().filter(version -> replaced.containsDot(version.dot())).toList();
    List<FileId> absorbed =
        Stream.concat(
                predecessors.stream().map(Version::node),
                predecessors.stream().flatMap(version -> version.absorbed().stream()))
            .filter(id -> !id.equals(node))
            .distinct()
            .limit(Version.MAX_ABSORBED_COUNT)
            .toList();
    Change.Save.Origin origin =
        predecessors.stream()
            .filter(version -> predecessors.size() > 1 && item.hasContentAndTimeOf(version.item()))
            .map(version -> new Change.Save.Origin(version.author(), version.timeMillis()))
            .findFirst()
            .orElse(null);
    return new Change.Save(
        item,
        Causality.raiseRank(wallMillis, versions),
        1 + versions.stream().mapToLong(Version::editCount).max().orElse(0),
        Version.collectDots(keptOnly).computeDifference(replaced),
        absorbed,
        origin,
        null);
  }

  static Change createKeep(
      List<NodeView> nodes, NodeView node, Version version, List<RecordId> guard) {
    if (node.isDirectory()) {
      return new Change.Keep(version, List.of(), guard, DotSet.EMPTY);
    }
    DotSet keptDot = DotSet.of(version.dot());
    DotSet others = new PathView(nodes).getVersionDots().computeDifference(keptDot);
    // A version that only a KEEP shows is already in conflict with the SAVEs of the other nodes.
    List<FileId> peers =
        node.hasSaveOf(version)
            ? nodes.stream().map(NodeView::getId).filter(id -> !id.equals(node.getId())).toList()
            : List.of();
    return new Change.Keep(version, peers, guard, others.computeUnion(node.getRivals(keptDot)));
  }
}
