package no.flette.device.publish;

import java.util.List;
import java.util.function.Consumer;
import no.flette.core.CheckpointEntry;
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
import org.jspecify.annotations.Nullable;

/**
 * Matches files that predate the index against the log, so that a device that joins with a copy of
 * the files, or lost its index, publishes neither stale nor deleted files. What no version explains
 * is published with an empty base: it can conflict, but it overwrites nothing.
 */
public final class Adoption {
  /** The steps of an adoption. */
  public enum Phase {
    /** The working copy is hashed into the index. If that takes long, the log is merged too. */
    HASHING,
    /** The log is merged, and each version is compared with the local file at its path. */
    MATCHING,
    DONE
  }

  private Adoption() {}

  /**
   * Gives each unexplained local file that has the content of a version that version as its base.
   *
   * @param onMatch receives the version's path if a file matched
   */
  public static void matchSegment(
      FolderIndex index, CommittedSegment committed, Consumer<String> onMatch) {
    SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());
    List<LogRecord> records = committed.segment().records();
    for (int position = 0; position < records.size(); position++) {
      Version version = merge.getVersion(position);
      if (version != null) {
        matchVersion(index, records.get(position).path(), version, onMatch);
      }
    }
  }

  /** Does the same for the live versions of a checkpoint's entry. */
  public static void matchEntry(
      FolderIndex index, CheckpointEntry entry, Consumer<String> onMatch) {
    entry.state().live().forEach(version -> matchVersion(index, entry.path(), version, onMatch));
  }

  /** Does the same for merged {@code versions} of {@code path}. */
  public static void matchVersions(FolderIndex index, String path, List<Version> versions) {
    versions.forEach(version -> matchVersion(index, path, version, _ -> {}));
  }

  /**
   * Gives an unexplained file the base that it had in a previous index, if that version is known to
   * be replaced. The grid need not retain the version. Returns whether the file matched.
   */
  public static boolean matchShownVersion(FolderIndex index, Entry entry, ShownVersionTable shown) {
    LocalFile local = entry.local();
    Dot dot =
        local != null && local.isUnexplained()
            ? shown.findDot(entry.path(), local.snapshot())
            : null;
    if (local == null
        || dot == null
        || !isAdopting(index, entry.path())
        || !(index.getKnowledge().contains(dot) || entry.state().pending().contains(dot))
        || entry.getLive().stream().anyMatch(version -> version.dot().equals(dot))) {
      return false;
    }
    index.setLocal(
        entry.path(),
        new LocalFile(null, DotSet.of(dot), null, local.snapshot(), local.diskName(), false));
    return true;
  }

  private static boolean isAdopting(FolderIndex index, String path) {
    return index.getMetadata().isAdopting() || index.getJournal().isWithinUnreadRoot(path);
  }

  private static void matchVersion(
      FolderIndex index, String path, Version version, Consumer<String> onMatch) {
    long unpublishedCount = index.getCount(Counter.UNPUBLISHED);
    if (unpublishedCount == 0) {
      return;
    }
    match(index, path, null, version);
    if (!(version.item() instanceof Item.Directory)
        && index.hasUnexplainedCopy(PathKeys.getParent(path))) {
      matchCopy(index, new LocalFile.Copy(path, false), version);
      matchCopy(index, new LocalFile.Copy(path, true), version);
    }
    if (index.getCount(Counter.UNPUBLISHED) < unpublishedCount) {
      onMatch.accept(path);
    }
  }

  /** A copy whose name is, or was, taken by another file has the next of its alternative names. */
  private static void matchCopy(FolderIndex index, LocalFile.Copy copy, Version version) {
    for (int attempt = 0; ; attempt++) {
      String path = copy.getPath(version, attempt);
      if (attempt > 0 && index.getEntry(path).local() == null) {
        return;
      }
      match(index, path, copy, version);
    }
  }

  private static void match(
      FolderIndex index, String path, LocalFile.@Nullable Copy copy, Version version) {
    LocalFile local = index.getEntry(path).local();
    if (local != null
        && local.isUnexplained()
        && local.snapshot().hasContentOf(version.item())
        && isAdopting(index, path)) {
      index.setLocal(
          path,
          new LocalFile(
              copy, DotSet.of(version.dot()), version, local.snapshot(), local.diskName(), false));
    }
  }
}
