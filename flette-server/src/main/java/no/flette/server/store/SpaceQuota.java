package no.flette.server.store;

import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import no.flette.grid.FolderId;
import no.flette.platform.Clock;
import no.flette.platform.net.Fingerprint;
import no.flette.server.proto.UploadRow;

/**
 * Keeps a folder or a device from taking the last of the free space. An upload must leave a
 * headroom in proportion to what its folder stores and its device has recently uploaded. The
 * largest consumers therefore stop first, and no quota needs configuring.
 */
final class SpaceQuota {
  private static final int HEADROOM_DIVISOR = 32;
  private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();

  /** A count is saved once per this many bytes, so that a small save writes no additional row. */
  private static final long SAVE_INTERVAL_BYTES = 256 << 10;

  private record Account(FolderId folderId, Fingerprint uploader) {
    byte[] encodeKey() {
      return Table.UPLOAD_BYTES.encodeKey(
          folderId.value(), HexFormat.fromHexDigitsToLong(uploader.hex(), 0, 16));
    }
  }

  private final Index index;
  private final Clock clock;
  private final ExtentIndex extents;
  private final long reservedBytes;
  private final Map<Account, UploadRow> uploads = new HashMap<>();

  SpaceQuota(Index index, Clock clock, ExtentIndex extents, long reservedBytes) {
    this.index = index;
    this.clock = clock;
    this.extents = extents;
    this.reservedBytes = reservedBytes;
  }

  /** Returns the free space that must remain after a write. */
  long getMinFreeBytes(FolderId folderId, WriteOrigin origin) {
    long minFreeBytes = origin.purpose().getMinFreeBytes(reservedBytes);
    if (origin.uploader() == null) {
      return minFreeBytes;
    }
    long folderBytes = extents.getShareBytes(folderId);
    long uploadedBytes = getUploads(new Account(folderId, origin.uploader())).getByteCount();
    return minFreeBytes + (folderBytes + Math.min(uploadedBytes, folderBytes)) / HEADROOM_DIVISOR;
  }

  void recordWrite(FolderId folderId, WriteOrigin origin, long byteCount) {
    if (origin.uploader() == null) {
      return;
    }
    Account account = new Account(folderId, origin.uploader());
    UploadRow previous = getUploads(account);
    UploadRow row = previous.toBuilder().setByteCount(previous.getByteCount() + byteCount).build();
    uploads.put(account, row);
    if (row.getByteCount() / SAVE_INTERVAL_BYTES > previous.getByteCount() / SAVE_INTERVAL_BYTES) {
      index.putMessage(account.encodeKey(), row);
      index.commitWrites();
    }
  }

  private UploadRow getUploads(Account account) {
    UploadRow row =
        uploads.computeIfAbsent(
            account,
            _ ->
                Objects.requireNonNullElse(
                    index.getMessage(account.encodeKey(), UploadRow.parser()),
                    UploadRow.getDefaultInstance()));
    long week = Math.floorDiv(clock.getWallMillis(), WEEK_MILLIS);
    int halvingCount = Math.clamp(week - row.getWeek(), 0, Long.SIZE - 1);
    return UploadRow.newBuilder()
        .setByteCount(row.getByteCount() >> halvingCount)
        .setWeek(week)
        .build();
  }
}
