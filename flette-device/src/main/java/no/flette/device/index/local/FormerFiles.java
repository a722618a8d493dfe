package no.flette.device.index.local;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import no.flette.core.FileId;
import no.flette.device.index.rows.LocalFileRows;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;

/** A sample of the files that each recently replaced directory had, by path. */
public final class FormerFiles {
  private static final int MAX_DIRECTORY_COUNT = 2048;

  private final KeyValueStore store;
  private final Transactions transactions;
  private final NavigableMap<String, Map<String, Snapshot>> samplesByDirectory = new TreeMap<>();

  private final Set<FileId> deletedDirectories = new HashSet<>();

  FormerFiles(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  /** Reads the samples of the previous run, and returns their directories. */
  public List<String> loadSamples() {
    for (KeyValueStore.Row stored : Table.FORMER_FILES.scanAll(store)) {
      String directory = Table.readText(stored.key(), 1);
      RowReader row = new RowReader(stored.value(), directory);
      samplesByDirectory.put(
          directory,
          RowCodec.parseRow(() -> {
            Map<String, Snapshot> sample = new LinkedHashMap<>();
            while (row.hasRemaining()) {
              sample.put(row.readPath(), LocalFileRows.readSnapshot(row, null));
            }
            return sample;
          }));
    }
    return List.copyOf(samplesByDirectory.keySet());
  }

  /**
   * Returns the nodes of replaced directories. Their files imply them until they are deleted too.
   */
  public Set<FileId> getDeletedDirectories() {
    return deletedDirectories;
  }

  public boolean hasSample(String directory) {
    return samplesByDirectory.containsKey(directory);
  }

  public boolean isFull() {
    return samplesByDirectory.size() >= MAX_DIRECTORY_COUNT;
  }

  public void putSample(String directory, Map<String, Snapshot> snapshotsByPath) {
    samplesByDirectory.put(directory, snapshotsByPath);
    RowWriter row = new RowWriter(directory);
    snapshotsByPath.forEach((path, snapshot) -> {
      row.writePath(path);
      LocalFileRows.writeSnapshot(row, snapshot, null);
    });
    store.putValue(Table.FORMER_FILES.getKey(directory), row.toBytes());
    transactions.markDirty();
  }

  /** Returns an empty map if {@code directory} has no sample. */
  public Map<String, Snapshot> getSample(String directory) {
    return samplesByDirectory.getOrDefault(directory, Map.of());
  }

  /** Does nothing if {@code directory} has another sample than {@code snapshotsByPath}. */
  public void removeSample(String directory, Map<String, Snapshot> snapshotsByPath) {
    if (samplesByDirectory.remove(directory, snapshotsByPath)) {
      store.deleteKey(Table.FORMER_FILES.getKey(directory));
      transactions.markDirty();
    }
  }

  /** Returns the replaced directories below {@code root}, children first. */
  public List<String> listSubdirectories(String root) {
    // '0' is the successor of the separator.
    return List.copyOf(samplesByDirectory.subMap(root + "/", root + "0").keySet()).reversed();
  }
}
