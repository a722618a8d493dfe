package no.flette.device.engine;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** The conflicts that a save has before it is published, and that the index therefore lacks. */
public final class QueuedConflicts {
  private static final String ID_PREFIX = "queued-";

  /** A save that is not published yet. */
  public record Save(String versionId, String device, long timeMillis, long size) {}

  private final FolderContext context;
  private final PathTable table;

  /** The paths that had both a local change and a copy at their last step. */
  private final Set<String> candidatePaths = new TreeSet<>();

  QueuedConflicts(FolderContext context, PathTable table) {
    this.context = context;
    this.table = table;
  }

  /**
   * Returns the paths that have a queued save in conflict, and no conflict on the grid, in order.
   */
  public List<String> listPaths() {
    return candidatePaths.stream()
        .filter(path -> !context.index().getEntry(path).isConflict() && findSave(path) != null)
        .toList();
  }

  /** Returns the queued save of {@code path}, if the working copy shows a conflict beside it. */
  public @Nullable Save findSave(String path) {
    PathTask task = table.findTask(path);
    LocalChange change = task == null ? null : task.change;
    FileStat stat = change == null ? null : change.modifiedStat;
    Entry entry = context.index().getEntry(path);
    if (change == null
        || stat == null
        || stat.type() == FileStat.Type.DIRECTORY
        || hasBaseContent(entry.getMain(), change)
        || !showsOtherVersion(entry)) {
      return null;
    }
    long timeMillis = TimeUnit.NANOSECONDS.toMillis(stat.getLastChangeNanos());
    return new Save(formatId(stat), context.deviceName(), timeMillis, stat.size());
  }

  void observeTask(PathTask task, Entry entry) {
    if (task.change != null && !entry.copyPaths().isEmpty()) {
      candidatePaths.add(task.path);
    } else {
      candidatePaths.remove(task.path);
    }
  }

  static boolean isQueuedId(String versionId) {
    return versionId.startsWith(ID_PREFIX);
  }

  /** Returns the version ID of the queued save that has {@code stat}. */
  static String formatId(FileStat stat) {
    return ID_PREFIX + Long.toHexString(stat.size()) + "-" + Long.toHexString(stat.modifiedNanos());
  }

  private static boolean hasBaseContent(@Nullable LocalFile main, LocalChange change) {
    return main != null
        && main.version() != null
        && main.base().containsDot(main.version().dot())
        && main.snapshot().hash().equals(change.modifiedHash);
  }

  private boolean showsOtherVersion(Entry entry) {
    LocalFile main = entry.getMain();
    return entry.copyPaths().stream()
        .map(path -> Objects.requireNonNull(context.index().getEntry(path).local()))
        .filter(copy ->
            copy.isConflictCopy()
                && !copy.isRemoved()
                && (main == null || !main.base().containsAll(copy.base())))
        .anyMatch(copy ->
            entry.getLive().stream().anyMatch(version -> copy.base().containsDot(version.dot())));
  }
}
