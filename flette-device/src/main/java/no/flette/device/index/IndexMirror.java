package no.flette.device.index;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.device.index.store.ChecksummedStore;
import no.flette.device.index.store.RowChanges;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Exposes an index to the recovery journal as opaque {@link RowChanges}, without its caches. Each
 * method commits the current transaction, so call it only when the index is consistent.
 */
public final class IndexMirror {
  private static final int SLICE_ROW_COUNT = 512;

  private final ChecksummedStore store;
  private final Transactions transactions;

  IndexMirror(ChecksummedStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  /** Passes the changes of each later transaction to {@code listener}, unless that is null. */
  public void setCommitListener(@Nullable Consumer<byte[]> listener) {
    transactions.commitTransaction();
    store.setCommitListener(listener);
  }

  /** Makes {@link Transactions#syncStore} also run {@code syncJournal}, on a parallel worker. */
  public void setSyncAction(Runnable syncJournal) {
    transactions.setJournalSync(syncJournal);
  }

  /** Returns whether {@code rows} end with the last transaction of this index. */
  public boolean hasSameState(MirroredRows rows) {
    transactions.commitTransaction();
    return Arrays.equals(store.getValue(Table.METADATA.getStartKey()), rows.getMetadataRow());
  }

  /**
   * Returns a supplier of consecutive slices of all rows, which returns no bytes after the last.
   * Interleaved with the concurrent transactions, the slices yield the state at their end.
   */
  public Supplier<byte[]> openSnapshot() {
    return new Supplier<>() {
      private final Queue<Table> tables =
          Stream.of(Table.values())
              .filter(table -> table.getRole() != Table.Role.CACHE)
              .collect(Collectors.toCollection(ArrayDeque::new));
      private byte @Nullable [] lastKey;

      @Override
      public byte[] get() {
        transactions.commitTransaction();
        RowChanges slice = new RowChanges();
        int remainingCount = SLICE_ROW_COUNT;
        while (remainingCount > 0 && !tables.isEmpty()) {
          Table table = tables.element();
          byte[] fromKey =
              lastKey == null ? table.getStartKey() : Arrays.copyOf(lastKey, lastKey.length + 1);
          List<KeyValueStore.Row> rows = store.scanRows(fromKey, table.getEndKey(), remainingCount);
          rows.forEach(row -> slice.addChange(row.key(), row.value()));
          remainingCount -= rows.size();
          lastKey = remainingCount == 0 ? rows.getLast().key() : null;
          if (lastKey == null) {
            tables.remove();
          }
        }
        return slice.toBytes();
      }
    };
  }

  /** Empties the store for a replay. This index then reads no rows and discards its writes. */
  public IndexReplay startReplay() {
    transactions.commitTransaction();
    return new IndexReplay(store.detachStore());
  }
}
