package no.flette.device.index.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.core.Hash;
import no.flette.core.PathView;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.LocalFileRows;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** The tables with which a rebuild tells the old name of a renamed file from a deleted file. */
public final class RebuildLookups {
  private static final int MAX_PATH_COUNT = 64;

  private final KeyValueStore store;

  RebuildLookups(KeyValueStore store) {
    this.store = store;
  }

  public void addUnmatchedFile(String path, Hash hash) {
    store.putValue(Table.UNMATCHED_HASHES.getKey(hash, "/" + path), path.getBytes(UTF_8));
  }

  /** Returns paths at which a file with {@code hash} matched no version at first. */
  public List<String> listUnmatchedPaths(Hash hash) {
    Table table = Table.UNMATCHED_HASHES;
    return store.scanRows(table.getKey(hash, "/"), table.getKey(hash, "0"), MAX_PATH_COUNT).stream()
        .map(row -> new String(row.value(), UTF_8))
        .toList();
  }

  /** Records whether the rebuild has installed the directory at {@code path}. */
  public void setCreated(String path, boolean isCreated) {
    if (isCreated) {
      store.putValue(Table.CREATED_ENTRIES.getKey(path), new byte[0]);
    } else if (isCreated(path)) {
      store.deleteKey(Table.CREATED_ENTRIES.getKey(path));
    }
  }

  public boolean isCreated(String path) {
    return store.getValue(Table.CREATED_ENTRIES.getKey(path)) != null;
  }

  /** Records that the previous index had the directory {@code targetPath} at {@code sourcePath}. */
  public void putRename(String sourcePath, String targetPath) {
    store.putValue(Table.RECORDED_PATHS.getKey(targetPath), sourcePath.getBytes(UTF_8));
  }

  public Map<String, String> readSourcesByTarget() {
    Map<String, String> sourcesByTarget = new HashMap<>();
    for (KeyValueStore.Row row : Table.RECORDED_PATHS.scanAll(store)) {
      sourcesByTarget.put(Table.readText(row.key(), 1), new String(row.value(), UTF_8));
    }
    return sourcesByTarget;
  }

  /** Keeps the row of a copied file whose replacement or move was merged, but not installed. */
  public void putOutdatedRow(String path, LocalFile file) {
    RowWriter row = new RowWriter();
    LocalFileRows.writeLocal(row, file, PathView.EMPTY);
    store.putValue(Table.OUTDATED_ROWS.getKey(path), row.toBytes());
  }

  /** Records that a queued operation had removed the file at {@code path} before the copy. */
  public void putVacatedPath(String path) {
    store.putValue(Table.OUTDATED_ROWS.getKey(path), new byte[0]);
  }

  public boolean wasVacated(String path) {
    byte[] value = store.getValue(Table.OUTDATED_ROWS.getKey(path));
    return value != null && value.length == 0;
  }

  public @Nullable LocalFile findOutdatedRow(String path) {
    byte[] value = store.getValue(Table.OUTDATED_ROWS.getKey(path));
    return value == null || value.length == 0
        ? null
        : RowCodec.parseRow(() ->
            Objects.requireNonNull(LocalFileRows.readLocal(new RowReader(value), PathView.EMPTY)));
  }

  public RestoredRows getRestoredRows() {
    return new RestoredRows(store);
  }

  public void clearTables() {
    Table.RESTORED_ROWS.clearRows(store);
    Table.OUTDATED_ROWS.clearRows(store);
    Table.CREATED_ENTRIES.clearRows(store);
    Table.RECORDED_PATHS.clearRows(store);
    Table.UNMATCHED_HASHES.clearRows(store);
  }
}
