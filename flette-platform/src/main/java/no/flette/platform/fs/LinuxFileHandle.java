package no.flette.platform.fs;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.StampedLock;
import no.flette.core.Permissions;
import no.flette.platform.fs.NativeBuffers.Region;

/** An open regular file on Linux. */
final class LinuxFileHandle implements FileHandle {
  /** A read into a Java array. */
  interface Read {
    int readBytes() throws IOException;
  }

  /** Runs each read. Before and after it, the runner may overwrite the {@link NativeBuffers}. */
  interface ReadRunner {
    int runRead(Read read) throws IOException;
  }

  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long UTIME_OMIT = (1L << 30) - 2;

  /** Closes the files of a node that was stopped within its process, as the JDK does its own. */
  private static final Cleaner CLEANER = Cleaner.create();

  private final LinuxRoot root;
  private final Descriptor file;
  private final ReadRunner readRunner;

  /** Keeps close from releasing the descriptor number for reuse while an operation uses it. */
  private final StampedLock closeLock = new StampedLock();

  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final Cleaner.Cleanable cleanup;

  LinuxFileHandle(LinuxRoot root, Descriptor file, ReadRunner readRunner) {
    this.root = root;
    this.file = file;
    this.readRunner = readRunner;
    this.cleanup = CLEANER.register(this, createCleanup(file, isClosed));
  }

  @Override
  public int readBytes(long position, byte[] buffer, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, buffer.length);
    return readRunner.runRead(() -> copyBytes(position, buffer, offset, length));
  }

  private int copyBytes(long position, byte[] buffer, int offset, int length) throws IOException {
    Region data = NativeBuffers.getForThread().getData();
    long stamp = lockOpenFile();
    try {
      int readCount = 0;
      while (readCount < length) {
        int requestBytes = Math.min(length - readCount, data.bytes().capacity());
        long result =
            Syscall.PREAD64.invoke(
                file.number(), data.address(), requestBytes, position + readCount);
        if (file.checkResult(result) == 0) {
          break;
        }
        data.bytes().get(0, buffer, offset + readCount, (int) result);
        readCount += (int) result;
      }
      return readCount;
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  @Override
  public void writeBytes(long position, ByteBuffer source) throws IOException {
    Region data = NativeBuffers.getForThread().getData();
    long stamp = lockOpenFile();
    try {
      long writePosition = position;
      while (source.hasRemaining()) {
        int requestBytes = source.remaining();
        long address = data.address();
        if (source.isDirect()) {
          address = MemorySegment.ofBuffer(source).address();
        } else {
          requestBytes = Math.min(requestBytes, data.bytes().capacity());
          data.bytes().put(0, source, source.position(), requestBytes);
        }
        long result = Syscall.PWRITE64.invoke(file.number(), address, requestBytes, writePosition);
        writePosition += file.checkResult(result);
        source.position(source.position() + (int) result);
      }
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  @Override
  public void truncateFile(long size) throws IOException {
    long stamp = lockOpenFile();
    try {
      file.checkResult(Syscall.FTRUNCATE.invoke(file.number(), size));
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  @Override
  public FileStat getStat() throws IOException {
    long stamp = lockOpenFile();
    try {
      return root.toFileStat(file.getStat());
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  @Override
  public void setAttributes(long modifiedNanos, Permissions permissions) throws IOException {
    long stamp = lockOpenFile();
    try {
      LinuxAccess.setPermissions(file, permissions);
      Region times = NativeBuffers.getForThread().structure;
      times.bytes().putLong(0, 0).putLong(8, UTIME_OMIT);
      times.bytes().putLong(16, Math.floorDiv(modifiedNanos, NANOS_PER_SECOND));
      times.bytes().putLong(24, Math.floorMod(modifiedNanos, NANOS_PER_SECOND));
      file.checkResult(Syscall.UTIMENSAT.invoke(file.number(), 0, times.address()));
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  @Override
  public void startWriteback(long position, long length) throws IOException {
    long stamp = lockOpenFile();
    try {
      file.startWriteback(position, length);
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  @Override
  public void syncFile() throws IOException {
    long stamp = lockOpenFile();
    try {
      file.checkResult(Syscall.FSYNC.invoke(file.number()));
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  @Override
  public void close() throws IOException {
    long stamp = closeLock.writeLock();
    try {
      if (!isClosed.getAndSet(true)) {
        cleanup.clean();
        file.close();
      }
    } finally {
      closeLock.unlockWrite(stamp);
    }
  }

  private static Runnable createCleanup(Descriptor file, AtomicBoolean isClosed) {
    return () -> {
      if (!isClosed.getAndSet(true)) {
        Syscall.CLOSE.invoke(file.number());
      }
    };
  }

  private long lockOpenFile() throws IOException {
    long stamp = closeLock.readLock();
    if (isClosed.get()) {
      closeLock.unlockRead(stamp);
      throw new FileSystemException(file.path(), null, "the file is closed");
    }
    return stamp;
  }
}
