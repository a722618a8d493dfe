package no.flette.device.queue;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import no.flette.device.index.local.QueueTable;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.reconcile.DiskState;
import org.jspecify.annotations.Nullable;

/**
 * The copies of saves that cannot be captured yet, as during a suspected restore. One is captured
 * only if its file is overwritten or removed meanwhile; a restore writes each path once.
 */
public final class DelayedSaves {
  private final QueueTable table;
  private final Spool spool;
  private final Map<String, SpooledFile> filesByPath = new LinkedHashMap<>();

  DelayedSaves(QueueTable table, Spool spool) {
    this.table = table;
    this.spool = spool;
    for (SpooledFile file : table.listDelayed()) {
      filesByPath.put(file.path(), file);
      spool.countFile(file);
    }
  }

  /** Takes ownership of {@code file}. A path keeps its older copy. */
  public void addSave(SpooledFile file) {
    if (filesByPath.putIfAbsent(file.path(), file) == null) {
      table.putDelayed(file);
      spool.scheduleSync();
    } else {
      spool.deleteFiles(List.of(file));
    }
  }

  public List<String> listPaths() {
    return List.copyOf(filesByPath.keySet());
  }

  public @Nullable Snapshot findSnapshot(String path) {
    SpooledFile file = filesByPath.get(path);
    return file == null ? null : file.snapshot();
  }

  /** Removes and returns the save of {@code path}, if a read has found other content or no file. */
  public @Nullable Draft takeIfOverwritten(String path, DiskState state) {
    Snapshot saved = findSnapshot(path);
    boolean isOverwritten =
        saved != null
            && switch (state) {
              case DiskState.Absent _ -> true;
              case DiskState.Present present ->
                  present.hash() == null
                      ? !saved.matchesStat(present.stat())
                      : !saved.hash().equals(present.hash());
              default -> false;
            };
    SpooledFile file = isOverwritten ? removeSave(path) : null;
    return file == null ? null : Draft.ofSpooled(file, file.snapshot().stat().permissions());
  }

  /** Deletes the copy of a save that is now captured or recognized as restored. */
  public void discardSave(String path) {
    SpooledFile file = removeSave(path);
    if (file != null) {
      spool.deleteFiles(List.of(file));
    }
  }

  /** Gives the saves their paths after a rename. {@code mapPath} returns other paths unchanged. */
  public void movePaths(UnaryOperator<String> mapPath) {
    List<SpooledFile> moved =
        filesByPath.values().stream()
            .filter(file -> !mapPath.apply(file.path()).equals(file.path()))
            .toList();
    moved.forEach(file -> removeSave(file.path()));
    moved.forEach(file -> addSave(file.withPath(mapPath.apply(file.path()))));
  }

  private @Nullable SpooledFile removeSave(String path) {
    SpooledFile file = filesByPath.remove(path);
    if (file != null) {
      table.removeDelayed(file);
    }
    return file;
  }
}
