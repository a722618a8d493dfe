package no.flette.server.store;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.placement.HolderSet;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.store.KeyValueStore;
import no.flette.server.proto.GroupRow;
import no.flette.server.proto.LogRow;

/** The version of the index, and the migration that spares an upgrade from reading every volume. */
final class IndexFormat {
  private static final long VERSION = 5;

  /**
   * The same rows. Its releases cannot read the current volume records, so they must replay them.
   */
  private static final long VERSION_OF_FIRST_RECORDS = 4;

  /** No index by holder set, and rows of {@link Table#SUBSTITUTE} for groups. */
  private static final long VERSION_WITHOUT_SETS = 3;

  /** Release 0.1.0: one total of share bytes, and no modification times of volumes. */
  private static final long VERSION_WITHOUT_STAMPS = 2;

  private static final int SCAN_ROW_COUNT = 4096;

  private IndexFormat() {}

  /** Returns whether {@code index} is now of the current version and of this server. Blocking. */
  static boolean upgradeIndex(
      Index index, IndexTables tables, FileSystem fileSystem, int serverNumber) throws IOException {
    if (hasFormat(index, VERSION_WITHOUT_STAMPS, serverNumber)) {
      addStamps(index, tables, fileSystem);
      commitFormat(index, VERSION_WITHOUT_SETS, serverNumber);
    }
    if (hasFormat(index, VERSION_WITHOUT_SETS, serverNumber)) {
      indexHolderSets(index, tables, serverNumber);
      commitFormat(index, VERSION_OF_FIRST_RECORDS, serverNumber);
    }
    if (hasFormat(index, VERSION_OF_FIRST_RECORDS, serverNumber)) {
      commitFormat(index, VERSION, serverNumber);
    }
    return hasFormat(index, VERSION, serverNumber);
  }

  static boolean precedesMilestones(Index index, int serverNumber) {
    return hasFormat(index, VERSION_WITHOUT_STAMPS, serverNumber)
        || hasFormat(index, VERSION_WITHOUT_SETS, serverNumber);
  }

  static void resetIndex(Index index, int serverNumber) throws IOException {
    index.clearRows();
    commitFormat(index, VERSION, serverNumber);
  }

  /** Idempotent, so that an interrupted migration can start again. */
  private static void indexHolderSets(Index index, IndexTables tables, int serverNumber)
      throws IOException {
    migrateRows(
        index,
        Table.LOG,
        row -> {
          LogRow commit = index.parseRow(row, LogRow.parser());
          CommitKey key = CommitKey.of(commit);
          ServerSet listed = index.parseServers(row.key(), commit.getHolders());
          if (listed.numbers().contains(serverNumber) || tables.commits().isSubstitute(key)) {
            tables
                .holderSets()
                .addSegment(new HolderSet(key.folderId(), listed), commit.getSequence(), key);
          }
        });
    migrateRows(
        index,
        Table.GROUP,
        row -> {
          PinKey key = PinKey.decodeKey(row.key(), 0);
          ServerSet listed =
              index.parseServers(row.key(), index.parseRow(row, GroupRow.parser()).getHolders());
          tables.holderSets().addGroup(new HolderSet(key.folderId(), listed), key);
          index.deleteKey(key.encodeKey(Table.SUBSTITUTE));
        });
  }

  private static void migrateRows(Index index, Table table, Consumer<KeyValueStore.Row> migration)
      throws IOException {
    byte[] prefix = table.encodeKey();
    List<KeyValueStore.Row> rows = index.scanPrefix(prefix, prefix, SCAN_ROW_COUNT);
    while (!rows.isEmpty()) {
      rows.forEach(migration);
      index.commitWrites();
      index.requireWritable();
      rows = index.scanPrefix(prefix, Index.getSuccessor(rows.getLast().key()), SCAN_ROW_COUNT);
    }
  }

  private static void addStamps(Index index, IndexTables tables, FileSystem fileSystem)
      throws IOException {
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
  }

  private static boolean hasFormat(Index index, long version, int serverNumber) {
    return index.getLong(Table.FORMAT.encodeKey()) == encodeFormat(version, serverNumber);
  }

  private static void commitFormat(Index index, long version, int serverNumber) throws IOException {
    index.putLong(Table.FORMAT.encodeKey(), encodeFormat(version, serverNumber));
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
