package no.flette.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.StoreDamagedException;
import no.flette.simulation.OperationHook.Operation;
import org.jspecify.annotations.Nullable;

/** One process's handle on a store. Arrays are copied in both directions, as a database would. */
final class SimulatedStore implements KeyValueStore, SimulatedProcess.Resource {
  private final SimulatedProcess process;
  private final String name;
  private final StoreState state;
  private boolean isClosed;

  SimulatedStore(SimulatedProcess process, String name, StoreState state) {
    this.process = process;
    this.name = name;
    this.state = state;
    process.addResource(this);
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    requireOpen();
    checkDamage(state.lostKeys.contains(key));
    byte[] value = state.rows.get(key);
    return value == null ? null : value.clone();
  }

  @Override
  public List<Row> scanRows(byte[] fromKey, byte[] toKey, int limit) {
    requireOpen();
    List<Row> rows = new ArrayList<>();
    for (Map.Entry<byte[], byte[]> row : state.rows.tailMap(fromKey).entrySet()) {
      if (rows.size() >= limit || Arrays.compareUnsigned(row.getKey(), toKey) >= 0) {
        break;
      }
      rows.add(new Row(row.getKey().clone(), row.getValue().clone()));
    }
    byte[] lostKey = state.lostKeys.ceiling(fromKey);
    byte[] endKey = rows.size() < limit || rows.isEmpty() ? toKey : rows.getLast().key();
    checkDamage(lostKey != null && Arrays.compareUnsigned(lostKey, endKey) < 0);
    return rows;
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    requireOpen();
    state.writeValue(key.clone(), value.clone());
  }

  @Override
  public void deleteKey(byte[] key) {
    requireOpen();
    state.writeValue(key.clone(), null);
  }

  @Override
  public void commitWrites() {
    requireOpen();
    try {
      state.requireIntact(name);
      process.beforeOperation(Operation.STORE_COMMIT, name, "");
    } catch (IOException e) {
      state.rollBack();
      throw new UncheckedIOException(e);
    }
    state.commitWrites();
  }

  @Override
  public void syncCommits() throws IOException {
    process.beforeOperation(Operation.STORE_SYNC, name, "");
    if (isClosed) {
      throw createClosedException();
    }
    state.syncCommits();
  }

  @Override
  public void markDamaged() {
    process.requireAlive();
    state.isDamaged = true;
  }

  @Override
  public void close() {
    process.removeResource(this);
    releaseResource(false);
  }

  @Override
  public void releaseResource(boolean isPowerLoss) {
    if (!isClosed) {
      isClosed = true;
      state.rollBack();
    }
  }

  private void checkDamage(boolean hasLostRow) {
    if (hasLostRow) {
      markDamaged();
      throw new UncheckedIOException(new StoreDamagedException("store " + name + " lost a row"));
    }
  }

  private void requireOpen() {
    process.requireAlive();
    if (isClosed) {
      throw new UncheckedIOException(createClosedException());
    }
  }

  private IOException createClosedException() {
    return new IOException("store " + name + " is closed");
  }

  @Override
  public long readBirthNanos() {
    return state.birthNanos;
  }

  @Override
  public long readInode() {
    return state.inode;
  }
}
