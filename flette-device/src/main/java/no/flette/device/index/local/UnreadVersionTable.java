package no.flette.device.index.local;

import java.util.List;
import java.util.Objects;
import no.flette.core.Hash;
import no.flette.core.PathView;
import no.flette.device.index.rows.LocalFileRows;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.UnreadVersion;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** The {@link UnreadVersion}s by content hash and path, so that a renamed file finds its row. */
public final class UnreadVersionTable {
  private static final Table TABLE = Table.UNREAD_VERSIONS;

  private final KeyValueStore store;
  private final Transactions transactions;

  UnreadVersionTable(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  public static List<UnreadVersion> readVersions(KeyValueStore store) {
    return TABLE.scanAll(store).stream()
        .map(row -> decodeVersion(readPath(row.key()), row.value()))
        .toList();
  }

  private static String readPath(byte[] key) {
    return Table.readText(key, 1 + Hash.BYTES);
  }

  public void putVersion(UnreadVersion version) {
    RowWriter row = new RowWriter();
    LocalFileRows.writeSnapshot(row, version.installed(), null);
    LocalFileRows.writeLocal(row, version.loaded(), PathView.EMPTY);
    row.writeText(version.linkPath());
    row.writeNumber(version.needsLock() ? 1 : 0);
    row.writeNumber(version.installMillis());
    if (version.isLockAssumed()) {
      row.writeNumber(1);
    }
    store.putValue(getKey(version), row.toBytes());
    transactions.markDirty();
  }

  public void removeVersion(UnreadVersion version) {
    store.deleteKey(getKey(version));
    transactions.markDirty();
  }

  public @Nullable UnreadVersion findVersion(Hash hash, String path) {
    byte[] value = store.getValue(TABLE.getKey(hash, path));
    return value == null ? null : decodeVersion(path, value);
  }

  public List<UnreadVersion> listWithHash(Hash hash) {
    return scanVersions(
        TABLE.getKey(hash, ""),
        TABLE.getKey(hash, Character.toString(Character.MAX_CODE_POINT)),
        Integer.MAX_VALUE);
  }

  /** Returns up to {@code limit} rows that follow {@code previous}, or the first ones. */
  public List<UnreadVersion> listVersions(@Nullable UnreadVersion previous, int limit) {
    return scanVersions(
        previous == null
            ? TABLE.getStartKey()
            : TABLE.getKey(previous.installed().hash(), previous.path() + '\0'),
        TABLE.getEndKey(),
        limit);
  }

  private List<UnreadVersion> scanVersions(byte[] startKey, byte[] endKey, int limit) {
    return store.scanRows(startKey, endKey, limit).stream()
        .map(row -> decodeVersion(readPath(row.key()), row.value()))
        .toList();
  }

  private static byte[] getKey(UnreadVersion version) {
    return TABLE.getKey(version.installed().hash(), version.path());
  }

  private static UnreadVersion decodeVersion(String path, byte[] value) {
    RowReader row = new RowReader(value);
    return RowCodec.parseRow(() ->
        new UnreadVersion(
            path,
            LocalFileRows.readSnapshot(row, null),
            Objects.requireNonNull(LocalFileRows.readLocal(row, PathView.EMPTY)),
            row.readText(),
            row.readNumber() != 0,
            row.readNumber(),
            row.hasRemaining() && row.readNumber() != 0));
  }
}
