package no.flette.device.index.local;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.core.FileId;
import no.flette.core.PathView;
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

  public void putEvictedFile(String path, LocalFile file, long timeMillis) {
    RowWriter row = new RowWriter(path);
    row.writeLong(timeMillis);
    LocalFileRows.writeLocal(row, file, PathView.EMPTY);
    store.putValue(Table.EVICTED_FILES.getKey(path), row.toBytes());
    transactions.markDirty();
  }

  /** Removes and returns the row that the file at {@code path} had at its eviction. */
  public @Nullable LocalFile takeEvictedFile(String path) {
    byte[] value = store.getValue(Table.EVICTED_FILES.getKey(path));
    if (value == null) {
      return null;
    }
    store.deleteKey(Table.EVICTED_FILES.getKey(path));
    transactions.markDirty();
    return RowCodec.parseRow(() -> {
      RowReader row = new RowReader(value, path);
      var _ = row.readLong();
      return Objects.requireNonNull(LocalFileRows.readLocal(row, PathView.EMPTY));
    });
  }

  /** Forgets the files that were evicted before {@code oldestMillis}. */
  public CompletableFuture<Void> expireEvictedFiles(Scheduler scheduler, long oldestMillis) {
    return TaskLoop.visitRows(
        scheduler,
        store,
        Table.EVICTED_FILES.getStartKey(),
        Table.EVICTED_FILES.getEndKey(),
        row -> {
          if (RowCodec.parseRow(new RowReader(row.value())::readLong) < oldestMillis) {
            store.deleteKey(row.key());
            transactions.markDirty();
          }
          return true;
        });
  }
}
