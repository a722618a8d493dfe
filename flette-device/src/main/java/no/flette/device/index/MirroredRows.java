package no.flette.device.index;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import no.flette.core.DotSet;
import no.flette.device.index.local.Journal;
import no.flette.device.index.local.PreviousIndex;
import no.flette.device.index.local.UnreadVersionTable;
import no.flette.device.index.merged.EntryRows;
import no.flette.device.index.merged.EntryTable;
import no.flette.device.index.merged.KnowledgeTable;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LoadedDocument;
import no.flette.device.index.rows.RootBinding;
import no.flette.device.index.rows.UnreadVersion;
import no.flette.device.index.store.MemoryStore;
import no.flette.device.index.store.RowChanges;
import no.flette.device.index.store.Table;
import no.flette.device.proto.MetadataProto;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** The rows of a recovery journal that are needed without a replay, in their final state. */
public final class MirroredRows {
  private static final List<Table> TABLES =
      List.of(
          Table.METADATA,
          Table.KNOWLEDGE,
          Table.IGNORE_STATE,
          Table.LOADED_DOCUMENTS,
          Table.UNREAD_VERSIONS,
          Table.UNMATCHED_RECORDS,
          Table.PREVIOUS_INDEX);

  private final MemoryStore store = new MemoryStore();

  /**
   * Passes each entry that {@code changes} write or delete to {@code visitor}. Its chains are not
   * read: one can have been deleted before the snapshot reached it.
   */
  public void visitEntries(byte[] changes, Consumer<Entry> visitor) throws IOException {
    RowChanges.visitChanges(
        changes,
        (key, value) -> {
          if (Table.ENTRIES.containsKey(key)) {
            String path = EntryTable.readPath(key);
            visitor.accept(
                value == null ? Entry.ofEmpty(path) : EntryRows.decodeDetachedEntry(path, value));
          }
        });
  }

  public void applyChanges(byte[] changes) throws IOException {
    RowChanges.visitChanges(changes, this::applyChange);
  }

  public RootBinding readRootBinding() throws IOException {
    return RootBinding.fromProto(MetadataProto.parseFrom(getMetadataRow()));
  }

  public boolean isRebuilding() throws IOException {
    return MetadataProto.parseFrom(getMetadataRow()).getIsRebuilding();
  }

  public DotSet readKnowledge() throws IOException {
    return KnowledgeTable.decodeKnowledge(Table.KNOWLEDGE.scanAll(store));
  }

  public List<KeyValueStore.Row> listIgnoreRows() {
    return Table.IGNORE_STATE.scanAll(store);
  }

  public List<LoadedDocument> listLoadedDocuments() {
    return Journal.readLoaded(store);
  }

  public List<UnreadVersion> listUnreadVersions() {
    return UnreadVersionTable.readVersions(store);
  }

  /** Returns the paths of which an application has loaded an earlier version. */
  public Set<String> listPinnedPaths() {
    Set<String> paths = new HashSet<>();
    listLoadedDocuments().stream()
        .filter(document -> document.pinned() != null)
        .forEach(document -> paths.add(document.path()));
    listUnreadVersions().forEach(version -> paths.add(version.path()));
    return paths;
  }

  /** Returns what the mirrored index had kept of its own predecessor. */
  public PreviousIndex readPreviousIndex() throws IOException {
    return PreviousIndex.readRows(store);
  }

  byte[] getMetadataRow() {
    return Objects.requireNonNullElse(store.getValue(Table.METADATA.getStartKey()), new byte[0]);
  }

  private void applyChange(byte[] key, byte @Nullable [] value) {
    boolean isKept = Table.containsKey(TABLES, key);
    if (value != null && isKept) {
      store.putValue(key, value);
    } else if (isKept) {
      store.deleteKey(key);
    }
  }
}
