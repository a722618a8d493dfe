package no.flette.device.index.local;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.FileId;
import no.flette.core.PathView;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.LocalFileRows;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.TaskLoop;
import no.flette.device.index.store.Transactions;
import no.flette.platform.Scheduler;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** What a folder with files on demand stores besides its local rows. */
public record OnDemandTable(KeyValueStore store, Transactions transactions) {
  /**
   * A subtree that stays on this device. It follows {@code nodes}, which were last at {@code path}.
   */
  public record Pin(String path, List<FileId> nodes) {}

  public List<Pin> listPins() {
    return Table.PINS.scanAll(store).stream()
        .map(row -> {
          String path = Table.readText(row.key(), 1);
          return new Pin(
              path,
              RowCodec.parseRow(
                  () -> new RowReader(row.value(), path).readList(VersionRows::readNode)));
        })
        .toList();
  }

  public void putPin(Pin pin) {
    RowWriter row = new RowWriter(pin.path());
    row.writeList(pin.nodes(), VersionRows::writeNode);
    store.putValue(Table.PINS.getKey(pin.path()), row.toBytes());
    transactions.markDirty();
  }

  public void removePin(String path) {
    store.deleteKey(Table.PINS.getKey(path));
    transactions.markDirty();
  }

  /** Stores the row of an evicted file under its node's home path, which no rename changes. */
  public void putEvictedFile(LocalFile file, long timeMillis) {
    String homePath = file.listNodes().getFirst().homePath();
    RowWriter row = new RowWriter(homePath);
    row.writeLong(timeMillis);
    LocalFileRows.writeLocal(row, file, PathView.EMPTY);
    store.putValue(Table.EVICTED_FILES.getKey(homePath), row.toBytes());
    transactions.markDirty();
  }

  /** Returns the row that the file of {@code entry} had at its eviction. */
  public @Nullable LocalFile findEvictedFile(Entry entry) {
    String keyPath = findEvictedKey(entry);
    return keyPath == null ? null : readEvictedFile(keyPath);
  }

  /** Like {@link #findEvictedFile}, and removes that row. */
  public @Nullable LocalFile takeEvictedFile(Entry entry) {
    String keyPath = findEvictedKey(entry);
    if (keyPath == null) {
      return null;
    }
    LocalFile file = readEvictedFile(keyPath);
    store.deleteKey(Table.EVICTED_FILES.getKey(keyPath));
    transactions.markDirty();
    return file;
  }

  /** Earlier releases have stored the row under the path of the eviction. */
  private @Nullable String findEvictedKey(Entry entry) {
    return Stream.concat(
            entry.view().nodes().stream().map(node -> node.getId().homePath()),
            Stream.of(entry.path()))
        .distinct()
        .filter(keyPath -> {
          LocalFile file = readEvictedFile(keyPath);
          return file != null
              && file.listNodes().stream().allMatch(node -> entry.view().findNode(node) != null);
        })
        .findFirst()
        .orElse(null);
  }

  private @Nullable LocalFile readEvictedFile(String keyPath) {
    byte[] value = store.getValue(Table.EVICTED_FILES.getKey(keyPath));
    return value == null
        ? null
        : RowCodec.parseRow(() -> {
          RowReader row = new RowReader(value, keyPath);
          var _ = row.readLong();
          return Objects.requireNonNull(LocalFileRows.readLocal(row, PathView.EMPTY));
        });
  }

  public void putUnseenPath(String path) {
    store.putValue(Table.UNSEEN_PATHS.getKey(path), new byte[0]);
    transactions.markDirty();
  }

  /** Removes the mark of {@code path}, and returns whether it had one. */
  public boolean takeUnseenPath(String path) {
    byte[] key = Table.UNSEEN_PATHS.getKey(path);
    if (store.getValue(key) == null) {
      return false;
    }
    store.deleteKey(key);
    transactions.markDirty();
    return true;
  }

  /** Forgets the files that were evicted before {@code oldestMillis}. */
  public CompletableFuture<Void> expireEvictedFiles(Scheduler scheduler, long oldestMillis) {
    return TaskLoop.visitRows(
        scheduler,
        store,
        Table.EVICTED_FILES.getStartKey(),
        Table.EVICTED_FILES.getEndKey(),
        row -> {
          // Index version 9 had empty rows of another table under this prefix.
          if (row.value().length == 0
              || RowCodec.parseRow(new RowReader(row.value())::readLong) < oldestMillis) {
            store.deleteKey(row.key());
            transactions.markDirty();
          }
          return true;
        });
  }
}
