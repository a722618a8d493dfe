package no.flette.device.journal;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import no.flette.grid.format.FormatException;

/** The payload of a snapshot's slice: a 0, with which no row change starts, and a zstd frame. */
final class SnapshotSlices {
  private static final int LEVEL = 1;

  private SnapshotSlices() {}

  static boolean isSlice(byte[] payload) {
    return payload.length > 1 && payload[0] == 0;
  }

  static byte[] compressSlice(byte[] changes) {
    byte[] frame = Zstd.compress(changes, LEVEL);
    return ByteBuffer.allocate(1 + frame.length).put(1, frame).array();
  }

  static byte[] decompressSlice(byte[] payload) throws IOException {
    byte[] frame = Arrays.copyOfRange(payload, 1, payload.length);
    long size =
        FormatException.checkRange(
            "slice size", Zstd.getFrameContentSize(frame), 1, JournalFile.MAX_PENDING_BYTES);
    try {
      return Zstd.decompress(frame, (int) size);
    } catch (ZstdException e) {
      throw new IOException("a slice of " + JournalFile.PATH + " has an invalid zstd frame", e);
    }
  }
}
