package no.flette.device.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import no.flette.core.Dot;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.device.index.migration.IndexMigration;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFileRows;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.proto.MetadataProto;
import no.flette.device.work.QueueBudgets;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.RowChecksums;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The fixtures of the releases cover the old encodings. This covers a migration that is
 * interrupted.
 */
class IndexMigrationTest {
  private static final int LINK_COUNT = 3000;
  private static final long REPLICA_ID = 7;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("device");

  /** Each pass over the old entries has two commits, and the small tables have one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void migrationFinishesAfterACrash(int commitCount) throws IOException {
    writeOldIndex();
    try (KeyValueStore store = openStore()) {
      assertThatThrownBy(() -> openIndex(failAfterCommits(store, commitCount))).hasMessage("crash");
    }

    KeyValueStore store = openStore();
    FolderIndex index = openIndex(store);

    assertThat(index.getCount(Counter.FILES)).isEqualTo(LINK_COUNT);
    assertThat(index.getCount(Counter.PUBLISHED)).isEqualTo(LINK_COUNT);
    assertThat(index.getEntry("d").childCount()).isEqualTo(LINK_COUNT);
    assertThat(index.listChildren("d")).hasSize(LINK_COUNT).allMatch(Entry::isSettled);
    assertThat(Table.LEGACY_ENTRIES.scanAll(store)).isEmpty();
    assertThat(Table.MIGRATION.scanAll(store)).isEmpty();
  }

  @Test
  void unverifiedSavesOfVersion9AreNoEvictedFiles() throws IOException {
    writeOldIndex();
    KeyValueStore store = openStore();
    putRow(store, Table.EVICTED_FILES.getKey(".flette/files/0/save"), new byte[0]);
    CompletableFuture<Void> expiry =
        openIndex(store)
            .getOnDemandTable()
            .expireEvictedFiles(node.getEnvironment().scheduler(), 0);
    world.runUntil(expiry::isDone, Duration.ofSeconds(1));
    assertThat(Table.EVICTED_FILES.scanAll(store)).isEmpty();
  }

  private void writeOldIndex() throws IOException {
    try (KeyValueStore store = openStore()) {
      putRow(
          store,
          Table.METADATA.getStartKey(),
          MetadataProto.newBuilder()
              .setFormatVersion(9)
              .putCounters("FILES", LINK_COUNT)
              .build()
              .toByteArray());
      for (int counter = 1; counter <= LINK_COUNT; counter++) {
        putRow(
            store,
            Table.LEGACY_ENTRIES.getKey(PathKeys.getIndexKey("d/" + counter)),
            encodeOldLink(counter));
      }
      store.commitWrites();
    }
  }

  /** Returns the entry of an installed symbolic link in index version 9. */
  private static byte[] encodeOldLink(int counter) {
    RowWriter row = new RowWriter();
    row.writeNumber(1); // The version count.
    VersionRows.writeDot(row, new Dot(REPLICA_ID, counter));
    row.writeText("author");
    LongStream.of(0, 0, 0, 1).forEach(row::writeNumber); // The time, rank, holders and kind.
    row.writeText("target");
    LongStream.of(0, 0, 3).forEach(row::writeNumber); // The flags, child count and local flags.
    LocalFileRows.writeSnapshot(row, Snapshot.ofItem(new Item.Symlink("target")), null);
    row.writeNumber(0); // The copy count.
    return row.toBytes();
  }

  private static KeyValueStore failAfterCommits(KeyValueStore store, int commitCount) {
    AtomicInteger remainingCount = new AtomicInteger(commitCount);
    return (KeyValueStore)
        Proxy.newProxyInstance(
            KeyValueStore.class.getClassLoader(),
            new Class<?>[] {KeyValueStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("commitWrites")
                  && remainingCount.getAndDecrement() == 0) {
                throw new IllegalStateException("crash");
              }
              return method.invoke(store, arguments);
            });
  }

  private static void putRow(KeyValueStore store, byte[] key, byte[] value) {
    store.putValue(key, RowChecksums.appendChecksum(key, value));
  }

  private KeyValueStore openStore() throws IOException {
    return node.getStores().openStore("index");
  }

  private FolderIndex openIndex(KeyValueStore store) throws IOException {
    return new FolderIndex(
        node.getEnvironment().scheduler(),
        store,
        QueueBudgets.createDefault().cachedEntries(),
        IndexMigration.createMigration(node.getEnvironment().clock()));
  }
}
