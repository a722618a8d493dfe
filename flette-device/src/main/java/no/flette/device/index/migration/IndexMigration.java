package no.flette.device.index.migration;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.PathState;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.merged.EntryTable;
import no.flette.device.index.merged.IndexMetadata;
import no.flette.device.index.merged.MergedState;
import no.flette.device.index.merged.PendingSets;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LoadedDocument;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.Table;
import no.flette.platform.Clock;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * Migrates a folder index from versions 7 to 9.
 *
 * <p>The migration commits in pages, to bound its memory. Its passes only read the old entries and
 * can be repeated, so after a crash it starts again. Its last transaction converts the small
 * tables.
 */
public final class IndexMigration {
  /** Later versions only add rows and fields, so this one needs no conversion. */
  private static final int FIRST_NODE_VERSION = 10;

  private static final int PAGE_ROW_COUNT = 2048;

  /** Has the old version, from the first transaction of a migration until its last. */
  private static final byte[] UNFINISHED_KEY = Table.MIGRATION.getStartKey();

  /** The prefixes of the tables that only earlier versions have, apart from their entries. */
  private static final String OBSOLETE_PREFIXES = "OMYVGw";

  private static final byte VACATED_PATHS_PREFIX = 'V';

  private final FolderIndex index;
  private final KeyValueStore store;
  private final PendingSets pendingSets;
  private final MergedState mergedState;

  /** By the node's ID in the old records. */
  private final Map<FileId, LiveRecord> unpublishedLocations = new LinkedHashMap<>();

  private final Set<FileId> movedNodes = new HashSet<>();

  private IndexMigration(
      FolderIndex index, KeyValueStore store, PendingSets pendingSets, MergedState mergedState) {
    this.index = index;
    this.store = store;
    this.pendingSets = pendingSets;
    this.mergedState = mergedState;
  }

  /** {@code clock} dates the queued actions of which the old index has no time. */
  public static FolderIndex.Migration createMigration(Clock clock) {
    return (index, store, pendingSets, mergedState) ->
        new IndexMigration(index, store, pendingSets, mergedState)
            .runMigration(clock.getWallMillis());
  }

  private void runMigration(long wallMillis) {
    int storedVersion = index.getMetadata().getStoredVersion();
    if (storedVersion < FIRST_NODE_VERSION) {
      startMigration(storedVersion);
    }
    byte[] oldVersion = store.getValue(UNFINISHED_KEY);
    if (oldVersion != null) {
      visitPages(page -> index.updateAtomically(() -> page.forEach(this::addRecords), _ -> {}));
      LegacyQueue queue =
          new LegacyQueue(index, store, oldVersion[0] == IndexMetadata.FIRST_RELEASED_VERSION);
      unpublishedLocations.forEach((id, location) -> {
        FileId node = translateNode(id);
        movedNodes.add(node);
        queue.addLocation(
            node,
            location.chain().getPath(),
            (Change.Location) location.change(),
            location.timeMillis());
      });
      visitPages(page -> page.forEach(entry -> addLocal(entry, queue)));
      convertIntents();
      convertLoadedDocuments();
      convertVacatedPaths();
      queue.finishMigration(wallMillis);
      OBSOLETE_PREFIXES
          .chars()
          .forEach(prefix -> listRows((byte) prefix).forEach(row -> store.deleteKey(row.key())));
      store.deleteKey(UNFINISHED_KEY);
      commitWrites();
    }
    visitRows(rows -> rows.forEach(row -> store.deleteKey(row.key())));
  }

  /** Clears what the writes of the new entries derive again. */
  private void startMigration(int storedVersion) {
    if (storedVersion == IndexMetadata.FIRST_RELEASED_VERSION) {
      // Version 7 kept no deletes.
      index.getDeleteTable().setUnreadDots(index.getKnowledge());
    }
    Stream.of(
            Table.DIRECTORY_DIGESTS,
            Table.CATALOG,
            Table.CONFLICTS,
            Table.PENDING_PATHS,
            Table.PENDING_PATH_COUNTS,
            Table.AWAITED_DOTS,
            Table.UNMATCHED_COPIES)
        .forEach(table -> table.clearRows(store));
    index.clearCounts();
    store.putValue(UNFINISHED_KEY, new byte[] {(byte) storedVersion});
  }

  private void addRecords(LegacyRows.OldEntry entry) {
    for (LiveRecord record : entry.records()) {
      if (record.dot().equals(LegacyRows.UNPUBLISHED_DOT)) {
        unpublishedLocations.put(record.getNode(), record);
      } else {
        mergedState.addMigratedState(
            new CheckpointEntry(
                record.getNode().homePath(), new PathState(List.of(record), DotSet.EMPTY)));
      }
    }
    mergedState.addMigratedState(
        new CheckpointEntry(
            entry.path(), new PathState(List.of(), entry.pending()), entry.departed()));
  }

  private void addLocal(LegacyRows.OldEntry entry, LegacyQueue queue) {
    LegacyLocalFile old = entry.local();
    queue.storeKeeps(entry);
    if (old != null) {
      index.setLocal(entry.path(), convertLocal(old, entry.path()));
      queue.addEntry(entry.path(), old);
    }
  }

  private void convertIntents() {
    for (KeyValueStore.Row stored : Table.INTENTS.scanAll(store)) {
      RowReader row = new RowReader(stored.value());
      index
          .getJournal()
          .putIntent(
              RowCodec.parseRow(() -> {
                String path = row.readText();
                return new Intent(
                    path,
                    row.readText(),
                    row.readText(),
                    readLocal(row, path),
                    readLocal(row, path));
              }));
    }
  }

  private void convertLoadedDocuments() {
    for (KeyValueStore.Row stored : Table.LOADED_DOCUMENTS.scanAll(store)) {
      RowReader row = new RowReader(stored.value());
      String path = Table.readText(stored.key(), 1);
      index
          .getJournal()
          .putLoaded(
              RowCodec.parseRow(
                  () -> new LoadedDocument(path, row.readNumber(), readLocal(row, path))));
    }
  }

  private void convertVacatedPaths() {
    for (KeyValueStore.Row stored : listRows(VACATED_PATHS_PREFIX)) {
      String path = Table.readText(stored.key(), 1);
      RowReader row = new RowReader(stored.value(), path);
      if (index.isLocalDirectory(path)) {
        FileId id = RowCodec.parseRow(() -> new FileId(row.readPath(), VersionRows.readDot(row)));
        index.getMoves().leftoverDirectories().putDirectory(path, translateNode(id));
      }
    }
  }

  private @Nullable LocalFile readLocal(RowReader row, String path) throws IOException {
    LegacyLocalFile old = LegacyRows.readLocal(row, path);
    return old != null ? convertLocal(old, path) : null;
  }

  private LocalFile convertLocal(LegacyLocalFile old, String path) {
    return old.toLocalFile(path, index, movedNodes::contains);
  }

  private FileId translateNode(FileId id) {
    return LegacyRecords.translateNode(id, index.getHomeState(id.homePath()).live());
  }

  private void visitPages(Consumer<List<LegacyRows.OldEntry>> visitor) {
    visitRows(rows -> visitor.accept(rows.stream().map(this::decodeEntry).toList()));
  }

  private LegacyRows.OldEntry decodeEntry(KeyValueStore.Row row) {
    return RowCodec.parseRow(
        () -> LegacyRows.decodeEntry(EntryTable.readPath(row.key()), row.value(), pendingSets));
  }

  private void visitRows(Consumer<List<KeyValueStore.Row>> visitor) {
    Table table = Table.LEGACY_ENTRIES;
    List<KeyValueStore.Row> rows =
        store.scanRows(table.getStartKey(), table.getEndKey(), PAGE_ROW_COUNT);
    while (!rows.isEmpty()) {
      visitor.accept(rows);
      commitWrites();
      byte[] lastKey = rows.getLast().key();
      rows =
          store.scanRows(
              Arrays.copyOf(lastKey, lastKey.length + 1), table.getEndKey(), PAGE_ROW_COUNT);
    }
  }

  private List<KeyValueStore.Row> listRows(byte prefix) {
    return store.scanRows(new byte[] {prefix}, new byte[] {(byte) (prefix + 1)}, Integer.MAX_VALUE);
  }

  private void commitWrites() {
    index.getTransactions().markDirty();
    index.getTransactions().commitTransaction();
  }
}
