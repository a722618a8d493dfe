package no.flette.platform.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the files of the real store is reported, and never read as an older state. */
class StoreDamageTest {
  private static final String NAME = "store";
  private static final int ROW_COUNT = 300;
  private static final int PAGE_BYTES = 4096;
  private static final byte[] END_KEY = {-1};

  @TempDir Path directory;
  private KeyValueStore.Factory factory;

  @BeforeEach
  void createStore() throws IOException {
    factory = SqliteStore.createCompactingFactory(directory);
    writeRows(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-log0", "-synced"})
  void truncatedOrLostFileIsDamage(String suffix) throws IOException {
    writeRows(2);
    byte[] content = Files.readAllBytes(getPath(suffix));
    Files.write(getPath(suffix), Arrays.copyOf(content, content.length / 2));
    assertOpenReportsDamage();
    Files.delete(getPath(suffix));
    assertOpenReportsDamage();

    factory.deleteStore(NAME);
    assertThat(directory).isEmptyDirectory();
    assertThat(readRows()).isEmpty();
  }

  /** The logs alone would give every row, and hide that a user has removed the database. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostDatabaseBesideAnUnflushedLogIsDamage(boolean isEmptied) throws IOException {
    Files.delete(getPath(""));
    if (isEmptied) {
      Files.createFile(getPath(""));
    }
    assertOpenReportsDamage();
    assertOpenReportsDamage();
    assertThat(factory.salvageRows(NAME, new byte[0], END_KEY)).hasSize(ROW_COUNT);
  }

  @Test
  void flippedBitInTheLogIsDamageAndTheOtherCommitsAreSalvaged() throws IOException {
    writeRows(2);
    byte[] log = Files.readAllBytes(getPath("-log0"));
    log[log.length / 2] ^= 1;
    Files.write(getPath("-log0"), log);
    assertOpenReportsDamage();
    assertThat(factory.salvageRows(NAME, new byte[0], END_KEY))
        .hasSize(ROW_COUNT)
        .filteredOn(row -> row.value()[0] == 2)
        .hasSize(ROW_COUNT - 1);
  }

  @Test
  void everyStalePageIsDamageOrHarmless() throws IOException {
    writeRows(2);
    byte[] older = Files.readAllBytes(getPath(""));
    assertThat(readRows()).hasSize(ROW_COUNT);
    byte[] newer = Files.readAllBytes(getPath(""));
    int damageCount = 0;
    for (int offset = 0; offset < older.length; offset += PAGE_BYTES) {
      byte[] mixed = newer.clone();
      System.arraycopy(older, offset, mixed, offset, PAGE_BYTES);
      Files.write(getPath(""), mixed);
      try {
        assertThat(readRows()).hasSize(ROW_COUNT).allMatch(row -> row.value()[0] == 2);
      } catch (StoreDamagedException _) {
        damageCount++;
      }
    }
    // Only the schema's page is the same in both.
    assertThat(damageCount).isEqualTo(older.length / PAGE_BYTES - 1);
  }

  @Test
  void lostRowIsFoundAtTheOpenOrInTheBackground() throws Exception {
    writeRows(2);
    executeSql("DELETE FROM entries WHERE key = x'00000007'");
    assertOpenReportsDamage();

    factory = new SqliteFactory(directory, false, 0);
    try (KeyValueStore store = factory.openStore(NAME)) {
      assertThatThrownBy(
              () -> {
                for (int attempt = 0; attempt < 6000; attempt++) {
                  store.commitWrites();
                  Thread.sleep(10);
                }
              })
          .hasCauseInstanceOf(StoreDamagedException.class);
    }
    assertOpenReportsDamage();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM entries WHERE key = x'00000007'",
        "UPDATE entries SET value = x'00' WHERE key = x'00000007'",
        "INSERT INTO entries VALUES (x'0000000700', x'00')"
      })
  void damageToAnOpenStoreFailsTheFirstAccessToItsRange(String sql) throws Exception {
    byte[] key = {0, 0, 0, 7};
    List<ThrowingConsumer<KeyValueStore>> accesses =
        List.of(
            store -> store.getValue(key),
            store -> store.scanRows(key, END_KEY, 2),
            store -> {
              // Each commit starts a flush, and waits for the previous one.
              for (int commit = 0; commit < 2; commit++) {
                store.putValue(key, new byte[16 << 20]);
                store.commitWrites();
              }
            });
    for (ThrowingConsumer<KeyValueStore> access : accesses) {
      try (KeyValueStore store = factory.openStore(NAME)) {
        executeSql(sql);
        assertThatThrownBy(() -> access.accept(store))
            .hasCauseInstanceOf(StoreDamagedException.class);
      }
      assertOpenReportsDamage();
      factory.deleteStore(NAME);
      writeRows(1);
    }
  }

  @Test
  void writesOnBothSidesOfTheScanKeepTheDigestValid() throws IOException {
    byte[] first = {1};
    byte[] second = {2};
    RowDigest digest = new RowDigest(0);
    digest.replaceRow(first, null, first);
    digest.replaceRow(second, null, first);
    digest.scanRow(new KeyValueStore.Row(first, first));
    digest.replaceRow(first, first, null);
    digest.replaceRow(second, first, second);
    assertThatThrownBy(digest::finishScan).isInstanceOf(StoreDamagedException.class);
    digest.scanRow(new KeyValueStore.Row(second, second));
    digest.finishScan();
  }

  @Test
  void backupOverAnOpenStoreFailsTheNextSync() throws IOException {
    byte[] backup = Files.readAllBytes(getPath("-synced"));
    writeRows(2);
    try (KeyValueStore store = factory.openStore(NAME)) {
      Files.write(getPath("-synced"), backup);
      assertThatThrownBy(store::syncCommits).isInstanceOf(StoreDamagedException.class);
    }
    assertOpenReportsDamage();
  }

  @Test
  void storeOfVersionOneKeepsItsDatabaseAndLog() throws Exception {
    try (KeyValueStore store = factory.openStore(NAME)) {
      store.putValue(new byte[] {1}, new byte[0]);
      store.commitWrites();
    }
    executeSql("ALTER TABLE progress DROP COLUMN row_digest");
    executeSql("PRAGMA user_version = 1");
    Files.delete(getPath("-synced"));
    assertThat(readRows()).hasSize(ROW_COUNT + 1);
    assertThat(readRows()).hasSize(ROW_COUNT + 1);
  }

  /** Leaves the previous rows in the database, and one commit per row in the first log. */
  private void writeRows(int generation) throws IOException {
    try (KeyValueStore store = factory.openStore(NAME)) {
      for (int index = 0; index < ROW_COUNT; index++) {
        store.putValue(
            ByteBuffer.allocate(Integer.BYTES).putInt(index).array(),
            Arrays.copyOf(new byte[] {(byte) generation}, 100));
        store.commitWrites();
      }
    }
  }

  private List<KeyValueStore.Row> readRows() throws IOException {
    try (KeyValueStore store = factory.openStore(NAME)) {
      return store.scanRows(new byte[0], END_KEY, Integer.MAX_VALUE);
    }
  }

  private void assertOpenReportsDamage() {
    assertThatThrownBy(() -> factory.openStore(NAME).close())
        .isInstanceOf(StoreDamagedException.class);
  }

  private void executeSql(String sql) throws SQLException {
    try (var connection = DriverManager.getConnection("jdbc:sqlite:" + getPath("").toUri());
        var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private Path getPath(String suffix) {
    return directory.resolve(NAME + ".db" + suffix);
  }
}
