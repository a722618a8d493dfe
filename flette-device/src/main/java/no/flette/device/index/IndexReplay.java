package no.flette.device.index;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.store.RowChanges;
import no.flette.device.index.store.Table;
import no.flette.device.proto.MetadataProto;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.RowChecksums;
import org.jspecify.annotations.Nullable;

/**
 * Fills a store from the recovery journal. The metadata row is written last, so an interrupted
 * replay leaves an index that counts as lost.
 */
public final class IndexReplay {
  /** The inode of no store. */
  private static final long REPLACED_STORE_INODE = -1;

  private final KeyValueStore store;
  private byte[] metadataRow = new byte[0];
  private long entryCount;

  IndexReplay(KeyValueStore store) {
    this.store = store;
    clearRows();
  }

  /** Returns the argument for a new {@link FolderIndex}. */
  public KeyValueStore getStore() {
    return store;
  }

  public void clearRows() {
    Stream.of(Table.values()).forEach(table -> table.clearRows(store));
    store.commitWrites();
  }

  public void applyChanges(List<byte[]> records) throws IOException {
    for (byte[] changes : records) {
      RowChanges.visitChanges(changes, this::applyChange);
    }
    store.commitWrites();
  }

  /**
   * Rejects the result if the journal's snapshot was taken from a store that had lost entries.
   *
   * @param wallMillis 0 if the journal is a copy, so that the store counts as a restored one
   */
  public void finishReplay(long wallMillis) throws IOException {
    MetadataProto metadata = MetadataProto.parseFrom(metadataRow);
    boolean isIncomplete = entryCount != metadata.getCountersOrDefault(Counter.ENTRIES.name(), 0);
    putRow(
        Table.METADATA.getStartKey(),
        metadata.toBuilder()
            .setIsRejected(metadata.getIsRejected() || isIncomplete)
            .setReplayMillis(wallMillis)
            .setStoreInode(wallMillis == 0 ? REPLACED_STORE_INODE : metadata.getStoreInode())
            .setIsReplayUnchecked(true)
            .build()
            .toByteArray());
    store.commitWrites();
  }

  private void applyChange(byte[] key, byte @Nullable [] value) {
    if (Table.ENTRIES.containsKey(key)) {
      entryCount += Boolean.compare(value != null, store.getValue(key) != null);
    }
    if (value == null) {
      store.deleteKey(key);
    } else if (Table.METADATA.containsKey(key)) {
      metadataRow = value;
    } else {
      putRow(key, value);
    }
  }

  private void putRow(byte[] key, byte[] value) {
    store.putValue(key, RowChecksums.appendChecksum(key, value));
  }
}
