package no.flette.platform.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SqliteStoreTest extends KeyValueStoreContract {
  @TempDir Path directory;

  @Override
  protected KeyValueStore.Factory getFactory() {
    return SqliteStore.createFactory(getStoreDirectory());
  }

  @Test
  void tornUnsyncedRecordEndsRecovery() throws IOException {
    byte[] log = concatenateParts(encodeCommit(1), encodeCommit(2), encodeCommit(3));
    assertThat(recoverLogs("torn", Arrays.copyOf(log, log.length - 1), new byte[0])).isEqualTo(2);
  }

  @Test
  void recoveryJoinsBothLogsInEitherOrder() throws IOException {
    byte[] older = concatenateParts(encodeCommit(1), encodeCommit(2));
    assertThat(recoverLogs("forward", older, encodeCommit(3))).isEqualTo(3);
    assertThat(recoverLogs("backward", encodeCommit(3), older)).isEqualTo(3);
  }

  @Test
  void commitsAfterAGapAreDroppedPermanently() throws IOException {
    assertThat(recoverLogs("gap", encodeCommit(1), encodeCommit(3))).isEqualTo(1);
    try (KeyValueStore reopened = getFactory().openStore("gap")) {
      reopened.putValue(new byte[] {2}, new byte[0]);
      reopened.commitWrites();
    }
    try (KeyValueStore reopened = getFactory().openStore("gap")) {
      assertThat(reopened.getValue(new byte[] {3})).isNull();
    }
  }

  @Test
  void logsStayBoundedUnderConstantWrites() throws IOException {
    for (int index = 0; index < 1500; index++) {
      store.putValue(new byte[] {(byte) (index % 50)}, new byte[64 << 10]);
      store.commitWrites();
      for (String suffix : new String[] {"-wal", "-log0", "-log1"}) {
        assertThat(Files.size(getStoreDirectory().resolve("store.db" + suffix)))
            .isLessThan(17 << 20);
      }
    }
  }

  @Test
  void releasingMemoryFlushesOnlyCommittedWrites() throws IOException {
    try (KeyValueStore idle = getFactory().openStore("idle")) {
      idle.putValue(new byte[] {1}, new byte[100 << 10]);
      idle.commitWrites();
      idle.releaseMemory();
      assertThat(idle.getValue(new byte[] {1})).hasSize(100 << 10);
      idle.putValue(new byte[] {2}, new byte[100 << 10]);
      idle.releaseMemory();
    }
    assertThat(getStoreDirectory().resolve("idle.db-log0")).isEmptyFile();
    try (KeyValueStore reopened = getFactory().openStore("idle")) {
      assertThat(reopened.getValue(new byte[] {1})).hasSize(100 << 10);
      assertThat(reopened.getValue(new byte[] {2})).isNull();
    }
  }

  @Test
  void idleStoreIsCompactedAndKeepsItsRows() throws IOException {
    KeyValueStore.Factory factory = SqliteStore.createCompactingFactory(getStoreDirectory());
    try (KeyValueStore sparse = factory.openStore("sparse")) {
      for (int valueBytes : new int[] {400, 100}) {
        for (int index = 0; index < 20_000; index++) {
          sparse.putValue(
              ByteBuffer.allocate(Integer.BYTES).putInt(index).array(), new byte[valueBytes]);
        }
        sparse.commitWrites();
      }
    }
    try (KeyValueStore idle = factory.openStore("sparse")) {
      idle.releaseMemory();
      assertThat(idle.scanRows(new byte[0], new byte[] {1}, Integer.MAX_VALUE)).hasSize(20_000);
    }

    assertThat(Files.size(getStoreDirectory().resolve("sparse.db"))).isLessThan(20_000 * 120);
    try (KeyValueStore reopened = factory.openStore("sparse")) {
      assertThat(reopened.scanRows(new byte[0], new byte[] {1}, Integer.MAX_VALUE)).hasSize(20_000);
    }
  }

  @Test
  void rejectsSecondOpenUnknownVersionAndForeignFile() throws Exception {
    assertThatIOException()
        .isThrownBy(() -> getFactory().openStore("store"))
        .withMessageContaining("already open");
    Path newer = getStoreDirectory().resolve("newer.db");
    try (var connection = DriverManager.getConnection("jdbc:sqlite:" + newer.toUri());
        var statement = connection.createStatement()) {
      statement.execute("PRAGMA user_version = 99");
    }
    assertThatIOException()
        .isThrownBy(() -> getFactory().openStore("newer"))
        .withMessageContainingAll("newer.db", "format version 99");
    Files.writeString(getStoreDirectory().resolve("text.db"), "text".repeat(1000));
    assertThatIOException()
        .isThrownBy(() -> getFactory().openStore("text"))
        .withMessageContainingAll("text.db", "not a database");
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void killedProcessKeepsEveryCommitAndLeavesNoLibraryCopy() throws Exception {
    Path temporary = Files.createDirectory(directory.resolve("tmp"));
    Process writer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + temporary,
                "-cp",
                System.getProperty("java.class.path"),
                CommitWriter.class.getName(),
                getStoreDirectory().toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    int reportedCount = 20_000;
    try {
      assertThat(writer.getInputStream().readNBytes(reportedCount)).hasSize(reportedCount);
    } finally {
      writer.destroyForcibly().waitFor();
    }
    assertThat(temporary).isEmptyDirectory();
    try (KeyValueStore recovered = getFactory().openStore("killed")) {
      int commitCount = ByteBuffer.wrap(recovered.getValue(new byte[] {-1})).getInt();
      assertThat(commitCount).isGreaterThanOrEqualTo(reportedCount);
      assertThat(recovered.scanRows(new byte[0], new byte[] {-1}, Integer.MAX_VALUE))
          .hasSize(commitCount);
    }
  }

  /** Commits a row and a counter, then prints one byte, until it is killed. */
  static final class CommitWriter {
    public static void main(String[] arguments) throws IOException {
      KeyValueStore store = SqliteStore.createFactory(Path.of(arguments[0])).openStore("killed");
      for (int count = 1; !System.out.checkError(); count++) {
        byte[] encodedCount = ByteBuffer.allocate(4).putInt(count).array();
        store.putValue(encodedCount, new byte[200]);
        store.putValue(new byte[] {-1}, encodedCount);
        store.commitWrites();
        System.out.print('.');
      }
    }
  }

  /** Has characters that are special in a JDBC URL. */
  private Path getStoreDirectory() {
    return directory.resolve("state/Bjørn's #1 100%");
  }

  /** Opens a store from the given logs and returns its row count. */
  private int recoverLogs(String name, byte[] firstLog, byte[] secondLog) throws IOException {
    getFactory().openStore(name).close();
    Files.write(getStoreDirectory().resolve(name + ".db-log0"), firstLog);
    Files.write(getStoreDirectory().resolve(name + ".db-log1"), secondLog);
    try (KeyValueStore recovered = getFactory().openStore(name)) {
      return recovered.scanRows(new byte[0], new byte[] {-1}, 10).size();
    }
  }

  private static byte[] encodeCommit(int commitNumber) {
    var record = new CommitRecord();
    record.addWrite(new byte[] {(byte) commitNumber}, new byte[] {1});
    ByteBuffer bytes = record.encodeRecord(commitNumber);
    byte[] encoded = new byte[bytes.remaining()];
    bytes.get(encoded);
    return encoded;
  }

  private static byte[] concatenateParts(byte[]... parts) {
    var output = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(output::writeBytes);
    return output.toByteArray();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readingTheBirthTimeKeepsTheDatabaseLock() throws IOException {
    Object inode = Files.getAttribute(getStoreDirectory().resolve("store.db"), "unix:ino");
    String lockPattern =
        ".* POSIX .* %d \\S+:%s .*".formatted(ProcessHandle.current().pid(), inode);
    assertThat(Files.readAllLines(Path.of("/proc/locks")))
        .anyMatch(line -> line.matches(lockPattern));
    var _ = store.readBirthNanos();
    assertThat(store.readInode()).isEqualTo(inode);
    assertThat(Files.readAllLines(Path.of("/proc/locks")))
        .anyMatch(line -> line.matches(lockPattern));
  }
}
