package no.flette.device.index.local;

import java.util.List;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.RecordId;
import no.flette.device.index.rows.RecordRows;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** Stores what the records of log formats 1 and 2 lack to decide a race with a rename. */
public final class LegacyTables {
  private final KeyValueStore store;
  private final Transactions transactions;

  LegacyTables(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  /** Notes that an edit in log format 1 has replaced {@code node} by {@code successor}. */
  public void putSuccessor(FileId node, FileId successor) {
    RowWriter row = new RowWriter();
    RecordRows.writeRecordId(row, new RecordId(successor, successor.nonce()));
    putRow(Table.LEGACY_SUCCESSORS.getKey(node.nonce(), ""), row);
  }

  public @Nullable FileId findSuccessor(FileId node) {
    byte[] value = store.getValue(Table.LEGACY_SUCCESSORS.getKey(node.nonce(), ""));
    return value == null
        ? null
        : RowCodec.parseRow(() -> RecordRows.readRecordId(new RowReader(value))).node();
  }

  /** Stores the KEEP that a rename in log format 2 did not publish. */
  public void putKeep(Change.Keep keep) {
    putKeep(Table.LEGACY_KEEPS, keep);
  }

  /** Pages through the KEEPs by their version's dot. The first page follows null. */
  public List<Change.Keep> listKeeps(@Nullable Dot afterDot, int limit) {
    Table table = Table.LEGACY_KEEPS;
    byte[] startKey = afterDot == null ? table.getStartKey() : table.getKey(afterDot, "\0");
    return store.scanRows(startKey, table.getEndKey(), limit).stream()
        .map(row -> decodeKeep(row.value()))
        .toList();
  }

  public Change.@Nullable Keep findKeep(Dot versionDot) {
    byte[] value = store.getValue(Table.LEGACY_KEEPS.getKey(versionDot, ""));
    return value == null ? null : decodeKeep(value);
  }

  public void removeKeep(Dot versionDot) {
    removeKeep(Table.LEGACY_KEEPS, versionDot);
  }

  /** Stores the KEEP of an own rename whose record the merge of a checkpoint may remove. */
  public void putOwnRename(Change.Keep keep) {
    putKeep(Table.LEGACY_RENAMES, keep);
  }

  public List<Change.Keep> listOwnRenames() {
    return Table.LEGACY_RENAMES.scanAll(store).stream()
        .map(row -> decodeKeep(row.value()))
        .toList();
  }

  public void removeOwnRename(Dot versionDot) {
    removeKeep(Table.LEGACY_RENAMES, versionDot);
  }

  private void putKeep(Table table, Change.Keep keep) {
    RowWriter row = new RowWriter();
    RecordRows.writeChange(row, keep, 0);
    putRow(table.getKey(keep.version().dot(), ""), row);
  }

  private void removeKeep(Table table, Dot versionDot) {
    store.deleteKey(table.getKey(versionDot, ""));
    transactions.markDirty();
  }

  private static Change.Keep decodeKeep(byte[] value) {
    return (Change.Keep) RowCodec.parseRow(() -> RecordRows.readChange(new RowReader(value), 0));
  }

  private void putRow(byte[] key, RowWriter row) {
    store.putValue(key, row.toBytes());
    transactions.markDirty();
  }
}
