package no.flette.device.rebuild;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.platform.Clock;

/**
 * Hides the intermediate states of the log while a new index reads it from the beginning. This
 * working copy may have replaced or deleted such a version long ago, so until the replay ends only
 * versions that were written after its start are installed.
 */
public final class LogReplay {
  /** Covers clock skew, and segments that were sealed before the start and acknowledged after. */
  private static final Duration MAX_AGE_AT_START = Duration.ofMinutes(2);

  private final FolderIndex index;
  private final long minTimeMillis;
  private DotSet newDots = DotSet.EMPTY;
  private DotSet lastLiveDots = DotSet.EMPTY;
  private ShownVersionTable changeRecords = ShownVersionTable.EMPTY;
  private long visibleAfterMillis = Long.MAX_VALUE;
  private boolean isFinished;

  public LogReplay(FolderIndex index, Clock clock) {
    this.index = index;
    this.minTimeMillis = clock.getWallMillis() - MAX_AGE_AT_START.toMillis();
    this.isFinished = !index.getMetadata().isRebuilding();
  }

  /** Returns whether the reachable part of the log is being merged. */
  public boolean isRunning() {
    return !isFinished
        && visibleAfterMillis == Long.MAX_VALUE
        && (index.isMergingCheckpoint() || !index.getKnowledge().isEmpty());
  }

  /** Reports a segment before its merge. The time excludes an old commit that is sent again. */
  public void addSegment(Segment segment, boolean isLive) {
    lastLiveDots = isLive ? segment.getDots() : DotSet.EMPTY;
    if (!isFinished
        && ((isLive && isRecent(segment.records().getFirst().timeMillis()))
            || !newDots.computeDifference(segment.context()).equals(newDots))) {
      newDots = newDots.computeUnion(segment.getDots());
    }
  }

  /** Returns whether a version of {@code timeMillis} was written around the start, or later. */
  public boolean isRecent(long timeMillis) {
    return timeMillis >= minTimeMillis;
  }

  /** Returns false if the replay did not hide {@code dot}. */
  public boolean tryShowVersion(Dot dot) {
    if (isFinished || newDots.containsDot(dot)) {
      return false;
    }
    newDots = newDots.computeUnion(DotSet.of(dot));
    return true;
  }

  /**
   * Reports that the reachable part of the log is merged. The rest may replace any version, but
   * this working copy has not seen that for one that was written after {@code timeMillis}.
   */
  public void showVersionsAfter(long timeMillis) {
    visibleAfterMillis = timeMillis;
  }

  /**
   * Returns whether {@code version}, which is being merged, may be older than the index. An empty
   * working copy ends its rebuild before the log is merged, so this outlasts the replay.
   */
  boolean predatesIndex(Version version) {
    return index.getMetadata().isAwaitingLog()
        && version.timeMillis() < index.getMetadata().getRebuildStartMillis()
        && !lastLiveDots.containsDot(version.dot())
        && !version.dot().equals(FileState.UNPUBLISHED_DOT);
  }

  public boolean isHidingVersions() {
    return !isFinished;
  }

  /** Reports that the merged state is current. */
  public void finishReplay() {
    isFinished = true;
  }

  public boolean hasHiddenDots() {
    return !changeRecords.getChangedDots().isEmpty();
  }

  /** Returns the records of the lost index; none if they may be those of a backup. */
  public ShownVersionTable getChangeRecords() {
    return changeRecords;
  }

  /** Sets the records of the versions that the user may have removed, which are not downloaded. */
  public void setChangeRecords(ShownVersionTable records) {
    changeRecords = records;
  }

  /** Returns {@code entry} with only the versions that are safe to install or already shown. */
  public Entry hideVersions(Entry entry) {
    LocalFile file = entry.local();
    DotSet hiddenDots = changeRecords.getChangedDots();
    // A directory that the rebuild has created for its children is not the one that the user had.
    if (!hiddenDots.isEmpty()
        && (file == null || (file.isDirectory() && file.base().isEmpty() && !file.isUnpublished()))
        && entry.copyPaths().isEmpty()
        && entry.getLive().stream().allMatch(version -> hiddenDots.containsDot(version.dot()))) {
      return entry.withState(PathState.EMPTY);
    }
    if (isFinished) {
      return hideResolvedVersions(entry);
    }
    DotSet visibleDots =
        Stream.concat(Stream.of(entry.path()), entry.copyPaths().stream())
            .map(path -> index.getEntry(path).local())
            .filter(Objects::nonNull)
            .map(LocalFile::base)
            .reduce(newDots, DotSet::computeUnion);
    List<Version> visible =
        entry.getLive().stream()
            .filter(version ->
                visibleDots.containsDot(version.dot()) || version.timeMillis() > visibleAfterMillis)
            .toList();
    boolean isMoved = new MergedMoves(index).findTarget(entry.path()) != null;
    if (entry.childCount() == 0
        && (visible.isEmpty() ? isMoved || !entry.getLive().isEmpty() : isMoved && isRunning())) {
      // A file whose successor or new name is hidden stays until then, instead of being removed.
      return Entry.ofEmpty(entry.path());
    }
    return entry.withState(new PathState(visible, entry.state().pending()));
  }

  /**
   * The user may have removed the conflict copy of such a version, or renamed it over the main
   * file.
   */
  private Entry hideResolvedVersions(Entry entry) {
    DotSet hiddenDots = changeRecords.getChangedDots();
    if (hiddenDots.isEmpty() || entry.getLive().size() < 2) {
      return entry;
    }
    DotSet missingDots =
        hiddenDots.computeDifference(new MergedMoves(index).getShownDots(entry.path()));
    LocalFile main = entry.getMain();
    DotSet movedDots = main == null ? DotSet.EMPTY : hiddenDots.intersect(main.base());
    List<Version> visible =
        entry.getLive().stream()
            .filter(version -> !missingDots.containsDot(version.dot()))
            .filter(version ->
                movedDots.isEmpty()
                    || movedDots.containsDot(version.dot())
                    || !changeRecords.wasShowing(entry.path(), version.dot()))
            .toList();
    return visible.isEmpty()
        ? entry
        : entry.withState(new PathState(visible, entry.state().pending()));
  }
}
