package no.flette.core;

import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.mapList;

import java.util.List;
import java.util.stream.Stream;

/** Turns operations into the records of a segment whose context is the folder's knowledge. */
public final class RecordSealer {
  private RecordSealer() {}

  /**
   * Returns the record that replaces the base of {@code operation} and no other live record.
   *
   * @param operation has no provisional dots. It may name earlier records of the same segment.
   * @param wallMillis the time of the record
   */
  public static LogRecord sealOperation(
      FolderState folder, NodeOperation operation, long wallMillis) {
    if (!operation.listDependencies().isEmpty()) {
      throw new IllegalArgumentException("operation has provisional dots: " + operation);
    }
    DotSet knowledge = folder.getKnowledge();
    PathState home = folder.getHomeState(operation.getNode().homePath());
    List<LiveRecord> colocated =
        folder.listNodes(operation.chain().getPath()).stream()
            .flatMap(node -> node.records().stream())
            .toList();
    DotSet base = operation.base();
    Change change = operation.change();
    boolean usesContext =
        switch (change) {
          case Change.Save _, Change.Remove _ -> true;
          case Change.Keep keep ->
              keep.guard().isEmpty() && !home.isDead(keep.version().dot(), knowledge);
          case Change.Attribute _, Change.Collect _, Change.Location _, Change.Claim _ -> false;
        };
    if (change instanceof Change.Save save) {
      // Only a moved conflict copy ranks below its time, so that it stays a copy.
      change =
          save.rank() < operation.timeMillis()
              ? save
              : save.withRank(raiseRank(Math.max(save.rank(), wallMillis), home, colocated));
    } else if (change instanceof Change.Remove remove) {
      change =
          new Change.Remove(
              remove.isResolution(), raiseRank(wallMillis, home, colocated), remove.isRestore());
    } else if (change instanceof Change.Keep keep) {
      // The log does not store them, and the writer's state must equal that of each reader.
      change = keep.withVersion(keep.version().withHolders(ServerSet.EMPTY));
    }
    // A concurrent rename may have given the node another path. Its records are not departed.
    List<LiveRecord> ownRecords =
        filterList(home.live(), record -> record.getNode().equals(operation.getNode()));
    return new LogRecord(
        operation.chain(),
        change,
        wallMillis,
        usesContext,
        usesContext ? collectMergedDots(home.live()).computeDifference(base) : DotSet.EMPTY,
        usesContext ? home.pending().computeUnion(base).computeDifference(knowledge) : base,
        collectMergedDots(colocated)
            .computeUnion(collectMergedDots(ownRecords))
            .computeDifference(base),
        operation.predecessors(),
        operation.sourcePath());
  }

  private static long raiseRank(long minRank, PathState home, List<LiveRecord> colocated) {
    return Causality.raiseRank(
        minRank,
        Stream.concat(home.live().stream(), colocated.stream())
            .filter(record -> !record.dot().isProvisional())
            .flatMap(record -> Stream.ofNullable(record.findVersion()))
            .toList());
  }

  private static DotSet collectMergedDots(List<LiveRecord> records) {
    return DotSet.ofDots(
        filterList(mapList(records, LiveRecord::dot), dot -> !dot.isProvisional()));
  }
}
