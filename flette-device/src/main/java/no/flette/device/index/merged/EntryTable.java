package no.flette.device.index.merged;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import no.flette.core.PathKeys;
import no.flette.core.SharedBudget;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;

/** Stores entries by path, behind a write-back cache. The children of a directory are adjacent. */
public final class EntryTable {
  /** A save's commit encodes all dirty entries, including those of an import. */
  private static final int MAX_DIRTY_COUNT = 256;

  private static final char NAME_SEPARATOR = '\0';

  private final KeyValueStore store;
  private final EntryRows codec;
  private final SharedBudget.Account cachedEntries;
  private final SequencedMap<String, Entry> cache = new LinkedHashMap<>();
  private final Map<String, Entry> dirty = new LinkedHashMap<>();
  private boolean isFlushDeferred;

  public EntryTable(KeyValueStore store, EntryRows codec, SharedBudget cacheBudget) {
    this.cachedEntries = cacheBudget.openAccount();
    this.codec = codec;
    this.store = store;
  }

  public Entry getEntry(String path) {
    Entry entry = dirty.get(path);
    if (entry == null) {
      entry = cache.get(path);
    }
    if (entry == null) {
      byte[] value = store.getValue(getKey(path));
      entry = value == null ? Entry.ofEmpty(path) : decodeEntry(path, value);
      addToCache(entry);
    }
    return entry;
  }

  void putEntry(Entry entry) {
    dirty.put(entry.path(), entry);
    if (dirty.size() >= MAX_DIRTY_COUNT && !isFlushDeferred) {
      flushEntries();
    }
  }

  public void setFlushDeferred(boolean isDeferred) {
    isFlushDeferred = isDeferred;
  }

  public List<Entry> listChildren(String directory, String afterName, int limit) {
    return scanEntries(
        Table.ENTRIES.getKey(directory + NAME_SEPARATOR + afterName + NAME_SEPARATOR),
        Table.ENTRIES.getKey(directory + (char) (NAME_SEPARATOR + 1)),
        limit);
  }

  /** The children and the deeper descendants of a directory are two separate ranges of keys. */
  public List<Entry> listDescendants(String directory, String afterPath, int limit) {
    boolean isAtChildren = afterPath.isEmpty() || PathKeys.getParent(afterPath).equals(directory);
    List<Entry> entries =
        isAtChildren
            ? listChildren(directory, PathKeys.getName(afterPath), limit)
            : new ArrayList<>();
    if (entries.size() < limit) {
      entries.addAll(
          scanEntries(
              Table.ENTRIES.getKey(
                  isAtChildren
                      ? directory + '/'
                      : PathKeys.getIndexKey(afterPath) + NAME_SEPARATOR),
              Table.ENTRIES.getKey(directory + (char) ('/' + 1)),
              limit - entries.size()));
    }
    return entries;
  }

  /** Returns the entries that follow {@code path}. A directory precedes its children. */
  public List<Entry> listAfter(String path, int limit) {
    byte[] key = getKey(path);
    return scanEntries(Arrays.copyOf(key, key.length + 1), Table.ENTRIES.getEndKey(), limit);
  }

  public void flushEntries() {
    for (Entry entry : dirty.values()) {
      if (entry.isEmpty()) {
        store.deleteKey(getKey(entry.path()));
      } else {
        store.putValue(getKey(entry.path()), codec.encodeEntry(entry));
      }
      addToCache(entry);
    }
    dirty.clear();
  }

  public void clearCache() {
    cache.clear();
    cachedEntries.setUsage(0);
  }

  private List<Entry> scanEntries(byte[] fromKey, byte[] toKey, int limit) {
    flushEntries();
    List<Entry> entries = new ArrayList<>();
    for (KeyValueStore.Row row : store.scanRows(fromKey, toKey, limit)) {
      String path = readPath(row.key());
      Entry cached = cache.get(path);
      entries.add(cached != null ? cached : decodeEntry(path, row.value()));
    }
    return entries;
  }

  public void addToCache(Entry entry) {
    cache.putLast(entry.path(), entry);
    cachedEntries.setUsage(cache.size());
    while (cachedEntries.isExhausted()) {
      cache.pollFirstEntry();
      cachedEntries.addUsage(-1);
    }
  }

  private Entry decodeEntry(String path, byte[] value) {
    return RowCodec.parseRow(() -> codec.decodeEntry(path, value));
  }

  public static String readPath(byte[] key) {
    String text = Table.readText(key, 1);
    return text.charAt(0) == NAME_SEPARATOR ? text.substring(1) : text.replace(NAME_SEPARATOR, '/');
  }

  private static byte[] getKey(String path) {
    return Table.ENTRIES.getKey(PathKeys.getIndexKey(path));
  }
}
