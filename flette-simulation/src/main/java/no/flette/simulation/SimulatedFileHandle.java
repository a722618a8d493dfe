package no.flette.simulation;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.ReadMonitor;
import no.flette.platform.fs.Watcher;

/** An open inode. It stays usable after the file is renamed or deleted. */
final class SimulatedFileHandle implements FileHandle {
  private final InodeTree tree;
  private final Inode inode;
  private final boolean isWritable;
  private final boolean isForeign;
  private final int mountCount;
  private boolean isClosed;

  SimulatedFileHandle(InodeTree tree, Inode inode, boolean isWritable, boolean isForeign) {
    this.tree = tree;
    this.inode = inode;
    this.isWritable = isWritable;
    this.isForeign = isForeign;
    mountCount = tree.mountCount;
    countHandle(1);
  }

  @Override
  public int readBytes(long position, byte[] buffer, int offset, int length) throws IOException {
    requireOpen();
    if (isForeign) {
      tree.notifyReadMonitor(inode, ReadMonitor.Kind.READ);
    }
    boolean isUnread = inode.assignedNanos != null && inode.modifiedNanosAtRead == null;
    if (tree.recordsReads && (isForeign || !(isUnread || inode.isLinked))) {
      inode.modifiedNanosAtRead = inode.modifiedNanos;
    }
    return inode.data.readBytes(position, buffer, offset, length);
  }

  @Override
  public void writeBytes(long position, ByteBuffer data) throws IOException {
    requireWritable();
    long growth = Math.max(0, position + data.remaining() - inode.data.getSize());
    long excess = Math.max(0, growth - tree.usableBytes);
    int length = (int) Math.max(0, data.remaining() - excess);
    if (length > 0) {
      inode.data.writeBytes(Math.toIntExact(position), data.slice(data.position(), length));
      data.position(data.position() + length);
      tree.usableBytes -= growth - excess;
      recordWrite();
    }
    if (data.hasRemaining()) {
      throw InodeTree.createDiskFullException(inode.getName());
    }
  }

  @Override
  public void truncateFile(long size) throws IOException {
    requireWritable();
    if (size > inode.data.getSize()) {
      writeBytes(size - 1, ByteBuffer.allocate(1));
    } else {
      // Like O_TRUNC, this updates the timestamps even if the size stays the same.
      tree.usableBytes += inode.data.getSize() - size;
      inode.data.resizeFile((int) size);
      recordWrite();
    }
  }

  @Override
  public FileStat getStat() throws IOException {
    requireOpen();
    return tree.getStat(inode);
  }

  @Override
  public void setAttributes(long modifiedNanos, Permissions permissions) throws IOException {
    requireOpen();
    inode.modifiedNanos = modifiedNanos;
    inode.assignedNanos = modifiedNanos;
    inode.modifiedNanosAtRead = null;
    tree.setPermissions(inode, permissions);
  }

  @Override
  public void syncFile() throws IOException {
    requireOpen();
    inode.syncInode();
  }

  @Override
  public void close() {
    if (isOpen()) {
      isClosed = true;
      countHandle(-1);
      if (isWritable) {
        tree.notifyWatchers(inode, Watcher.Kind.CHANGED);
      }
    }
  }

  private void countHandle(int delta) {
    inode.writerCount += isWritable ? delta : 0;
    inode.foreignHandleCount += isForeign ? delta : 0;
  }

  private void recordWrite() {
    inode.updateTimestamps(tree.getTimestampNanos());
    tree.notifyWatchers(inode, Watcher.Kind.WRITING);
    tree.notifyReadMonitor(inode, ReadMonitor.Kind.WRITTEN);
  }

  private boolean isOpen() {
    return !isClosed && mountCount == tree.mountCount;
  }

  private void requireOpen() throws IOException {
    if (!isOpen()) {
      throw new ClosedChannelException();
    }
  }

  private void requireWritable() throws IOException {
    requireOpen();
    if (!isWritable) {
      throw new IOException(inode.getName() + ": the file is not open for writing");
    }
  }
}
