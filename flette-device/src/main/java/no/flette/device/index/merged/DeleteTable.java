package no.flette.device.index.merged;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.device.index.rows.DeletedPath;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.TaskLoop;
import no.flette.device.index.store.Transactions;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;
import no.flette.platform.Scheduler;
import no.flette.platform.store.KeyValueStore;

/**
 * A local copy of the log's recent deletes, with a row per segment, newest first. Only searches and
 * notices read it; it has no part in a merge.
 */
public final class DeleteTable {
  private static final int IS_FILE = 1;
  private static final int IS_RESTORE = 2;
  private static final int HAS_ORIGINAL_PATH = 4;

  private final Scheduler scheduler;
  private final KeyValueStore store;
  private final Transactions transactions;

  public DeleteTable(Scheduler scheduler, KeyValueStore store, Transactions transactions) {
    this.scheduler = scheduler;
    this.store = store;
    this.transactions = transactions;
  }

  /**
   * Stores the deletes of one segment, of which there is at least one. Their row expires no earlier
   * than a delete at {@code arrivalMillis}.
   */
  public void addDeletes(List<DeletedPath> deletes, long arrivalMillis) {
    DeletedPath first = deletes.getFirst();
    long lastMillis =
        deletes.stream().mapToLong(DeletedPath::timeMillis).reduce(arrivalMillis, Math::max);
    RowWriter row = new RowWriter();
    row.writeText(first.device());
    VersionRows.writeDot(row, first.dot());
    row.writeSignedNumber(lastMillis);
    row.writeNumber(deletes.size());
    for (DeletedPath delete : deletes) {
      row.writeText(delete.path());
      row.writeNumber(delete.dot().counter() - first.dot().counter());
      row.writeNumber(lastMillis - delete.timeMillis());
      boolean isMoved = !delete.originalPath().equals(delete.path());
      row.writeNumber(
          (delete.isFile() ? IS_FILE : 0)
              | (delete.isRestore() ? IS_RESTORE : 0)
              | (isMoved ? HAS_ORIGINAL_PATH : 0));
      if (isMoved) {
        row.writeText(delete.originalPath());
      }
    }
    byte[] timeKey = getKey(lastMillis);
    store.putValue(
        ByteBuffer.allocate(timeKey.length + 2 * Long.BYTES)
            .put(timeKey)
            .putLong(first.dot().replicaId())
            .putLong(first.dot().counter())
            .array(),
        row.toBytes());
    transactions.markDirty();
  }

  /** Passes the deletes since {@code firstMillis} to {@code visitor}, until it returns false. */
  public CompletableFuture<Void> visitDeletes(long firstMillis, Predicate<DeletedPath> visitor) {
    return TaskLoop.visitRows(
        scheduler,
        store,
        Table.DELETES.getStartKey(),
        getKey(firstMillis - 1),
        row ->
            RowCodec.parseRow(() -> readDeletes(new RowReader(row.value()))).stream()
                .filter(delete -> delete.timeMillis() >= firstMillis)
                .allMatch(visitor));
  }

  /** Removes the rows whose deletes all precede {@code firstMillis}. */
  public CompletableFuture<Void> removeDeletesBefore(long firstMillis) {
    return TaskLoop.visitRows(
        scheduler,
        store,
        getKey(firstMillis - 1),
        Table.DELETES.getEndKey(),
        row -> {
          store.deleteKey(row.key());
          transactions.markDirty();
          return true;
        });
  }

  /** Returns the known dots whose deletes may be missing, because a checkpoint brought them. */
  public DotSet getUnreadDots() {
    byte[] value = store.getValue(Table.UNREAD_DOTS.getStartKey());
    try {
      return value == null ? DotSet.EMPTY : WireTypes.fromProto(DotSetProto.parseFrom(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void setUnreadDots(DotSet dots) {
    store.putValue(Table.UNREAD_DOTS.getStartKey(), WireTypes.toProto(dots).toByteArray());
    transactions.markDirty();
  }

  private static byte[] getKey(long timeMillis) {
    return Table.DELETES.getKey(Long.MAX_VALUE - Math.max(0, timeMillis));
  }

  private static List<DeletedPath> readDeletes(RowReader row) throws FormatException {
    String device = row.readText();
    Dot first = VersionRows.readDot(row);
    long lastMillis = row.readSignedNumber();
    List<DeletedPath> deletes = new ArrayList<>();
    for (int count = row.readCount(); count > 0; count--) {
      String path = row.readText();
      Dot dot = new Dot(first.replicaId(), first.counter() + row.readNumber());
      long timeMillis = lastMillis - row.readNumber();
      long flags = row.readNumber();
      deletes.add(
          new DeletedPath(
              path,
              dot,
              device,
              timeMillis,
              (flags & IS_FILE) != 0,
              (flags & IS_RESTORE) != 0,
              (flags & HAS_ORIGINAL_PATH) != 0 ? row.readText() : path));
    }
    return deletes;
  }
}
