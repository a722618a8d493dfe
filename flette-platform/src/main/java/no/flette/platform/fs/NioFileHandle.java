package no.flette.platform.fs;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileSystem.OpenMode;
import org.jspecify.annotations.Nullable;

/**
 * An open regular file on macOS or Windows. NIO has no {@code fstat}, so attributes go through the
 * path. Once the file has left that path, only its size stays current.
 */
final class NioFileHandle implements FileHandle {
  /** The JDK copies each transfer through a cached direct buffer of the same size. */
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  /** Changes the state of the calling thread for the duration of one read. */
  interface ReadScope {
    Closeable enterScope() throws IOException;
  }

  private final NioHost host;
  private final Path root;
  private final Path path;
  private final FileChannel channel;
  private volatile FileStat lastStat;
  private volatile ReadScope readScope = () -> () -> {};

  /** Windows may update the time of a written file as late as the close. */
  private volatile @Nullable FileTime modifiedTimeAtClose;

  /** That time as the file system has rounded it. */
  private volatile long assignedNanos;

  private NioFileHandle(NioHost host, Path root, Path path, FileChannel channel)
      throws IOException {
    this.host = host;
    this.root = root;
    this.path = path;
    this.channel = channel;
    this.lastStat = host.readStat(root, path);
  }

  static NioFileHandle openFile(NioHost host, Path root, Path file, OpenMode mode)
      throws IOException {
    FileChannel channel =
        switch (mode) {
          case READ -> FileChannel.open(file, READ, NOFOLLOW_LINKS);
          case READ_WRITE -> FileChannel.open(file, READ, WRITE, NOFOLLOW_LINKS);
          case CREATE_NEW -> FileChannel.open(file, READ, WRITE, CREATE_NEW);
        };
    try {
      return new NioFileHandle(host, root, file, channel);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  void setReadScope(ReadScope scope) {
    readScope = scope;
  }

  @Override
  public int readBytes(long position, byte[] buffer, int offset, int length) throws IOException {
    int readCount = 0;
    try (var _ = readScope.enterScope()) {
      while (readCount < length) {
        int requestBytes = Math.min(length - readCount, MAX_TRANSFER_BYTES);
        ByteBuffer target = ByteBuffer.wrap(buffer, offset + readCount, requestBytes);
        int result = channel.read(target, position + readCount);
        if (result < 0) {
          break;
        }
        readCount += result;
      }
    } catch (IOException e) {
      throw describeFailure(e);
    }
    return readCount;
  }

  @Override
  public void writeBytes(long position, ByteBuffer data) throws IOException {
    modifiedTimeAtClose = null;
    long writePosition = position;
    try {
      while (data.hasRemaining()) {
        int requestBytes = Math.min(data.remaining(), MAX_TRANSFER_BYTES);
        int result = channel.write(data.slice(data.position(), requestBytes), writePosition);
        writePosition += result;
        data.position(data.position() + result);
      }
    } catch (IOException | NonWritableChannelException e) {
      throw describeFailure(e);
    }
  }

  @Override
  public void truncateFile(long size) throws IOException {
    modifiedTimeAtClose = null;
    try {
      if (channel.truncate(size).size() < size) {
        channel.write(ByteBuffer.allocate(1), size - 1);
      }
    } catch (IOException | NonWritableChannelException e) {
      throw describeFailure(e);
    }
  }

  @Override
  public FileStat getStat() throws IOException {
    refreshStat();
    FileStat stat = lastStat;
    return new FileStat(
        stat.type(),
        channel.size(),
        stat.modifiedNanos(),
        stat.changeNanos(),
        stat.inode(),
        stat.permissions(),
        stat.isMountPoint());
  }

  @Override
  public void setAttributes(long modifiedNanos, Permissions permissions) throws IOException {
    if (!refreshStat()) {
      throw FileErrors.createMovedAway(path.toString());
    }
    FileTime modifiedTime = FileTime.from(modifiedNanos, TimeUnit.NANOSECONDS);
    AccessTimes.setUnreadTimes(path, modifiedTime);
    refreshStat();
    assignedNanos = lastStat.modifiedNanos();
    modifiedTimeAtClose = modifiedTime;
    if (!lastStat.permissions().equals(permissions)) {
      host.setPermissions(path, permissions);
    }
  }

  @Override
  public void syncFile() throws IOException {
    try {
      channel.force(true);
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  @Override
  public void close() throws IOException {
    FileTime modifiedTime = modifiedTimeAtClose;
    modifiedTimeAtClose = null;
    channel.close();
    if (modifiedTime != null && refreshStat() && lastStat.modifiedNanos() != assignedNanos) {
      AccessTimes.setUnreadTimes(path, modifiedTime);
    }
  }

  /** Returns whether the path still names this file. */
  private boolean refreshStat() throws IOException {
    try {
      FileStat stat = host.readStat(root, path);
      if (stat.type() != FileStat.Type.FILE || stat.inode() != lastStat.inode()) {
        return false;
      }
      lastStat = stat;
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private IOException describeFailure(Exception cause) {
    var failure = new FileSystemException(path.toString(), null, cause.toString());
    failure.initCause(cause);
    return failure;
  }
}
