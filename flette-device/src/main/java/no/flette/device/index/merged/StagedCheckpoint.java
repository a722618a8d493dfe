package no.flette.device.index.merged;

import java.io.IOException;
import java.util.Objects;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.store.LargeValues;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.device.proto.MergeCursorProto;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The pages of the checkpoint that is being merged, and the position of the merge. They are rows of
 * the index, so they change in the same transactions as the entries.
 */
public final class StagedCheckpoint {
  /** Every path up to {@code path} is merged, and the next entry is in page {@code pageIndex}. */
  public record Cursor(int pageIndex, int pageCount, String path) {}

  private static final byte[] VECTOR_KEY = Table.MERGE.getKey("vector");
  private static final byte[] CURSOR_KEY = Table.MERGE.getKey("cursor");

  private final KeyValueStore store;
  private final Transactions transactions;
  private @Nullable DotSet vector;
  private String mergedPath;

  public StagedCheckpoint(KeyValueStore store, Transactions transactions) throws IOException {
    this.store = store;
    this.transactions = transactions;
    byte[] bytes = LargeValues.getValue(store, VECTOR_KEY);
    this.vector =
        store.getValue(CURSOR_KEY) == null
            ? null
            : WireTypes.fromProto(DotSetProto.parseFrom(bytes));
    this.mergedPath = vector == null ? "" : getCursor().path();
  }

  /** Returns {@code knowledge}, with the vector if the merge has passed {@code homePath}. */
  public DotSet getKnowledgeAt(String homePath, DotSet knowledge) {
    return vector != null && PathKeys.compareInIndexOrder(homePath, mergedPath) <= 0
        ? knowledge.computeUnion(vector)
        : knowledge;
  }

  /** Returns the vector of the merge that has started and not finished, if there is one. */
  public @Nullable DotSet getVector() {
    return vector;
  }

  public void putPage(int pageIndex, byte[] bytes) {
    LargeValues.putValue(store, Table.PAGES.getKey(pageIndex), bytes);
    transactions.markDirty();
  }

  public byte[] getPage(int pageIndex) {
    return LargeValues.getValue(store, Table.PAGES.getKey(pageIndex));
  }

  public void removePage(int pageIndex) {
    LargeValues.deleteValue(store, Table.PAGES.getKey(pageIndex));
    transactions.markDirty();
  }

  /** Removes the pages of an unfinished download, one at a time to bound memory. */
  public void removePages() {
    for (int index = 0; LargeValues.deleteValue(store, Table.PAGES.getKey(index)); index++) {
      transactions.markDirty();
    }
  }

  /** Starts the merge. All pages must be staged, so that it can always be finished. */
  public void startMerge(DotSet mergedVector, int pageCount) {
    vector = mergedVector;
    LargeValues.putValue(store, VECTOR_KEY, WireTypes.toProto(mergedVector).toByteArray());
    setCursor(new Cursor(0, pageCount, ""));
  }

  public Cursor getCursor() {
    MergeCursorProto proto =
        RowCodec.parseRow(() ->
            MergeCursorProto.parseFrom(
                Objects.requireNonNull(store.getValue(CURSOR_KEY), "cursor")));
    return new Cursor(proto.getPageIndex(), proto.getPageCount(), proto.getPath());
  }

  public void setCursor(Cursor cursor) {
    mergedPath = cursor.path();
    store.putValue(
        CURSOR_KEY,
        MergeCursorProto.newBuilder()
            .setPageIndex(cursor.pageIndex())
            .setPageCount(cursor.pageCount())
            .setPath(cursor.path())
            .build()
            .toByteArray());
    transactions.markDirty();
  }

  public void endMerge() {
    vector = null;
    Table.MERGE.clearRows(store);
    transactions.markDirty();
  }
}
