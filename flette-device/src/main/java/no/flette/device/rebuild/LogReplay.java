package no.flette.device.rebuild;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.PathView;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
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

  public boolean isHidingVersions() {
    return !isFinished;
  }

  /** Reports that the merged state is current. */
  public void finishReplay() {
    isFinished = true;
  }

  /** Returns {@code entry} with only the versions that are safe to install or already shown. */
  public Entry hideVersions(Entry entry) {
    if (isFinished) {
      return entry;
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
                visibleDots.containsDot(version.dot())
                    || version.dot().isProvisional()
                    || version.timeMillis() > visibleAfterMillis)
            .toList();
    boolean isMoved = index.findTarget(entry.path()) != null;
    if (entry.childCount() == 0
        && (visible.isEmpty() ? isMoved || !entry.getLive().isEmpty() : isMoved && isRunning())) {
      // A file whose successor or new name is hidden stays until then, instead of being removed.
      return Entry.ofEmpty(entry.path());
    }
    PathView files = entry.view().selectVersions(Version.collectDots(visible));
    boolean showsDirectory =
        entry.childCount() > 0
            || visible.stream().anyMatch(version -> version.item() instanceof Item.Directory);
    return entry.withView(
        showsDirectory ? files.mergeView(entry.view().selectDirectories()) : files);
  }
}
