package no.flette.device.index;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import no.flette.core.Dot;
import no.flette.core.Hash;
import no.flette.platform.store.KeyValueStore;

/** The key spaces of the index. Each key starts with its table's prefix byte. */
enum Table {
  METADATA('m'),
  ENTRIES('e'),
  DIRECTORY_DIGESTS('d'),
  CATALOG('C'),
  DELETES('E'),
  UNREAD_DOTS('N'),
  KNOWLEDGE('k'),
  LATEST_DOTS('A'),
  PENDING_SETS('p'),
  PENDING_PATHS('q'),
  PENDING_PATH_COUNTS('n'),
  AWAITED_DOTS('a'),
  PAGES('g'),
  MERGE('r'),
  BASE_VECTOR('b'),
  CONFLICTS('c'),
  ORPHANS('O'),
  UNPUBLISHED_MOVES('M'),
  IMPLIED_DIRECTORIES('Y'),
  DIRECTORY_PATHS('P'),
  DIRECTORY_INODES('I'),
  FORMER_FILES('f'),
  ROW_MOVES('R'),
  FILE_MOVES('F'),
  VACATED_PATHS('V'),
  UNMATCHED_COPIES('x'),
  MOVED_DOTS('w'),
  UNMATCHED_HASHES('X'),
  INTENTS('i'),
  OUTBOX('o'),
  SIGNED_COMMITS('l'),
  VERIFICATION('K'),
  SPOOL('s'),
  DELAYED_SAVES('S'),
  UNVERIFIED_SAVES('v'),
  RETAINED_FILES('h'),
  RETAINED_PATHS('H'),
  REPLACED_DOTS('D'),
  LOADED_DOCUMENTS('L'),
  BLOCKED_ENTRIES('z'),
  RESTORE('B'),
  IGNORE_STATE('W'),
  RESTRICTED_DIRECTORIES('G'),
  UNMATCHED_RECORDS('U'),
  UNREAD_ROOTS('u');

  private static final int DELETE_PAGE_ROW_COUNT = 4096;

  private final byte prefix;

  Table(char prefix) {
    this.prefix = (byte) prefix;
  }

  byte[] getStartKey() {
    return new byte[] {prefix};
  }

  byte[] getEndKey() {
    return new byte[] {(byte) (prefix + 1)};
  }

  byte[] getKey(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(prefix).putLong(number).array();
  }

  byte[] getKey(String text) {
    return ((char) prefix + text).getBytes(StandardCharsets.UTF_8);
  }

  byte[] getKey(Dot dot, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(1 + 2 * Long.BYTES + bytes.length)
        .put(prefix)
        .putLong(dot.replicaId())
        .putLong(dot.counter())
        .put(bytes)
        .array();
  }

  byte[] getKey(Hash id, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(1 + Hash.BYTES + bytes.length)
        .put(prefix)
        .put(id.toBytes())
        .put(bytes)
        .array();
  }

  static long readNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  static Dot readDot(byte[] key) {
    return new Dot(readNumber(key), ByteBuffer.wrap(key).getLong(1 + Long.BYTES));
  }

  static String readText(byte[] key, int offset) {
    return new String(key, offset, key.length - offset, StandardCharsets.UTF_8);
  }

  void clearRows(KeyValueStore store) {
    List<KeyValueStore.Row> rows;
    do {
      rows = store.scanRows(getStartKey(), getEndKey(), DELETE_PAGE_ROW_COUNT);
      rows.forEach(row -> store.deleteKey(row.key()));
    } while (!rows.isEmpty());
  }

  List<KeyValueStore.Row> scanAll(KeyValueStore store) {
    return store.scanRows(getStartKey(), getEndKey(), Integer.MAX_VALUE);
  }

  /** Pages through a table whose keys are paths. The first page follows the empty path. */
  List<String> listPaths(KeyValueStore store, String afterPath, int limit) {
    return store.scanRows(getKey(afterPath + '\0'), getEndKey(), limit).stream()
        .map(row -> readText(row.key(), 1))
        .toList();
  }
}
