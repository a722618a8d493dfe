package no.flette.device.history;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.DeletedPath;
import no.flette.device.proto.DeleteBurstProto;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.history.PointInTime;

/**
 * The deletes that one action of a user has probably caused.
 *
 * @param directory the deepest path that contains or equals all deleted paths
 * @param dots empty in a notice of release 0.1.0, which covers its whole time range
 * @param isClosed whether its notice has ended
 * @param arrivalMillis when this device merged the first delete; 0 in a replay of the log
 * @param isRestore whether a restore removed all of its files
 */
record DeleteGroup(
    String device,
    String directory,
    long fileCount,
    long firstMillis,
    long lastMillis,
    DotSet dots,
    boolean isClosed,
    long arrivalMillis,
    boolean isRestore) {
  static final long MAX_GAP_MILLIS = 5_000;

  /** A large delete can stall for this long, as on a slow disk or at a confirmation dialog. */
  static final long MAX_STALL_MILLIS = 30_000;

  private static final int MIN_LARGE_FILE_COUNT = 10;

  /** Groups {@code deletes}, which are by one device and sorted by time. */
  static DeleteGroup ofDeletes(List<DeletedPath> deletes, long arrivalMillis) {
    return new DeleteGroup(
        deletes.getFirst().device(),
        deletes.stream().map(DeletedPath::path).reduce(DeleteGroup::findCommonPath).orElseThrow(),
        deletes.stream().filter(DeletedPath::isFile).count(),
        deletes.getFirst().timeMillis(),
        deletes.getLast().timeMillis(),
        DotSet.ofDots(deletes.stream().map(DeletedPath::dot).toList()),
        false,
        arrivalMillis,
        deletes.stream().filter(DeletedPath::isFile).allMatch(DeletedPath::isRestore));
  }

  static DeleteGroup fromProto(DeleteBurstProto proto) throws FormatException {
    return new DeleteGroup(
        proto.getDevice(),
        proto.getDirectory(),
        proto.getDeleteCount(),
        proto.getFirstMillis(),
        proto.getLastMillis(),
        WireTypes.fromProto(proto.getDots()),
        proto.getIsClosed(),
        proto.getArrivalMillis(),
        proto.getIsRestore());
  }

  DeleteBurstProto toProto() {
    return DeleteBurstProto.newBuilder()
        .setDevice(device)
        .setDirectory(directory)
        .setDeleteCount(fileCount)
        .setFirstMillis(firstMillis)
        .setLastMillis(lastMillis)
        .setDots(WireTypes.toProto(dots))
        .setIsClosed(isClosed)
        .setIsRestore(isRestore)
        .setArrivalMillis(arrivalMillis)
        .build();
  }

  long getRestoreMillis() {
    return firstMillis - 1;
  }

  /** Returns the name of the child of the directory that is or contains {@code path}. */
  String getChildName(String path) {
    return PathKeys.getName(
        PathKeys.getAncestor(
            path, PathKeys.countLevels(path) - PathKeys.countLevels(directory) - 1));
  }

  /**
   * Returns the deletes that an undo reverts, unless they are in a child with {@code omittedNames}.
   */
  PointInTime.DeleteBurst selectDeletes(Set<String> omittedNames) {
    return new PointInTime.DeleteBurst(
        dots,
        change ->
            containsDelete(change.record().author(), change.getDot(), change.record().timeMillis())
                && (change.getPath().equals(directory)
                    || !omittedNames.contains(getChildName(change.getPath()))));
  }

  boolean containsDelete(String author, Dot dot, long timeMillis) {
    return dots.isEmpty()
        ? author.equals(device) && timeMillis >= firstMillis && timeMillis <= lastMillis
        : dots.containsDot(dot);
  }

  /** Returns whether {@code others} may have deletes of the same action. */
  boolean adjoinsDots(DotSet others) {
    return dots.isEmpty()
        ? !others.isEmpty()
        : dots.listIntervals().stream()
            .anyMatch(interval ->
                !DotSet.ofRange(
                        interval.replicaId(),
                        Math.max(1, interval.first() - 1),
                        interval.last() + 1)
                    .intersect(others)
                    .isEmpty());
  }

  /** A few deletes before a stall are another action. After it, they can be the rest of a tree. */
  boolean canMerge(DeleteGroup other) {
    if (other.firstMillis < firstMillis) {
      return other.canMerge(this);
    }
    if (isClosed
        || other.isClosed
        || (isRestore != other.isRestore && fileCount > 0 && other.fileCount > 0)
        || dots.isEmpty()
        || other.dots.isEmpty()
        || !device.equals(other.device)) {
      return false;
    }
    boolean isSameTree = !directory.isEmpty() && PathKeys.isWithin(other.directory, directory);
    boolean mayStall =
        fileCount >= MIN_LARGE_FILE_COUNT
            && (other.fileCount >= MIN_LARGE_FILE_COUNT || isSameTree);
    return other.firstMillis - lastMillis <= (mayStall ? MAX_STALL_MILLIS : MAX_GAP_MILLIS);
  }

  DeleteGroup mergeGroup(DeleteGroup other) {
    return new DeleteGroup(
        device,
        findCommonPath(directory, other.directory),
        fileCount + other.fileCount,
        Math.min(firstMillis, other.firstMillis),
        Math.max(lastMillis, other.lastMillis),
        dots.computeUnion(other.dots),
        false,
        Math.min(arrivalMillis, other.arrivalMillis),
        isRestore && other.isRestore);
  }

  DeleteGroup markClosed() {
    return new DeleteGroup(
        device,
        directory,
        fileCount,
        firstMillis,
        lastMillis,
        dots,
        true,
        arrivalMillis,
        isRestore);
  }

  static String findCommonPath(String left, String right) {
    return Objects.requireNonNull(
        PathKeys.findAncestor(left, ancestor -> PathKeys.isWithin(right, ancestor)));
  }
}
