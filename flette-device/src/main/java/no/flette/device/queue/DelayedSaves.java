package no.flette.device.queue;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import no.flette.device.index.local.QueueTable;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.reconcile.DiskState;
import org.jspecify.annotations.Nullable;

/**
 * The copies of saves that cannot be captured yet, as during a suspected restore. One is captured
 * only if its file is overwritten or removed meanwhile; a restore writes each path once. A path has
 * several only while a rebuild has yet to find their base.
 */
public final class DelayedSaves {
  private final QueueTable table;
  private final Spool spool;
  private final Map<String, List<SpooledFile>> filesByPath = new LinkedHashMap<>();

  DelayedSaves(QueueTable table, Spool spool) {
    this.table = table;
    this.spool = spool;
    for (SpooledFile file : table.listDelayed()) {
      filesByPath.computeIfAbsent(file.path(), _ -> new ArrayList<>()).add(file);
      spool.countFile(file);
    }
  }

  /** Takes ownership of {@code file}. */
  public void addSave(SpooledFile file) {
    List<SpooledFile> files = filesByPath.computeIfAbsent(file.path(), _ -> new ArrayList<>());
    table.putDelayed(file, files.size());
    files.add(file);
    spool.scheduleSync();
  }

  public List<String> listPaths() {
    return List.copyOf(filesByPath.keySet());
  }

  /** Returns the last delayed save of {@code path}. */
  public @Nullable Snapshot findSnapshot(String path) {
    List<SpooledFile> files = filesByPath.get(path);
    return files == null ? null : files.getLast().snapshot();
  }

  /**
   * Returns whether the last copy of {@code path} exists, and {@code state} has not replaced it.
   */
  public boolean hasCurrentCopy(String path, DiskState state) {
    Snapshot saved = findSnapshot(path);
    return saved != null
        && !switch (state) {
          case DiskState.Absent _ -> true;
          case DiskState.Present present ->
              present.hash() == null
                  ? !saved.matchesStat(present.stat())
                  : !saved.hash().equals(present.hash());
          default -> false;
        };
  }

  /** Removes and returns the saves of {@code path} that precede {@code state}, oldest first. */
  public List<Draft> takeOverwritten(String path, DiskState state) {
    List<SpooledFile> files = filesByPath.getOrDefault(path, List.of());
    int overwrittenCount = files.size() - (hasCurrentCopy(path, state) ? 1 : 0);
    if (overwrittenCount == 0) {
      return List.of();
    }
    removeSaves(path).stream().skip(overwrittenCount).forEach(this::addSave);
    return files.stream()
        .limit(overwrittenCount)
        .map(file -> Draft.ofSpooled(file, file.snapshot().stat().permissions()))
        .toList();
  }

  /** Returns whether a delayed save of {@code path} has other content than {@code snapshot}. */
  public boolean hasOtherContent(String path, Snapshot snapshot) {
    return filesByPath.getOrDefault(path, List.of()).stream()
        .anyMatch(file -> !file.snapshot().hasContentOf(snapshot));
  }

  /** Deletes the copies of a change that is now captured or recognized as restored. */
  public void discardSave(String path) {
    if (filesByPath.containsKey(path)) {
      spool.deleteFiles(removeSaves(path));
    }
  }

  /** Gives each save the path that {@code mapSave} returns. Returns the paths that have got one. */
  public Set<String> moveSaves(Function<SpooledFile, String> mapSave) {
    Set<String> targetPaths = new LinkedHashSet<>();
    List<SpooledFile> mapped = new ArrayList<>();
    for (String path : listPaths()) {
      List<SpooledFile> files =
          Objects.requireNonNull(filesByPath.get(path)).stream()
              .map(file -> file.withPath(mapSave.apply(file)))
              .toList();
      if (files.stream().anyMatch(file -> !file.path().equals(path))) {
        removeSaves(path);
        mapped.addAll(files);
      }
    }
    for (SpooledFile file : mapped) {
      addSave(file);
      targetPaths.add(file.path());
    }
    return targetPaths;
  }

  private List<SpooledFile> removeSaves(String path) {
    List<SpooledFile> files = Objects.requireNonNullElse(filesByPath.remove(path), List.of());
    for (int position = 0; position < files.size(); position++) {
      table.removeDelayed(files.get(position), position);
    }
    return files;
  }
}
