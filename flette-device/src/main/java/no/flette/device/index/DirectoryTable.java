package no.flette.device.index;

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
final class DirectoryTable {
  private static final int MAX_CACHED_COUNT = 2048;
  private static final int NODE_KEY_BYTES = 1 + 16;
  private static final long ROOT_NUMBER = 0;

  /** The key of the count of references. That of votes is the distance that they imply, from 1. */
  private static final int REFERENCES = 0;

  /** One chain that ends with a directory, and its counts other than 0. */
  private record ChainUse(long number, Chain chain, NavigableMap<Integer, Long> counts) {}

  private final KeyValueStore store;
  private final SequencedMap<Long, Chain> cachedChains = new LinkedHashMap<>();
  private final SequencedMap<FileId, List<ChainUse>> cachedUses = new LinkedHashMap<>();
  private final SequencedMap<FileId, List<ChainUse>> dirtyUses = new LinkedHashMap<>();

  DirectoryTable(KeyValueStore store) {
    this.store = store;
  }

  /** Returns the number of {@code chain}, which has a reference or a vote. Null is the root. */
  long getNumber(@Nullable Chain chain) {
    return chain == null ? ROOT_NUMBER : getUse(chain).number();
  }

  /** Returns null for the number of the root. */
  @Nullable Chain findChain(long number) throws IOException {
    return number == ROOT_NUMBER ? null : getChain(number);
  }

  Chain getChain(long number) throws IOException {
    Chain chain = cachedChains.get(number);
    if (chain == null) {
      byte[] value = store.getValue(Table.CHAINS.getKey(number));
      if (value == null) {
        throw new FormatException("chain " + number + " is missing");
      }
      RowReader row = new RowReader(value);
      Chain parent = findChain(row.readNumber());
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

  /** Returns the position that the votes give {@code node}; null if it has none. */
  @Nullable NodePosition findImpliedPosition(NodeState node) {
    NavigableMap<Integer, List<Chain>> chainsByDistance = new TreeMap<>();
    for (ChainUse use : listUses(node.id())) {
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
  void flushCounts() {
    while (!dirtyUses.isEmpty()) {
      Map.Entry<FileId, List<ChainUse>> dirty = dirtyUses.pollLastEntry();
      List<ChainUse> uses = dirty.getValue();
      List<ChainUse> unused = uses.stream().filter(use -> use.counts().isEmpty()).toList();
      uses.removeIf(use -> use.counts().isEmpty());
      writeUses(dirty.getKey(), uses);
      for (ChainUse use : unused) {
        store.deleteKey(Table.CHAINS.getKey(use.number()));
        cachedChains.remove(use.number());
        addReferences(use.chain().parent(), -1);
      }
    }
  }

  /** Call it after {@link #flushCounts}. */
  void clearCache() {
    cachedChains.clear();
    cachedUses.clear();
  }

  private long addCount(Chain chain, int key, int delta) {
    ChainUse use = getUse(chain);
    dirtyUses.put(chain.getNode(), listUses(chain.getNode()));
    Long count =
        use.counts().merge(key, (long) delta, (old, _) -> old + delta == 0 ? null : old + delta);
    return count == null ? 0 : count;
  }

  private ChainUse getUse(Chain chain) {
    for (ChainUse use : listUses(chain.getNode()).reversed()) {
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
    List<ChainUse> uses = listUses(chain.getNode());
    uses.add(use);
    dirtyUses.put(chain.getNode(), uses);
    return use;
  }

  private long allocateNumber() {
    byte[] key = Table.CHAINS.getStartKey();
    byte[] last = store.getValue(key);
    long number = (last == null ? ROOT_NUMBER : ByteBuffer.wrap(last).getLong()) + 1;
    store.putValue(key, ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    return number;
  }

  /** The result is the cached, mutable list. */
  private List<ChainUse> listUses(FileId directory) {
    List<ChainUse> uses = dirtyUses.getOrDefault(directory, cachedUses.get(directory));
    if (uses == null) {
      byte[] value = store.getValue(getKey(directory));
      uses =
          new ArrayList<>(
              value == null
                  ? List.of()
                  : RowCodec.parseRow(() -> new RowReader(value).readList(this::readUse)));
      addToCache(cachedUses, directory, uses);
    }
    return uses;
  }

  private void writeUses(FileId directory, List<ChainUse> uses) {
    if (uses.isEmpty()) {
      store.deleteKey(getKey(directory));
    } else {
      RowWriter row = new RowWriter();
      row.writeList(uses, DirectoryTable::writeUse);
      store.putValue(getKey(directory), row.toBytes());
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
