package no.flette.device.index;

import no.flette.platform.store.KeyValueStore;

/**
 * The spooled files that a new index has adopted from a lost one, which may have published them.
 * They wait for the rebuild. One that is still listed afterwards may be a collected version.
 */
public final class UnverifiedSaves {
  private final KeyValueStore store;
  private final Transactions transactions;

  UnverifiedSaves(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  public void addFile(SpooledFile file) {
    store.putValue(getKey(file), new byte[0]);
    transactions.markDirty();
  }

  public void removeFile(SpooledFile file) {
    store.deleteKey(getKey(file));
    transactions.markDirty();
  }

  public boolean containsFile(SpooledFile file) {
    return store.getValue(getKey(file)) != null;
  }

  public boolean isEmpty() {
    return Table.UNVERIFIED_SAVES.listPaths(store, "", 1).isEmpty();
  }

  private static byte[] getKey(SpooledFile file) {
    return Table.UNVERIFIED_SAVES.getKey(file.spoolPath());
  }
}
