package no.flette.device.publish;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.device.work.FolderContext;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Gives each unexplained file of an {@link Adoption} a version with its content as its base.
 *
 * <p>Equal content is not enough. The user may have removed the file since it was hashed, and
 * another device may have written the same bytes after that. The delete would then remove a version
 * that this device never had (P4). So the log of shown versions must name the version, or the file
 * must be unchanged on disk after the version was received.
 */
public final class FileMatcher {
  private final Scheduler scheduler;
  private final FolderIndex index;
  private final StatQueue stats;
  private final Supplier<ShownVersionTable> shownVersions;
  private final Consumer<String> onMatch;
  private final Consumer<String> onUnreadable;

  /**
   * Creates a matcher.
   *
   * @param onMatch receives, in a later task, each path whose file or copy got a base
   * @param onUnreadable receives each file that must be matched again once it is readable
   */
  public FileMatcher(
      FolderContext context,
      Supplier<ShownVersionTable> shownVersions,
      Consumer<String> onMatch,
      Consumer<String> onUnreadable) {
    this.scheduler = context.getScheduler();
    this.index = context.index();
    this.stats = new StatQueue(context);
    this.shownVersions = shownVersions;
    this.onMatch = onMatch;
    this.onUnreadable = onUnreadable;
  }

  public void matchSegment(CommittedSegment committed) {
    SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());
    List<LogRecord> records = committed.segment().records();
    for (int position = 0; position < records.size(); position++) {
      Version version = merge.getVersion(position);
      if (version != null) {
        matchVersion(records.get(position).path(), version);
      }
    }
  }

  public void matchVersions(String path, List<Version> versions) {
    versions.forEach(version -> matchVersion(path, version));
  }

  /**
   * Gives an unexplained file the base that it had in a previous index, if that version is known to
   * be replaced. The grid need not retain the version.
   */
  public void matchShownVersion(Entry entry) {
    LocalFile local = findUnexplainedFile(entry);
    Dot dot = local == null ? null : shownVersions.get().findDot(entry.path(), local.snapshot());
    if (local != null
        && dot != null
        && (index.getKnowledge().containsDot(dot) || entry.state().pending().containsDot(dot))
        && entry.getLive().stream().noneMatch(version -> version.dot().equals(dot))) {
      recordMatch(
          entry.path(),
          new LocalFile(null, DotSet.of(dot), null, local.snapshot(), local.diskName(), false));
    }
  }

  /** Completes when every version that was passed so far is matched or rejected. */
  public CompletableFuture<Void> awaitMatches() {
    return stats.awaitResults();
  }

  private void matchVersion(String path, Version version) {
    if (index.getCount(Counter.UNPUBLISHED) == 0) {
      return;
    }
    matchFile(path, null, version);
    if (!(version.item() instanceof Item.Directory)
        && index.hasUnexplainedCopy(PathKeys.getParent(path))) {
      matchCopy(new LocalFile.Copy(path, false), version);
      matchCopy(new LocalFile.Copy(path, true), version);
    }
  }

  /** A copy whose name is, or was, taken by another file has the next of its alternative names. */
  private void matchCopy(LocalFile.Copy copy, Version version) {
    for (int attempt = 0; ; attempt++) {
      String path = copy.getPath(version, attempt);
      if (attempt > 0 && index.getEntry(path).local() == null) {
        return;
      }
      matchFile(path, copy, version);
    }
  }

  private void matchFile(String path, LocalFile.@Nullable Copy copy, Version version) {
    LocalFile candidate = findCandidate(path, copy, version);
    if (candidate == null) {
      return;
    }
    if (version.dot().equals(shownVersions.get().findDot(path, candidate.snapshot()))) {
      recordMatch(path, candidate);
      return;
    }
    stats.requestStat(
        path,
        stat -> {
          LocalFile current = findCandidate(path, copy, version);
          if (current != null && isUnchanged(current.snapshot().stat(), stat)) {
            recordMatch(path, current);
          }
        },
        () -> {
          if (findCandidate(path, copy, version) != null) {
            onUnreadable.accept(path);
          }
        });
  }

  /** Returns the row of the unexplained file at {@code path} with {@code version} as its base. */
  private @Nullable LocalFile findCandidate(
      String path, LocalFile.@Nullable Copy copy, Version version) {
    LocalFile local = findUnexplainedFile(index.getEntry(path));
    return local != null && local.snapshot().hasContentOf(version.item())
        ? new LocalFile(
            copy, DotSet.of(version.dot()), version, local.snapshot(), local.diskName(), false)
        : null;
  }

  private @Nullable LocalFile findUnexplainedFile(Entry entry) {
    LocalFile local = entry.local();
    return local != null
            && local.isUnexplained()
            && (index.getMetadata().isAdopting()
                || index.getJournal().isWithinUnreadRoot(entry.path()))
        ? local
        : null;
  }

  private void recordMatch(String path, LocalFile matched) {
    index.setLocal(path, matched);
    String ownerPath = matched.copy() == null ? path : matched.copy().ownerPath();
    // A new task, so that the version is merged first.
    scheduler.execute(() -> onMatch.accept(ownerPath));
  }

  /** Ignores the inode and the ctime, which also change without an edit. */
  private static boolean isUnchanged(FileStat hashed, FileStat current) {
    return hashed.type() == current.type()
        && (hashed.type() == FileStat.Type.DIRECTORY
            || (hashed.size() == current.size()
                && hashed.modifiedNanos() == current.modifiedNanos()));
  }
}
