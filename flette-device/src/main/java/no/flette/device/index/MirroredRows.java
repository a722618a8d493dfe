package no.flette.device.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import no.flette.core.DotSet;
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
          Table.UNMATCHED_RECORDS,
          Table.PREVIOUS_INDEX,
          Table.SPOOL);

  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  /** Passes each entry that {@code changes} write or delete to {@code visitor}. */
  public static void visitEntries(byte[] changes, Consumer<Entry> visitor) throws IOException {
    RowChanges.visitChanges(
        changes,
        (key, value) -> {
          if (Table.ENTRIES.containsKey(key)) {
            String path = EntryTable.readPath(key);
            visitor.accept(
                value == null
                    ? Entry.ofEmpty(path)
                    : RowCodec.decodeEntry(path, value, _ -> DotSet.EMPTY));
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
    return KnowledgeTable.decodeKnowledge(listRows(Table.KNOWLEDGE));
  }

  public List<KeyValueStore.Row> listIgnoreRows() {
    return listRows(Table.IGNORE_STATE);
  }

  /** Returns the paths of which an application has loaded an earlier version. */
  public Set<String> listPinnedPaths() throws IOException {
    Set<String> paths = new HashSet<>();
    for (KeyValueStore.Row row : listRows(Table.LOADED_DOCUMENTS)) {
      String path = Table.readText(row.key(), 1);
      if (RowCodec.decodeLoaded(path, row.value()).pinned() != null) {
        paths.add(path);
      }
    }
    return paths;
  }

  public List<SpooledFile> listSpooled() throws IOException {
    List<SpooledFile> files = new ArrayList<>();
    for (KeyValueStore.Row row : listRows(Table.SPOOL)) {
      files.add(RowCodec.decodeSpooled(Table.readNumber(row.key()), row.value()));
    }
    return files;
  }

  /** Returns what the mirrored index had kept of its own predecessor. */
  public PreviousIndex readPreviousIndex() throws IOException {
    return PreviousIndex.decodeValues(
        LargeValues.joinFragments(listRows(Table.UNMATCHED_RECORDS)),
        LargeValues.joinFragments(listRows(Table.PREVIOUS_INDEX)));
  }

  byte[] getMetadataRow() {
    return rows.getOrDefault(Table.METADATA.getStartKey(), new byte[0]);
  }

  private void applyChange(byte[] key, byte @Nullable [] value) {
    for (Table table : TABLES) {
      if (table.containsKey(key)) {
        rows.compute(key, (_, _) -> value);
      }
    }
  }

  private List<KeyValueStore.Row> listRows(Table table) {
    return rows.subMap(table.getStartKey(), table.getEndKey()).entrySet().stream()
        .map(row -> new KeyValueStore.Row(row.getKey(), row.getValue()))
        .toList();
  }
}
