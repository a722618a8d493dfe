package no.flette.platform.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** An append-only file of {@link CommitRecord}s. A running sync never blocks an append. */
final class WriteAheadLog implements Closeable {
  private final FileHandle file;
  private final AtomicLong appendCount = new AtomicLong();
  private long size;
  private long syncedAppendCount;
  private @Nullable IOException syncFailure;

  /** Opens or creates the file. */
  WriteAheadLog(FileSystem files, String name) throws IOException {
    FileStat stat = files.statPath(name);
    size = stat == null ? 0 : stat.size();
    file =
        files.openFile(
            name, stat == null ? FileSystem.OpenMode.CREATE_NEW : FileSystem.OpenMode.READ_WRITE);
  }

  boolean isEmpty() {
    return size == 0;
  }

  ByteBuffer readAll() throws IOException {
    return ByteBuffer.wrap(StoreFiles.readContent(file));
  }

  void appendRecord(ByteBuffer record) throws IOException {
    file.writeBytes(size, record.duplicate());
    size += record.remaining();
    appendCount.incrementAndGet();
  }

  /** Makes earlier appends durable. Concurrent callers share one fsync. */
  void syncLog() throws IOException {
    long requiredAppendCount = appendCount.get();
    synchronized (this) {
      // The kernel may drop the dirty pages of a failed fsync, so a retry proves nothing.
      if (syncFailure != null) {
        throw new IOException("an earlier fsync failed: " + syncFailure.getMessage(), syncFailure);
      }
      if (syncedAppendCount < requiredAppendCount) {
        long coveredAppendCount = appendCount.get();
        try {
          file.syncFile();
        } catch (IOException e) {
          syncFailure = e;
          throw e;
        }
        syncedAppendCount = coveredAppendCount;
      }
    }
  }

  /**
   * Empties the log durably, once the database holds its commits. Excludes {@link #appendRecord}.
   */
  void clearLog() throws IOException {
    if (size > 0) {
      file.truncateFile(0);
      file.syncFile();
      size = 0;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
