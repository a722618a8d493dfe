package no.flette.device.index;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.PathState;
import no.flette.core.Version;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The last directory that moved away from each path, or whose move there lost to another. Local
 * knowledge, from which a device moves entries that were left behind.
 */
public final class VacatedPaths {
  private final KeyValueStore store;
  private final Transactions transactions;
  private BiConsumer<String, String> observer = (_, _) -> {};

  VacatedPaths(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  /** Reports the old and the new path of each directory that moves, before the index changes. */
  public void setObserver(BiConsumer<String, String> newObserver) {
    observer = newObserver;
  }

  public @Nullable FileId findDirectory(String path) {
    byte[] value = store.getValue(Table.VACATED_PATHS.getKey(path));
    if (value == null) {
      return null;
    }
    RowReader row = new RowReader(value, path);
    return RowCodec.parseRow(() -> new FileId(row.readPath(), VersionRows.readDot(row)));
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

  /** Records the moves and deletes of directories between two states of {@code homePath}. */
  void updateState(String homePath, PathState before, PathState after) {
    Map<FileId, FileState> previousById = new LinkedHashMap<>();
    listDirectories(homePath, before).forEach(file -> previousById.put(file.id(), file));
    for (FileState directory : listDirectories(homePath, after)) {
      FileState previous = previousById.remove(directory.id());
      for (Version location : directory.listLocations()) {
        if (previous == null || !previous.versions().contains(location)) {
          putPath(FileState.getMove(location).sourcePath(), directory);
          if (findDirectory(directory.getWrittenPath(location)) == null) {
            putPath(directory.getWrittenPath(location), directory);
          }
        }
      }
      if (previous != null && !previous.getPath().equals(directory.getPath())) {
        putPath(previous.getPath(), directory);
        observer.accept(previous.getPath(), directory.getPath());
      }
    }
    previousById.values().forEach(deleted -> removePath(deleted.getPath()));
  }

  private void putPath(String path, FileState directory) {
    if (!path.equals(directory.getPath())) {
      RowWriter row = new RowWriter(path);
      row.writePath(directory.id().homePath());
      VersionRows.writeDot(row, directory.id().creationDot());
      store.putValue(Table.VACATED_PATHS.getKey(path), row.toBytes());
    }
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
