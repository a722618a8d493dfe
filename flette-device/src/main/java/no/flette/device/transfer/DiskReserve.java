package no.flette.device.transfer;

import java.io.Closeable;
import java.io.IOException;
import no.flette.grid.content.FolderContent;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.NoSpaceException;

/**
 * Keeps one folder's downloads from filling its disk, which would also stop the index and the
 * user's saves. Blocking and thread-safe.
 */
public final class DiskReserve {
  public static final long RESERVE_BYTES = 64 << 20;

  /** Space that is promised to one download and not yet written. */
  final class Claim implements Closeable {
    private final String path;
    private long remainingBytes;

    private Claim(String path, long byteCount) {
      this.path = path;
      this.remainingBytes = byteCount;
    }

    /** Precedes a write. Other programs and folders may have taken the space meanwhile. */
    void useSpace(int byteCount) throws IOException {
      requireSpace(path, byteCount);
      releaseSpace(byteCount);
    }

    @Override
    public void close() {
      releaseSpace(Long.MAX_VALUE);
    }

    private void releaseSpace(long maxBytes) {
      synchronized (DiskReserve.this) {
        long byteCount = Math.min(maxBytes, remainingBytes);
        claimedBytes -= byteCount;
        remainingBytes -= byteCount;
      }
    }
  }

  private final FileSystem fileSystem;
  private long claimedBytes;
  private volatile boolean isLow;

  DiskReserve(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Throws {@link NoSpaceException} unless {@code byteCount} bytes fit beside the other claims. */
  synchronized Claim claimSpace(String path, long byteCount) throws IOException {
    requireSpace(path, claimedBytes + byteCount);
    claimedBytes += byteCount;
    return new Claim(path, byteCount);
  }

  /** Returns whether the latest check found no room for another batch. Does not block. */
  boolean isLow() {
    return isLow;
  }

  private void requireSpace(String path, long byteCount) throws IOException {
    long neededBytes = byteCount + RESERVE_BYTES;
    long spareBytes = fileSystem.getUsableBytes() - neededBytes;
    isLow = spareBytes < FolderContent.MAX_BATCH_BYTES;
    if (spareBytes < 0) {
      throw new NoSpaceException(
          path,
          null,
          "No space left on device: the download needs %d MiB free"
              .formatted(Math.ceilDiv(neededBytes, 1 << 20)));
    }
  }
}
