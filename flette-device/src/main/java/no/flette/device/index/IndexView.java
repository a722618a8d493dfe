package no.flette.device.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import no.flette.core.CheckpointEntry;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.grid.checkpoint.CheckpointSource;

/**
 * The grid state of the index at one instant, read in index order while the index changes. It keeps
 * the previous state of each path that changes ahead of the cursor.
 */
final class IndexView implements CheckpointSource.View {
  private static final int SLICE_ROW_COUNT = 256;
  private static final int MAX_PRE_IMAGE_COUNT = 32_768;

  private final EntryTable entries;
  private final DotSet knowledge;
  private final NavigableMap<String, PathState> preImages =
      new TreeMap<>(PathKeys::compareInIndexOrder);
  private String cursor = "";
  private boolean isExhausted;
  private boolean isClosed;

  IndexView(EntryTable entries, DotSet knowledge) {
    this.entries = entries;
    this.knowledge = knowledge;
  }

  /** Reports that the state of {@code before}'s path is about to change. */
  void keepPreImage(Entry before) {
    if (!isClosed && PathKeys.compareInIndexOrder(before.path(), cursor) > 0) {
      preImages.putIfAbsent(before.path(), before.state());
      if (preImages.size() > MAX_PRE_IMAGE_COUNT) {
        close();
      }
    }
  }

  @Override
  public DotSet getKnowledge() {
    return knowledge;
  }

  @Override
  public boolean isExhausted() {
    return isExhausted;
  }

  @Override
  public List<CheckpointEntry> readSlice() throws IOException {
    if (isClosed) {
      throw new IOException(
          "more than " + MAX_PRE_IMAGE_COUNT + " paths changed while the index was being read");
    }
    List<Entry> rows = entries.listAfter(cursor, SLICE_ROW_COUNT);
    isExhausted = rows.size() < SLICE_ROW_COUNT;
    NavigableMap<String, PathState> due =
        isExhausted ? preImages : preImages.headMap(rows.getLast().path(), true);
    List<CheckpointEntry> slice = new ArrayList<>();
    for (Entry row : rows) {
      if (due.isEmpty() || !due.containsKey(row.path())) {
        addEntry(slice, row.path(), row.state());
      }
      cursor = row.path();
    }
    if (!due.isEmpty()) {
      due.forEach((path, state) -> addEntry(slice, path, state));
      due.clear();
      slice.sort(Comparator.comparing(CheckpointEntry::path, PathKeys::compareInIndexOrder));
    }
    return slice;
  }

  @Override
  public void close() {
    isClosed = true;
    preImages.clear();
  }

  private void addEntry(List<CheckpointEntry> slice, String path, PathState state) {
    DotSet pending = state.pending().computeDifference(knowledge);
    if (!state.live().isEmpty() || !pending.isEmpty()) {
      slice.add(new CheckpointEntry(path, new PathState(state.live(), pending)));
    }
  }
}
