package no.flette.device.index.local;

import java.nio.ByteBuffer;
import java.util.BitSet;
import no.flette.device.index.store.LargeValues;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;

/** The progress of a restore from a backup, which can outlast the process. */
public final class RestoreTable {
  private static final int PAGE_SLOT_COUNT = 512;
  private static final byte[] MANIFEST_KEY = Table.RESTORE.getKey("manifest");
  private static final byte[] STALL_KEY = Table.RESTORE.getKey("stall");

  private final KeyValueStore store;
  private final Transactions transactions;

  RestoreTable(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  /** Returns the backup's log of shown versions; no bytes if no restore is unfinished. */
  public byte[] getManifest() {
    return LargeValues.getValue(store, MANIFEST_KEY);
  }

  public void putManifest(byte[] manifest) {
    LargeValues.putValue(store, MANIFEST_KEY, manifest);
    transactions.markDirty();
  }

  /** Returns the slots of the manifest whose files are no longer expected. */
  public BitSet getFinishedSlots() {
    BitSet slots = new BitSet();
    for (KeyValueStore.Row row :
        store.scanRows(Table.RESTORE.getStartKey(), MANIFEST_KEY, Integer.MAX_VALUE)) {
      int firstSlot = Math.toIntExact(Table.readNumber(row.key()));
      BitSet.valueOf(row.value()).stream().forEach(offset -> slots.set(firstSlot + offset));
    }
    return slots;
  }

  /** Stores the page of {@code slots} that contains {@code changedSlot}. */
  public void putFinishedSlots(BitSet slots, int changedSlot) {
    int firstSlot = changedSlot - changedSlot % PAGE_SLOT_COUNT;
    store.putValue(
        Table.RESTORE.getKey(firstSlot),
        slots.get(firstSlot, firstSlot + PAGE_SLOT_COUNT).toByteArray());
    transactions.markDirty();
  }

  /** Returns how long the device has run since the restore last made progress. */
  public long getStallNanos() {
    byte[] value = store.getValue(STALL_KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  public void setStallNanos(long stallNanos) {
    store.putValue(STALL_KEY, ByteBuffer.allocate(Long.BYTES).putLong(stallNanos).array());
    transactions.markDirty();
  }

  public void clearRows() {
    Table.RESTORE.clearRows(store);
    transactions.markDirty();
  }
}
