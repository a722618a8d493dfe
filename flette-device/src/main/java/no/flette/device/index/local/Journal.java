package no.flette.device.index.local;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.device.index.rows.BlockedEntry;
import no.flette.device.index.rows.DeletedVersion;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LoadedDocument;
import no.flette.device.index.rows.ReplacedDots;
import no.flette.device.index.rows.RetainedFile;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished work that a restart resumes: intents, commits, spooled files and the paths that an
 * index rebuild could not read.
 */
public final class Journal {
  private static final int RETAINED_PAGE_ROW_COUNT = 1024;

  private final KeyValueStore store;
  private final Transactions transactions;

  public Journal(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  public RestoreTable getRestoreTable() {
    return new RestoreTable(store, transactions);
  }

  public UnreadVersionTable getUnreadVersionTable() {
    return new UnreadVersionTable(store, transactions);
  }

  public void putIntent(Intent intent) {
    putRow(Table.INTENTS.getKey(intent.stagedPath()), RowCodec.encodeIntent(intent));
  }

  public void removeIntent(Intent intent) {
    removeRow(Table.INTENTS.getKey(intent.stagedPath()));
  }

  public List<Intent> listIntents() {
    return Table.INTENTS.scanAll(store).stream()
        .map(row -> RowCodec.parseRow(() -> RowCodec.decodeIntent(row.value())))
        .toList();
  }

  public QueueTable getQueueTable() {
    return new QueueTable(store, transactions);
  }

  /** If the row of {@code file} has another path, remove it first. */
  public void putRetained(RetainedFile file) {
    putRow(getPathKey(file), new byte[0]);
    putRow(Table.RETAINED_FILES.getKey(file.privatePath()), RowCodec.encodeRetained(file));
  }

  public void removeRetained(RetainedFile file) {
    removeRow(Table.RETAINED_FILES.getKey(file.privatePath()));
    removeRow(getPathKey(file));
  }

  /** Returns the retained files that were displaced from {@code root} or from a path below it. */
  public List<RetainedFile> listRetainedWithin(String root) {
    Table paths = Table.RETAINED_PATHS;
    return Stream.of('\0', '/')
        .flatMap(separator ->
            store
                .scanRows(
                    paths.getKey(root + separator),
                    paths.getKey(root + (char) (separator + 1)),
                    Integer.MAX_VALUE)
                .stream())
        .map(row -> Table.readText(row.key(), 1))
        .map(key -> findRetained(key.substring(key.indexOf('\0') + 1)))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Indexes the retained files by path, if an earlier release has stored them without that. */
  public void indexRetainedPaths() {
    Table paths = Table.RETAINED_PATHS;
    if (store.scanRows(paths.getStartKey(), paths.getEndKey(), 1).isEmpty()) {
      streamRetainedPages().forEach(page -> page.forEach(this::putRetained));
    }
  }

  private static byte[] getPathKey(RetainedFile file) {
    return Table.RETAINED_PATHS.getKey(file.path() + '\0' + file.privatePath());
  }

  public @Nullable RetainedFile findRetained(String privatePath) {
    byte[] row = store.getValue(Table.RETAINED_FILES.getKey(privatePath));
    return row == null ? null : RowCodec.parseRow(() -> RowCodec.decodeRetained(row));
  }

  /** Returns the next page of retained files. The first page follows the empty path. */
  public List<RetainedFile> listRetained(String afterPrivatePath) {
    return store
        .scanRows(
            Table.RETAINED_FILES.getKey(afterPrivatePath + '\0'),
            Table.RETAINED_FILES.getEndKey(),
            RETAINED_PAGE_ROW_COUNT)
        .stream()
        .map(row -> RowCodec.parseRow(() -> RowCodec.decodeRetained(row.value())))
        .toList();
  }

  /** Returns all retained files, with one page in memory at a time. */
  public Stream<List<RetainedFile>> streamRetainedPages() {
    return Stream.iterate(
        listRetained(""),
        page -> !page.isEmpty(),
        page -> listRetained(page.getLast().privatePath()));
  }

  public void putReplacedDots(List<ReplacedDots> groups) {
    putRow(Table.REPLACED_DOTS.getStartKey(), ReplacedDots.encodeGroups(groups));
  }

  public List<ReplacedDots> listReplacedDots() {
    byte[] row = store.getValue(Table.REPLACED_DOTS.getStartKey());
    return row == null ? List.of() : RowCodec.parseRow(() -> ReplacedDots.decodeGroups(row));
  }

  public void putLoaded(LoadedDocument document) {
    putRow(Table.LOADED_DOCUMENTS.getKey(document.path()), RowCodec.encodeLoaded(document));
  }

  public void removeLoaded(String path) {
    removeRow(Table.LOADED_DOCUMENTS.getKey(path));
  }

  public List<LoadedDocument> listLoaded() {
    return readLoaded(store);
  }

  public static List<LoadedDocument> readLoaded(KeyValueStore store) {
    return Table.LOADED_DOCUMENTS.scanAll(store).stream()
        .map(row ->
            RowCodec.parseRow(
                () -> RowCodec.decodeLoaded(Table.readText(row.key(), 1), row.value())))
        .toList();
  }

  public void putDeletedVersion(DeletedVersion deleted) {
    putRow(Table.DELETED_VERSIONS.getKey(deleted.path()), RowCodec.encodeDeletedVersion(deleted));
  }

  public void removeDeletedVersion(String path) {
    removeRow(Table.DELETED_VERSIONS.getKey(path));
  }

  public List<DeletedVersion> listDeletedVersions() {
    return Table.DELETED_VERSIONS.scanAll(store).stream()
        .map(row ->
            RowCodec.parseRow(
                () -> RowCodec.decodeDeletedVersion(Table.readText(row.key(), 1), row.value())))
        .toList();
  }

  public void putUnreadRoot(String path) {
    putRow(Table.UNREAD_ROOTS.getKey(path), new byte[0]);
  }

  public void removeUnreadRoot(String path) {
    removeRow(Table.UNREAD_ROOTS.getKey(path));
  }

  public List<String> listUnreadRoots() {
    return Table.UNREAD_ROOTS.scanAll(store).stream()
        .map(row -> Table.readText(row.key(), 1))
        .toList();
  }

  public PreviousIndex readPreviousIndex() throws IOException {
    return PreviousIndex.readRows(store);
  }

  public DotSet readPreviousKnowledge() {
    return RowCodec.parseRow(() -> PreviousIndex.readSummary(store, new byte[0])).knowledge();
  }

  public void setPreviousIndex(PreviousIndex previous) {
    previous.writeRows(store);
    transactions.markDirty();
  }

  public void putBlockedEntry(BlockedEntry entry) {
    putRow(entry.getKey(), entry.encodeValue());
  }

  public void removeBlockedEntry(BlockedEntry entry) {
    removeRow(entry.getKey());
  }

  public List<BlockedEntry> listBlockedEntries() {
    return Table.BLOCKED_ENTRIES.scanAll(store).stream()
        .map(row -> BlockedEntry.decodeRow(row.key(), row.value()))
        .toList();
  }

  private void putRow(byte[] key, byte[] value) {
    store.putValue(key, value);
    transactions.markDirty();
  }

  private void removeRow(byte[] key) {
    store.deleteKey(key);
    transactions.markDirty();
  }
}
