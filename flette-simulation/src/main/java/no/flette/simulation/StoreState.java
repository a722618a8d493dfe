package no.flette.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import no.flette.platform.store.StoreDamagedException;
import org.jspecify.annotations.Nullable;

/** The rows of a key-value store, with an undo log that reaches back to the last sync. */
final class StoreState {
  /** Precedes every simulated time, unless the store was restored. */
  long birthNanos = 1;

  long inode = 1;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Undo(byte[] key, byte @Nullable [] previousValue) {}

  final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final List<List<Undo>> unsyncedCommits = new ArrayList<>();
  final TreeSet<byte[]> lostKeys = new TreeSet<>(Arrays::compareUnsigned);
  boolean isDamaged;
  private List<Undo> transaction = new ArrayList<>();

  /** Sets the value of {@code key}, or deletes the row if {@code value} is null. */
  void writeValue(byte[] key, byte @Nullable [] value) {
    transaction.add(new Undo(key, setRow(key, value)));
  }

  void requireIntact(String name) throws StoreDamagedException {
    if (isDamaged) {
      throw new StoreDamagedException("store " + name + " is damaged");
    }
  }

  void loseRows(Predicate<byte[]> isLost) {
    syncCommits();
    rows.keySet().stream().filter(isLost).forEach(lostKeys::add);
    lostKeys.forEach(rows::remove);
  }

  void commitWrites() {
    if (!transaction.isEmpty()) {
      unsyncedCommits.add(transaction);
      transaction = new ArrayList<>();
    }
  }

  void rollBack() {
    undoWrites(transaction);
    transaction.clear();
  }

  void syncCommits() {
    unsyncedCommits.clear();
  }

  void losePower(RandomGenerator random) {
    rollBack();
    int keptCount = random.nextBoolean() ? 0 : random.nextInt(unsyncedCommits.size() + 1);
    while (unsyncedCommits.size() > keptCount) {
      undoWrites(unsyncedCommits.removeLast());
    }
    syncCommits();
  }

  StoreState copyCommitted() {
    StoreState copy = new StoreState();
    copy.rows.putAll(rows);
    copy.lostKeys.addAll(lostKeys);
    copy.isDamaged = isDamaged;
    copy.inode = inode + 1;
    copy.undoWrites(transaction);
    return copy;
  }

  private void undoWrites(List<Undo> writes) {
    writes.reversed().forEach(write -> setRow(write.key, write.previousValue));
  }

  private byte @Nullable [] setRow(byte[] key, byte @Nullable [] value) {
    return value == null ? rows.remove(key) : rows.put(key, value);
  }
}
