package no.flette.server.store;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.grid.FolderId;
import no.flette.platform.fs.FileSystem;

/** The version of the index, and the migration that spares an upgrade from reading every volume. */
final class IndexFormat {
  private static final long VERSION = 3;

  /** Release 0.1.0: one total of share bytes, and no modification times of volumes. */
  private static final long PREVIOUS_VERSION = 2;

  private static final int SCAN_ROW_COUNT = 4096;

  private IndexFormat() {}

  /** Returns whether {@code index} is now of the current version and of this server. Blocking. */
  static boolean upgradeIndex(
      Index index, IndexTables tables, FileSystem fileSystem, int serverNumber) throws IOException {
    long format = index.getLong(Table.FORMAT.encodeKey());
    if (format != encodeFormat(PREVIOUS_VERSION, serverNumber)) {
      return format == encodeFormat(VERSION, serverNumber);
    }
    index.deleteKey(Table.SHARE_BYTES.encodeKey());
    sumExtentBytes(tables.extents())
        .forEach((folderId, byteCount) ->
            index.putLong(Table.SHARE_BYTES.encodeKey(folderId.value()), byteCount));
    tables.volumes().loadUsages();
    for (VolumeIndex.Usage usage : tables.volumes().listUsages()) {
      // The indexed size stays, so that a volume which is already missing or short gets verified.
      long modifiedNanos = VolumeStamp.readStamp(fileSystem, usage.volumeId()).modifiedNanos();
      tables.volumes().setStamp(usage.volumeId(), new VolumeStamp(usage.size(), modifiedNanos));
    }
    commitFormat(index, serverNumber);
    return true;
  }

  static void resetIndex(Index index, int serverNumber) throws IOException {
    index.clearRows();
    commitFormat(index, serverNumber);
  }

  private static void commitFormat(Index index, int serverNumber) throws IOException {
    index.putLong(Table.FORMAT.encodeKey(), encodeFormat(VERSION, serverNumber));
    index.commitWrites();
    index.requireWritable();
  }

  private static Map<FolderId, Long> sumExtentBytes(ExtentIndex extents) {
    Map<FolderId, Long> byteCounts = new LinkedHashMap<>();
    List<Extent> page = extents.listExtents(Table.EXTENT, Table.EXTENT.encodeKey(), SCAN_ROW_COUNT);
    while (!page.isEmpty()) {
      page.forEach(extent ->
          byteCounts.merge(extent.folderId(), (long) extent.row().getLength(), Long::sum));
      byte[] nextKey = Index.getSuccessor(page.getLast().encodeKey(Table.EXTENT));
      page = extents.listExtents(Table.EXTENT, nextKey, SCAN_ROW_COUNT);
    }
    return byteCounts;
  }

  private static long encodeFormat(long version, int serverNumber) {
    return version << 8 | serverNumber;
  }
}
