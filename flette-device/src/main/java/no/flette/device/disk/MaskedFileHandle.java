package no.flette.device.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;

/** A file that is open for reading, whose metadata omits the effect of {@link ProtectedFiles}. */
record MaskedFileHandle(FileHandle delegate, String path, ProtectedFiles protectedFiles)
    implements FileHandle {
  @Override
  public FileStat getStat() throws IOException {
    return protectedFiles.createMask().maskStat(path, delegate.getStat());
  }

  @Override
  public int readBytes(long position, byte[] buffer, int offset, int length) throws IOException {
    return delegate.readBytes(position, buffer, offset, length);
  }

  @Override
  public void writeBytes(long position, ByteBuffer data) throws IOException {
    delegate.writeBytes(position, data);
  }

  @Override
  public void truncateFile(long size) throws IOException {
    delegate.truncateFile(size);
  }

  @Override
  public void setAttributes(long modifiedNanos, Permissions permissions) throws IOException {
    delegate.setAttributes(modifiedNanos, permissions);
  }

  @Override
  public void syncFile() throws IOException {
    delegate.syncFile();
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }
}
