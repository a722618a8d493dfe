package no.flette.device.index.local;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.store.LargeValues;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.grid.format.FormatException;
import no.flette.platform.fs.FileStat;
import no.flette.platform.store.KeyValueStore;

/** The ignore rules that were last in force, and the paths that are withheld since theirs ended. */
public final class IgnoreTable {
  private static final byte[] RULES_KEY = Table.IGNORE_STATE.getKey("rules");
  private static final String PATH_PREFIX = "/";
  private static final String IDENTITY_PREFIX = "#";

  /**
   * The rules of one version of the ignore file.
   *
   * @param state the code of whether and how the rules have ended
   * @param patterns in order of precedence, each after a '!' if it is a negation and else a '+'
   */
  public record StoredRules(int state, long modifiedNanos, List<String> patterns) {}

  /** What a rename preserves. Without a generation, only the time tells a reused inode. */
  public record Identity(long inode, long generation, long modifiedNanos) {
    public static Identity of(FileStat stat) {
      return new Identity(
          stat.inode(), stat.generation(), stat.generation() == 0 ? stat.modifiedNanos() : 0);
    }
  }

  private final KeyValueStore store;
  private final Transactions transactions;

  public IgnoreTable(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  public List<StoredRules> listRules() {
    byte[] value = LargeValues.getValue(store, RULES_KEY);
    RowReader row = new RowReader(value);
    return RowCodec.parseRow(() -> {
      List<StoredRules> versions = new ArrayList<>();
      for (int count = value.length == 0 ? 0 : row.readCount(); count > 0; count--) {
        int state = row.readInt();
        long modifiedNanos = row.readSignedNumber();
        List<String> patterns = new ArrayList<>();
        for (int patternCount = row.readCount(); patternCount > 0; patternCount--) {
          patterns.add(row.readText());
        }
        versions.add(new StoredRules(state, modifiedNanos, patterns));
      }
      return versions;
    });
  }

  public void putRules(List<StoredRules> versions) {
    RowWriter row = new RowWriter();
    row.writeNumber(versions.size());
    for (StoredRules version : versions) {
      row.writeNumber(version.state());
      row.writeSignedNumber(version.modifiedNanos());
      row.writeNumber(version.patterns().size());
      version.patterns().forEach(row::writeText);
    }
    LargeValues.putValue(store, RULES_KEY, row.toBytes());
    transactions.markDirty();
  }

  /** Returns whether each withheld path is a directory. */
  public Map<String, Boolean> listPaths() {
    Map<String, Boolean> paths = new TreeMap<>();
    byte[] firstKey = getPathKey("");
    for (KeyValueStore.Row row : store.scanRows(firstKey, RULES_KEY, Integer.MAX_VALUE)) {
      paths.put(Table.readText(row.key(), firstKey.length), row.value().length > 0);
    }
    return paths;
  }

  public void putPath(String path, boolean isDirectory) {
    store.putValue(getPathKey(path), new byte[isDirectory ? 1 : 0]);
    transactions.markDirty();
  }

  public void removePath(String path) {
    store.deleteKey(getPathKey(path));
    transactions.markDirty();
  }

  /** Returns the last withheld path of each entry that no user has released. */
  public Map<Identity, String> listIdentities() {
    Map<Identity, String> pathsByIdentity = new LinkedHashMap<>();
    byte[] firstKey = Table.IGNORE_STATE.getKey(IDENTITY_PREFIX);
    for (KeyValueStore.Row row : store.scanRows(firstKey, getPathKey(""), Integer.MAX_VALUE)) {
      ByteBuffer key = ByteBuffer.wrap(row.key()).position(firstKey.length);
      pathsByIdentity.put(
          new Identity(key.getLong(), key.getLong(), key.getLong()),
          Table.readText(row.value(), 0));
    }
    return pathsByIdentity;
  }

  public void putIdentity(Identity identity, String path) {
    store.putValue(getIdentityKey(identity), path.getBytes(StandardCharsets.UTF_8));
    transactions.markDirty();
  }

  public void removeIdentity(Identity identity) {
    store.deleteKey(getIdentityKey(identity));
    transactions.markDirty();
  }

  public boolean isEmpty() {
    return store
        .scanRows(Table.IGNORE_STATE.getStartKey(), Table.IGNORE_STATE.getEndKey(), 1)
        .isEmpty();
  }

  public void importRows(List<KeyValueStore.Row> rows) {
    rows.forEach(row -> store.putValue(row.key(), row.value()));
    transactions.markDirty();
  }

  /** Decodes the content of the former file {@code ignored-v1}, without its checksum. */
  public static List<KeyValueStore.Row> decodeLegacyRows(byte[] bytes) throws FormatException {
    List<KeyValueStore.Row> rows = new ArrayList<>();
    for (RowReader reader = new RowReader(bytes); reader.hasRemaining(); ) {
      byte[] key = reader.readBytes();
      if (key.length == 0 || !Table.IGNORE_STATE.containsKey(key)) {
        throw new FormatException("the copy of the ignore state has a row of another table");
      }
      rows.add(new KeyValueStore.Row(key, reader.readBytes()));
    }
    return rows;
  }

  private static byte[] getIdentityKey(Identity identity) {
    byte[] prefix = Table.IGNORE_STATE.getKey(IDENTITY_PREFIX);
    return ByteBuffer.allocate(prefix.length + 3 * Long.BYTES)
        .put(prefix)
        .putLong(identity.inode())
        .putLong(identity.generation())
        .putLong(identity.modifiedNanos())
        .array();
  }

  private static byte[] getPathKey(String path) {
    return Table.IGNORE_STATE.getKey(PATH_PREFIX + path);
  }
}
