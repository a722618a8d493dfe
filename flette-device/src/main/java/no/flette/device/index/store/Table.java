package no.flette.device.index.store;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.Hash;
import no.flette.platform.store.KeyValueStore;

/** The key spaces of the index. Each key starts with its table's prefix byte. */
public enum Table {
  METADATA('m'),
  ENTRIES('t', Role.MERGED),
  CHAINS('T', Role.MERGED),
  DIRECTORIES('y', Role.MERGED),
  GUARDS('1', Role.MERGED),
  GUARDED_DIRECTORIES('2', Role.MERGED),
  PROJECTION_CURSORS('3', Role.MERGED),
  HIDDEN_NODES('4', Role.MERGED),
  DISPLACED_NODES('5', Role.MERGED),
  LEFTOVER_DIRECTORIES('6'),
  DEPENDENTS('7', Role.MERGED),
  MIGRATION('8'),
  UNAPPLIED_KEEPS('0', Role.MERGED),
  /** The entries of versions 7 to 9, until they are migrated. */
  LEGACY_ENTRIES('e'),
  DIRECTORY_DIGESTS('d', Role.MERGED),
  CATALOG('C', Role.CACHE),
  DELETES('E', Role.MERGED),
  UNREAD_DOTS('N', Role.MERGED),
  KNOWLEDGE('k', Role.MERGED),
  LATEST_DOTS('A', Role.MERGED),
  PENDING_SETS('p', Role.MERGED),
  PENDING_PATHS('q', Role.MERGED),
  PENDING_PATH_COUNTS('n', Role.MERGED),
  AWAITED_DOTS('a', Role.MERGED),
  PAGES('g', Role.MERGED),
  MERGE('r', Role.MERGED),
  BASE_VECTOR('b', Role.MERGED),
  CONFLICTS('c', Role.MERGED),
  DIRECTORY_PATHS('P'),
  DIRECTORY_INODES('I'),
  FORMER_FILES('f'),
  ROW_MOVES('R'),
  FILE_MOVES('F'),
  UNMATCHED_COPIES('x'),
  UNMATCHED_HASHES('X'),
  CREATED_ENTRIES('+'),
  RECORDED_PATHS('['),
  RESTORED_ROWS('Y'),
  OUTDATED_ROWS(']', Role.MERGED),
  INTENTS('i'),
  OUTBOX('o', Role.PERMANENT),
  SIGNED_COMMITS('l', Role.MERGED),
  VERIFICATION('K', Role.MERGED),
  QUEUE('Q', Role.QUEUED),
  LEGACY_SPOOL('s'),
  LEGACY_SUCCESSORS('<', Role.MERGED),
  LEGACY_KEEPS('>', Role.MERGED),
  LEGACY_RENAMES('=', Role.MERGED),
  DELAYED_SAVES('S'),

  RETAINED_FILES('h'),
  RETAINED_PATHS('H'),
  REPLACED_DOTS('D'),
  LOADED_DOCUMENTS('L'),
  UNREAD_VERSIONS('^'),
  DELETED_VERSIONS('~'),
  BLOCKED_ENTRIES('z'),
  RESTORE('B'),
  IGNORE_STATE('W', Role.PERMANENT),
  PINS('V', Role.PERMANENT),
  EVICTED_FILES('v', Role.MERGED),
  UNSEEN_PATHS('!'),
  UNMATCHED_RECORDS('U'),
  PREVIOUS_INDEX('J'),
  WITHHELD_FILES('j'),
  UNREAD_ROOTS('u');

  /** What the recovery journal and a rebuild do with a table. */
  public enum Role {
    /** Valid when empty, so the journal omits it. A rebuild clears it. */
    CACHE,
    /** A rebuild clears it. */
    STATE,
    /** Depends on no inode. A rebuild keeps it if the root is a whole copy. */
    MERGED,
    /** A rebuild keeps it unless the index may be that of a backup. */
    QUEUED,
    /** Valid in any working copy, so a rebuild keeps it. */
    PERMANENT
  }

  private static final int DELETE_PAGE_ROW_COUNT = 4096;
  private static final List<Table> CACHES =
      Stream.of(values()).filter(table -> table.role == Role.CACHE).toList();

  private final byte prefix;
  private final Role role;

  Table(char prefix) {
    this(prefix, Role.STATE);
  }

  Table(char prefix, Role role) {
    this.prefix = (byte) prefix;
    this.role = role;
  }

  static boolean isCacheKey(byte[] key) {
    return containsKey(CACHES, key);
  }

  public static boolean containsKey(List<Table> tables, byte[] key) {
    for (Table table : tables) {
      if (table.containsKey(key)) {
        return true;
      }
    }
    return false;
  }

  public Role getRole() {
    return role;
  }

  public boolean containsKey(byte[] key) {
    return key[0] == prefix;
  }

  public byte[] getStartKey() {
    return new byte[] {prefix};
  }

  public byte[] getEndKey() {
    return new byte[] {(byte) (prefix + 1)};
  }

  public byte[] getKey(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(prefix).putLong(number).array();
  }

  public byte[] getKey(String text) {
    return ((char) prefix + text).getBytes(StandardCharsets.UTF_8);
  }

  public byte[] getKey(Dot dot, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(1 + 2 * Long.BYTES + bytes.length)
        .put(prefix)
        .putLong(dot.replicaId())
        .putLong(dot.counter())
        .put(bytes)
        .array();
  }

  public byte[] getKey(Hash id, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(1 + Hash.BYTES + bytes.length)
        .put(prefix)
        .put(id.toBytes())
        .put(bytes)
        .array();
  }

  public static long readNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  public static Dot readDot(byte[] key) {
    return new Dot(readNumber(key), ByteBuffer.wrap(key).getLong(1 + Long.BYTES));
  }

  public static String readText(byte[] key, int offset) {
    return new String(key, offset, key.length - offset, StandardCharsets.UTF_8);
  }

  /**
   * Adds {@code delta} to the count at {@code key}, and returns the sum. A count of 0 has no row.
   */
  public static long addToCount(KeyValueStore store, byte[] key, long delta) {
    byte[] stored = store.getValue(key);
    long count = (stored == null ? 0 : ByteBuffer.wrap(stored).getLong()) + delta;
    if (count == 0) {
      store.deleteKey(key);
    } else {
      store.putValue(key, ByteBuffer.allocate(Long.BYTES).putLong(count).array());
    }
    return count;
  }

  public void clearRows(KeyValueStore store) {
    List<KeyValueStore.Row> rows;
    do {
      rows = store.scanRows(getStartKey(), getEndKey(), DELETE_PAGE_ROW_COUNT);
      rows.forEach(row -> store.deleteKey(row.key()));
    } while (!rows.isEmpty());
  }

  public List<KeyValueStore.Row> scanAll(KeyValueStore store) {
    return store.scanRows(getStartKey(), getEndKey(), Integer.MAX_VALUE);
  }

  /** Pages through a table whose keys are paths. The first page follows the empty path. */
  public List<String> listPaths(KeyValueStore store, String afterPath, int limit) {
    return store.scanRows(getKey(afterPath + '\0'), getEndKey(), limit).stream()
        .map(row -> readText(row.key(), 1))
        .toList();
  }
}
