package no.flette.platform.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import no.flette.platform.fs.FileSystem;

/**
 * The commits that a store's database may not hold yet: two files that alternate, and a {@link
 * SyncWatermark}. Confined to the event loop, except {@link #syncCommits} and {@link #markDamaged}.
 */
final class StoreLog implements Closeable {
  static final List<String> SUFFIXES = List.of("-log0", "-log1");

  private final SyncWatermark watermark;
  private final WriteAheadLog firstLog;
  private final WriteAheadLog secondLog;
  private WriteAheadLog activeLog;
  private volatile long lastCommit;

  /** Opens or creates the files. If {@code hasWatermark}, a missing watermark is damage. */
  StoreLog(FileSystem files, String storeName, boolean hasWatermark) throws IOException {
    watermark = new SyncWatermark(files, storeName, hasWatermark);
    firstLog = new WriteAheadLog(files, storeName + SUFFIXES.getFirst());
    try {
      secondLog = new WriteAheadLog(files, storeName + SUFFIXES.getLast());
    } catch (IOException e) {
      firstLog.close();
      throw e;
    }
    activeLog = firstLog;
  }

  /**
   * Returns the writes of the gapless run of commits after {@code flushedCommit}. The caller makes
   * them durable in the database, and then calls {@link #finishRecovery}.
   *
   * @throws StoreDamagedException if the run ends before a commit that was durable
   */
  WriteBuffer recoverCommits(long flushedCommit) throws IOException {
    var recovered = new WriteBuffer();
    ByteBuffer firstRecords = firstLog.readAll();
    long commitNumber = flushedCommit;
    // Either log can be the older one.
    for (ByteBuffer records : List.of(firstRecords, secondLog.readAll(), firstRecords)) {
      commitNumber = CommitRecord.replayLog(records, commitNumber, recovered);
    }
    if (commitNumber < watermark.getCommitNumber()) {
      throw new StoreDamagedException(
          "commit %d was durable, but the intact commits end at %d"
              .formatted(watermark.getCommitNumber(), commitNumber));
    }
    lastCommit = commitNumber;
    // This also makes the directory entries of new logs durable.
    watermark.syncFile();
    return recovered;
  }

  /** Erases the recovered commits and the unsynced ones after a gap. */
  void finishRecovery() throws IOException {
    releaseLog(firstLog, lastCommit);
    secondLog.clearLog();
  }

  boolean hasRecords() {
    return !firstLog.isEmpty() || !secondLog.isEmpty();
  }

  long getLastCommit() {
    return lastCommit;
  }

  /** Returns the size of the record in bytes. */
  int appendCommit(CommitRecord transaction) throws IOException {
    long commitNumber = lastCommit + 1;
    ByteBuffer record = transaction.encodeRecord(commitNumber);
    activeLog.appendRecord(record);
    lastCommit = commitNumber;
    return record.limit();
  }

  void syncCommits() throws IOException {
    long commitNumber = lastCommit;
    firstLog.syncLog();
    secondLog.syncLog();
    watermark.advanceTo(commitNumber);
  }

  /** Continues in the other log, which must be empty, and returns the previous one. */
  WriteAheadLog switchLog() {
    WriteAheadLog previous = activeLog;
    activeLog = previous == firstLog ? secondLog : firstLog;
    return previous;
  }

  /** Empties an inactive log once the database holds {@code flushedCommit}. Thread-safe. */
  void releaseLog(WriteAheadLog log, long flushedCommit) throws IOException {
    watermark.advanceTo(flushedCommit);
    log.clearLog();
  }

  void markDamaged() throws IOException {
    watermark.deleteFile();
  }

  @Override
  public void close() throws IOException {
    try (firstLog) {
      secondLog.close();
    }
  }
}
