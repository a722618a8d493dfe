package no.flette.platform.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** An append-only file of {@link CommitRecord}s. A running sync never blocks an append. */
final class WriteAheadLog implements Closeable {
  /** The JDK copies each write through a cached direct buffer of the same size. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final FileChannel channel;
  private final AtomicLong appendCount = new AtomicLong();
  private long size;
  private long syncedAppendCount;
  private @Nullable IOException syncFailure;

  /** Opens or creates the file, and locks it against other processes. */
  WriteAheadLog(Path path) throws IOException {
    channel = FileChannel.open(path, CREATE, READ, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      size = channel.size();
    } catch (OverlappingFileLockException e) {
      channel.close();
      throw new IOException("the store is already open: " + path + " is locked", e);
    }
  }

  ByteBuffer readAll() throws IOException {
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(size));
    while (content.hasRemaining()) {
      if (channel.read(content, content.position()) < 0) {
        break;
      }
    }
    return content.flip();
  }

  void appendRecord(ByteBuffer record) throws IOException {
    int offset = 0;
    while (offset < record.limit()) {
      int length = Math.min(MAX_WRITE_BYTES, record.limit() - offset);
      offset += channel.write(record.slice(offset, length), size + offset);
    }
    size += offset;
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
          channel.force(false);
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
      channel.truncate(0);
      channel.force(false);
      size = 0;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
