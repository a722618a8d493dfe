package no.flette.device.index.merged;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import no.flette.core.Chain;
import no.flette.core.FileId;
import no.flette.core.NodePosition;
import no.flette.core.NodeState;
import no.flette.device.index.rows.RecordRows;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.grid.format.FormatException;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Stores each distinct chain of ancestors once, under a number, and counts its uses per directory.
 *
 * <p>A <em>reference</em> is a record or a longer chain that is stored with the number. A
 * <em>vote</em> is a child whose {@link NodePosition#parentChains} has the chain. The votes give an
 * implied directory its position without a scan of its children.
 */
public final class DirectoryTable {
  private static final int MAX_CACHED_COUNT = 2048;
  private static final int NODE_KEY_BYTES = 1 + 16;
  static final long ROOT_NUMBER = 0;

  /** The key of the count of references. That of votes is the distance that they imply, from 1. */
  private static final int REFERENCES = 0;

  /** One chain that ends with a directory, and its counts other than 0. */
  private record ChainUse(long number, Chain chain, NavigableMap<Integer, Long> counts) {}

  /** The cached, mutable row of one directory. */
  private static final class Directory {
    final List<ChainUse> uses = new ArrayList<>(1);
    long childCount;
  }

  private final KeyValueStore store;
  private final SequencedMap<Long, Chain> cachedChains = new LinkedHashMap<>();
  private final SequencedMap<FileId, Directory> cachedDirectories = new LinkedHashMap<>();
  private final SequencedMap<FileId, Directory> dirtyDirectories = new LinkedHashMap<>();

  public DirectoryTable(KeyValueStore store) {
    this.store = store;
  }

  /** Returns the number of {@code chain}, which has a reference or a vote. Null is the root. */
  long getNumber(@Nullable Chain chain) {
    return chain == null ? ROOT_NUMBER : getUse(chain).number();
  }

  Chain getChain(long number) throws IOException {
    Chain chain = cachedChains.get(number);
    if (chain == null) {
      byte[] value = store.getValue(Table.CHAINS.getKey(number));
      if (value == null) {
        throw new FormatException("chain " + number + " is missing");
      }
      RowReader row = new RowReader(value);
      long parentNumber = row.readNumber();
      Chain parent = parentNumber == ROOT_NUMBER ? null : getChain(parentNumber);
      chain = new Chain(parent, RecordRows.readLink(row, RecordRows.getHomePath(parent)));
      addToCache(cachedChains, number, chain);
    }
    return chain;
  }

  void addReferences(@Nullable Chain chain, int delta) {
    if (chain != null) {
      addCount(chain, REFERENCES, delta);
    }
  }

  /**
   * Adds or, with a {@code delta} of -1, removes the vote of a child at {@code childDistance}.
   * Returns whether it is the first or was the last such vote.
   */
  boolean addVotes(Chain chain, int childDistance, int delta) {
    long count = addCount(chain, childDistance + 1, delta);
    return count == 0 || count == delta;
  }

  /**
   * Counts a shown node with the resolved parent {@code id}. Returns whether {@link #hasChildren}
   * changes.
   */
  boolean addChildren(FileId id, int delta) {
    Directory directory = editDirectory(id);
    directory.childCount += delta;
    return directory.childCount == 0 || directory.childCount == delta;
  }

  boolean hasChildren(FileId id) {
    return getDirectory(id).childCount > 0;
  }

  /** Returns the position that the votes give {@code node}; null if it has none. */
  @Nullable NodePosition findImpliedPosition(NodeState node) {
    NavigableMap<Integer, List<Chain>> chainsByDistance = new TreeMap<>();
    for (ChainUse use : getDirectory(node.id()).uses) {
      Integer distance = use.counts().higherKey(REFERENCES);
      if (distance != null) {
        chainsByDistance.computeIfAbsent(distance, _ -> new ArrayList<>()).add(use.chain());
      }
    }
    Map.Entry<Integer, List<Chain>> nearest = chainsByDistance.firstEntry();
    return nearest == null
        ? null
        : NodePosition.ofImplied(node, nearest.getValue(), nearest.getKey());
  }

  /** Writes the counts, and deletes the unused chains. Call it after the entries are flushed. */
  public void flushCounts() {
    while (!dirtyDirectories.isEmpty()) {
      Map.Entry<FileId, Directory> dirty = dirtyDirectories.pollLastEntry();
      List<ChainUse> uses = dirty.getValue().uses;
      List<ChainUse> unused = uses.stream().filter(use -> use.counts().isEmpty()).toList();
      uses.removeIf(use -> use.counts().isEmpty());
      writeDirectory(dirty.getKey(), dirty.getValue());
      for (ChainUse use : unused) {
        store.deleteKey(Table.CHAINS.getKey(use.number()));
        cachedChains.remove(use.number());
        addReferences(use.chain().parent(), -1);
      }
    }
  }

  /** Call it after {@link #flushCounts}. */
  public void clearCache() {
    cachedChains.clear();
    cachedDirectories.clear();
  }

  private long addCount(Chain chain, int key, int delta) {
    ChainUse use = getUse(chain);
    editDirectory(chain.getNode());
    Long count =
        use.counts().merge(key, (long) delta, (old, _) -> old + delta == 0 ? null : old + delta);
    return count == null ? 0 : count;
  }

  private ChainUse getUse(Chain chain) {
    for (ChainUse use : getDirectory(chain.getNode()).uses.reversed()) {
      if (use.chain().equals(chain)) {
        return use;
      }
    }
    addReferences(chain.parent(), 1);
    RowWriter row = new RowWriter();
    row.writeNumber(getNumber(chain.parent()));
    RecordRows.writeLink(row, chain.link(), RecordRows.getHomePath(chain.parent()));
    ChainUse use = new ChainUse(allocateNumber(), chain, new TreeMap<>());
    store.putValue(Table.CHAINS.getKey(use.number()), row.toBytes());
    editDirectory(chain.getNode()).uses.add(use);
    return use;
  }

  private long allocateNumber() {
    byte[] key = Table.CHAINS.getStartKey();
    byte[] last = store.getValue(key);
    long number = (last == null ? ROOT_NUMBER : ByteBuffer.wrap(last).getLong()) + 1;
    store.putValue(key, ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    return number;
  }

  private Directory editDirectory(FileId id) {
    return dirtyDirectories.computeIfAbsent(id, this::getDirectory);
  }

  private Directory getDirectory(FileId id) {
    Directory directory = dirtyDirectories.getOrDefault(id, cachedDirectories.get(id));
    if (directory == null) {
      byte[] value = store.getValue(getKey(id));
      directory =
          value == null
              ? new Directory()
              : RowCodec.parseRow(() -> readDirectory(new RowReader(value)));
      addToCache(cachedDirectories, id, directory);
    }
    return directory;
  }

  private Directory readDirectory(RowReader row) throws IOException {
    Directory directory = new Directory();
    directory.uses.addAll(row.readList(this::readUse));
    directory.childCount = row.readNumber();
    return directory;
  }

  private void writeDirectory(FileId id, Directory directory) {
    if (directory.uses.isEmpty() && directory.childCount == 0) {
      store.deleteKey(getKey(id));
    } else {
      RowWriter row = new RowWriter();
      row.writeList(directory.uses, DirectoryTable::writeUse);
      row.writeNumber(directory.childCount);
      store.putValue(getKey(id), row.toBytes());
    }
  }

  private static void writeUse(RowWriter row, ChainUse use) {
    row.writeNumber(use.number());
    row.writeNumber(use.counts().size());
    use.counts()
        .forEach((key, count) -> {
          row.writeNumber(key);
          row.writeNumber(count);
        });
  }

  private ChainUse readUse(RowReader row) throws IOException {
    long number = row.readNumber();
    NavigableMap<Integer, Long> counts = new TreeMap<>();
    for (int remaining = row.readCount(); remaining > 0; remaining--) {
      counts.put(row.readInt(), row.readNumber());
    }
    return new ChainUse(number, getChain(number), counts);
  }

  /** A digest is shorter than most home paths. */
  private static byte[] getKey(FileId directory) {
    return Arrays.copyOf(
        Table.DIRECTORIES.getKey(VersionRows.hashNode(directory), ""), NODE_KEY_BYTES);
  }

  private static <K, V> void addToCache(SequencedMap<K, V> cache, K key, V value) {
    cache.putLast(key, value);
    if (cache.size() > MAX_CACHED_COUNT) {
      cache.pollFirstEntry();
    }
  }
}
