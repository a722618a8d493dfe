package no.flette.device.transfer;

import java.io.Closeable;
import java.io.IOException;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.NoSpaceException;

/**
 * Keeps one folder's downloads from filling its disk, which would also stop the index and the
 * user's saves. Blocking and thread-safe.
 */
final class DiskReserve {
  static final long RESERVE_BYTES = 64 << 20;

  /** Space that is promised to one download and not yet written. */
  final class Claim implements Closeable {
    private long remainingBytes;

    private Claim(long byteCount) {
      remainingBytes = byteCount;
    }

    @Override
    public void close() {
      synchronized (DiskReserve.this) {
        claimedBytes -= remainingBytes;
        remainingBytes = 0;
      }
    }
  }

  private final FileSystem fileSystem;
  private long claimedBytes;

  DiskReserve(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Throws {@link NoSpaceException} unless {@code byteCount} bytes fit beside the other claims. */
  synchronized Claim claimSpace(String path, long byteCount) throws IOException {
    requireSpace(path, claimedBytes + byteCount);
    claimedBytes += byteCount;
    return new Claim(byteCount);
  }

  private void requireSpace(String path, long byteCount) throws IOException {
    long neededBytes = byteCount + RESERVE_BYTES;
    if (fileSystem.getUsableBytes() < neededBytes) {
      throw new NoSpaceException(
          path,
          null,
          "No space left on device: the download needs %d MiB free"
              .formatted(Math.ceilDiv(neededBytes, 1 << 20)));
    }
  }
}
