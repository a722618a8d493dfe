package no.flette.device.index;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The last directory that moved away from each path, or whose move there lost to another. Local
 * knowledge, from which a device moves entries that were left behind.
 */
public final class VacatedPaths {
  /**
   * The entries at a vacated path that are known to have been in its directory. A checkpoint or a
   * replayed log can hide that another directory had the path later. Stored by name.
   */
  public enum Scope {
    ALL_ENTRIES,
    OWN_ENTRIES,
    NO_ENTRIES
  }

  /**
   * One row of the table.
   *
   * @param mergeMillis the wall time at which this device learned of the move
   */
  public record Vacancy(FileId directoryId, long mergeMillis, Scope scope) {}

  /**
   * What the table needs to know about the merge in progress.
   *
   * @param wasShown whether a path showed a version when the previous index was lost
   */
  public record MergeState(
      LongSupplier wallMillis,
      BooleanSupplier isMergingCheckpoint,
      Predicate<Version> predatesIndex,
      BiPredicate<String, Dot> wasShown) {}

  private static final int MAX_OVERTAKEN_PATH_COUNT = 65_536;

  private final KeyValueStore store;
  private final Transactions transactions;

  /** The directories that the working copy showed when the previous index was lost. */
  private final Set<FileId> shownIds = new HashSet<>();

  /** By path, the dots that were missing when a later delete or move from there was merged. */
  private final SequencedMap<String, DotSet> overtakenDotsByPath = new LinkedHashMap<>();

  private BiConsumer<String, FileState> observer = (_, _) -> {};
  private MergeState mergeState = new MergeState(() -> 0, () -> false, _ -> false, (_, _) -> false);

  VacatedPaths(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  /**
   * Reports the old path and the new state of each directory that moves, before the index changes.
   * Omits a move that predates the index, unless the working copy has yet to apply it.
   */
  public void setObserver(BiConsumer<String, FileState> newObserver) {
    observer = newObserver;
  }

  public void setMergeState(MergeState newMergeState) {
    mergeState = newMergeState;
  }

  public @Nullable FileId findDirectory(String path) {
    Vacancy vacancy = findVacancy(path);
    return vacancy == null ? null : vacancy.directoryId();
  }

  public @Nullable Vacancy findVacancy(String path) {
    byte[] value = store.getValue(Table.VACATED_PATHS.getKey(path));
    if (value == null) {
      return null;
    }
    RowReader row = new RowReader(value, path);
    return RowCodec.parseRow(() -> {
      FileId id = new FileId(row.readPath(), VersionRows.readDot(row));
      return row.hasRemaining()
          ? new Vacancy(id, row.readSignedNumber(), Scope.valueOf(row.readText()))
          : new Vacancy(id, 0, Scope.ALL_ENTRIES);
    });
  }

  /** Pages through the paths. The first page follows the empty path. */
  public List<String> listPaths(String afterPath, int limit) {
    return Table.VACATED_PATHS.listPaths(store, afterPath, limit);
  }

  public void removePath(String path) {
    if (findDirectory(path) != null) {
      store.deleteKey(Table.VACATED_PATHS.getKey(path));
      transactions.markDirty();
    }
  }

  /** Reports the merge of a checkpoint, which omits directories that were created and deleted. */
  public void restrictToOwnEntries() {
    for (String path : listPaths("", Integer.MAX_VALUE)) {
      Vacancy vacancy = Objects.requireNonNull(findVacancy(path));
      if (vacancy.scope() == Scope.ALL_ENTRIES) {
        putVacancy(
            path, new Vacancy(vacancy.directoryId(), vacancy.mergeMillis(), Scope.OWN_ENTRIES));
      }
    }
  }

  /**
   * Notes the records of a merged {@code segment} that have overtaken dots which {@code knowledge}
   * lacks. A rename among those dots must not vacate a path that a later directory has used.
   */
  void observeGap(Segment segment, DotSet knowledge) {
    while (!overtakenDotsByPath.isEmpty()
        && knowledge.containsAll(overtakenDotsByPath.firstEntry().getValue())) {
      overtakenDotsByPath.pollFirstEntry();
    }
    DotSet missingDots = segment.context().computeDifference(knowledge);
    if (missingDots.isEmpty()) {
      return;
    }
    for (LogRecord record : segment.records()) {
      if (record.item() instanceof Item.Location move) {
        addOvertakenDots(move.sourcePath(), missingDots);
      } else if (record.isDelete()) {
        addOvertakenDots(record.getWrittenPath(), missingDots);
        // A directory whose delete overtakes its creation is never live, but has used its path.
        Dot creationDot = record.lineage().creationDot();
        if (creationDot != null && !knowledge.containsDot(creationDot)) {
          removePath(record.getWrittenPath());
        }
      }
    }
  }

  private void addOvertakenDots(String path, DotSet dots) {
    overtakenDotsByPath.merge(path, dots, DotSet::computeUnion);
    if (overtakenDotsByPath.size() > MAX_OVERTAKEN_PATH_COUNT) {
      overtakenDotsByPath.pollFirstEntry();
    }
  }

  /** Records the moves and deletes of directories between two states of {@code homePath}. */
  void updateState(String homePath, PathState before, PathState after) {
    Map<FileId, FileState> previousById = new LinkedHashMap<>();
    listDirectories(homePath, before).forEach(file -> previousById.put(file.id(), file));
    for (FileState directory : listDirectories(homePath, after)) {
      FileState previous = previousById.remove(directory.id());
      boolean isOldMove = directory.versions().stream().allMatch(mergeState.predatesIndex());
      for (Version location : directory.listLocations()) {
        if (previous == null || !previous.versions().contains(location)) {
          boolean isComplete = !isOldMove && !mergeState.isMergingCheckpoint().getAsBoolean();
          String sourcePath = FileState.getMove(location).sourcePath();
          if (!directory.id().equals(findDirectory(sourcePath))) {
            putPath(sourcePath, directory, isComplete);
          }
          if (findDirectory(directory.getWrittenPath(location)) == null) {
            putPath(directory.getWrittenPath(location), directory, isComplete);
          }
        }
      }
      if (previous != null && !previous.getPath().equals(directory.getPath())) {
        putPath(previous.getPath(), directory, !isOldMove);
        copyImpliedDescendants(previous.getPath(), directory.getPath());
        if (!isOldMove || wasShownAt(previous.getPath(), directory)) {
          observer.accept(previous.getPath(), directory);
        }
      } else if (previous == null && !directory.listLocations().isEmpty()) {
        directory.versions().stream()
            .map(version ->
                version.item() instanceof Item.Location move
                    ? move.sourcePath()
                    : directory.getWrittenPath(version))
            .filter(path -> wasShownAt(path, directory))
            .forEach(path -> observer.accept(path, directory));
      }
    }
    previousById.values().forEach(deleted -> removePath(deleted.getPath()));
  }

  private boolean wasShownAt(String path, FileState directory) {
    if (directory.versions().stream()
        .anyMatch(version -> mergeState.wasShown().test(path, version.dot()))) {
      shownIds.add(directory.id());
    }
    return shownIds.contains(directory.id());
  }

  /** The entries that await a follow-up move with their ancestor, and await it there. */
  private void copyImpliedDescendants(String sourcePath, String targetPath) {
    Table implied = Table.IMPLIED_DIRECTORIES;
    for (KeyValueStore.Row row :
        store.scanRows(
            implied.getKey(sourcePath + '/'),
            implied.getKey(sourcePath + (char) ('/' + 1)),
            Integer.MAX_VALUE)) {
      String path = Table.readText(row.key(), 1);
      Vacancy vacancy = findVacancy(path);
      if (vacancy != null) {
        putVacancy(PathKeys.replacePrefix(path, sourcePath, targetPath), vacancy);
      }
    }
  }

  private void putPath(String path, FileState directory, boolean isComplete) {
    Version location = directory.findLocation();
    boolean isOvertaken =
        location != null
            && overtakenDotsByPath.getOrDefault(path, DotSet.EMPTY).containsDot(location.dot());
    if (!path.equals(directory.getPath()) && !isOvertaken) {
      putVacancy(
          path,
          new Vacancy(
              directory.id(),
              mergeState.wallMillis().getAsLong(),
              isComplete ? Scope.ALL_ENTRIES : Scope.NO_ENTRIES));
    }
  }

  private void putVacancy(String path, Vacancy vacancy) {
    RowWriter row = new RowWriter(path);
    row.writePath(vacancy.directoryId().homePath());
    VersionRows.writeDot(row, vacancy.directoryId().creationDot());
    row.writeSignedNumber(vacancy.mergeMillis());
    row.writeText(vacancy.scope().name());
    store.putValue(Table.VACATED_PATHS.getKey(path), row.toBytes());
  }

  private static List<FileState> listDirectories(String homePath, PathState state) {
    for (Version version : state.live()) {
      if (version.item() instanceof Item.Directory) {
        return FileState.listFiles(homePath, state.live()).stream()
            .filter(FileState::isDirectory)
            .toList();
      }
    }
    return List.of();
  }
}
