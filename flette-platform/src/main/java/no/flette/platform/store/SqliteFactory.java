package no.flette.platform.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import no.flette.platform.fs.FileSystems;

/**
 * Opens, salvages and deletes the {@link SqliteStore}s in one directory.
 *
 * @param maxVerifiedOpenBytes a larger database is verified after the open instead of during it.
 *     Without a limit, every read is verified too.
 */
record SqliteFactory(Path directory, boolean isCompacting, long maxVerifiedOpenBytes)
    implements KeyValueStore.Factory {
  private static final String LOCK_SUFFIX = "-lock";

  @Override
  public KeyValueStore openStore(String name) throws IOException {
    Path path = getPath(name, "");
    FileChannel lock = null;
    StoreLog log = null;
    SqliteDatabase database = null;
    try {
      createDurableDirectory(directory);
      lock = lockFile(getPath(name, LOCK_SUFFIX));
      long version = SqliteDatabase.readFormatVersion(path);
      // The watermark is durable before the database gets the format that requires it.
      log =
          new StoreLog(
              FileSystems.openRoot(directory),
              path.getFileName().toString(),
              version == SqliteDatabase.FORMAT_VERSION);
      // The schema is durable before the first commit. A replay would hide the database's removal.
      if (version == 0 && log.hasRecords()) {
        throw new StoreDamagedException("the database is missing or empty, but its log is not");
      }
      database = new SqliteDatabase(path);
      WriteBuffer recovered = log.recoverCommits(database.readFlushedCommit());
      boolean isVerified = Files.size(path) <= maxVerifiedOpenBytes;
      if (maxVerifiedOpenBytes == Long.MAX_VALUE) {
        database.startVerifiedReads(path);
      } else {
        while (isVerified && database.verifySlice()) {}
      }
      // Also without recovered writes: a killed flush may have left its transaction unsynced.
      database.flushBuffer(recovered, log.getLastCommit());
      log.finishRecovery();
      return new SqliteStore(path, isCompacting, isVerified, lock, log, database);
    } catch (IOException | SQLException e) {
      try (var _ = lock;
          var _ = log;
          var _ = database) {
        throw SqliteStore.describeFailure(path, e);
      } catch (SQLException closeFailure) {
        throw SqliteStore.describeFailure(path, closeFailure);
      }
    }
  }

  @Override
  public List<KeyValueStore.Row> salvageRows(String name, byte[] fromKey, byte[] toKey)
      throws IOException {
    List<ByteBuffer> logs = new ArrayList<>();
    for (String suffix : StoreLog.SUFFIXES) {
      String fileName = getPath(name, suffix).getFileName().toString();
      try {
        logs.add(
            ByteBuffer.wrap(StoreFiles.readIfExists(FileSystems.openRoot(directory), fileName)));
      } catch (StoreDamagedException _) {
        // The other files can still have rows.
      }
    }
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    SqliteDatabase.salvageRange(getPath(name, ""), fromKey, toKey)
        .forEach(row -> rows.put(row.key(), row.value()));
    rows.putAll(CommitRecord.salvageLogs(logs).getEntries());
    return rows.subMap(fromKey, toKey).entrySet().stream()
        .filter(row -> !WriteBuffer.isTombstone(row.getValue()))
        .map(row -> new KeyValueStore.Row(row.getKey(), row.getValue()))
        .toList();
  }

  @Override
  public void deleteStore(String name) throws IOException {
    // Without its watermark, a partly deleted store counts as damaged.
    for (List<String> suffixes :
        List.of(
            List.of(SyncWatermark.SUFFIX),
            StoreLog.SUFFIXES,
            List.of("", "-wal", "-shm", LOCK_SUFFIX))) {
      for (String suffix : suffixes) {
        Files.deleteIfExists(getPath(name, suffix));
      }
      FileSystems.openRoot(directory).syncPaths(List.of(""));
    }
  }

  private Path getPath(String name, String suffix) {
    return directory.resolve(name + ".db" + suffix);
  }

  private static FileChannel lockFile(Path path) throws IOException {
    FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      return channel;
    } catch (OverlappingFileLockException e) {
      channel.close();
      throw new IOException("the store is already open: " + path + " is locked", e);
    }
  }

  private static void createDurableDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurableDirectory(parent);
      Files.createDirectories(directory);
      FileSystems.openRoot(parent).syncPaths(List.of(""));
    }
  }
}
