package no.flette.device.index.merged;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import no.flette.core.CheckpointEntry;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.device.index.rows.Entry;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.grid.format.LatestDot;

/**
 * The grid state of the index at one instant, read in index order while the index changes. It keeps
 * the previous state of each path that changes ahead of the cursor.
 */
final class IndexView implements CheckpointSource.View {
  private static final int SLICE_ROW_COUNT = 256;
  private static final int MAX_PRE_IMAGE_COUNT = 32_768;

  private final EntryTable entries;
  private final DotSet knowledge;
  private final Map<String, LatestDot> latestDots;
  private final NavigableMap<String, CheckpointEntry> preImages =
      new TreeMap<>(PathKeys::compareInIndexOrder);
  private String cursor = "";
  private boolean isExhausted;
  private boolean isClosed;

  IndexView(EntryTable entries, DotSet knowledge, Map<String, LatestDot> latestDots) {

    this.latestDots = latestDots;
    this.entries = entries;
    this.knowledge = knowledge;
  }

  /** Reports that the state of {@code before}'s path is about to change. */
  void keepPreImage(Entry before) {
    if (!isClosed && PathKeys.compareInIndexOrder(before.path(), cursor) > 0) {
      preImages.putIfAbsent(before.path(), toCheckpointEntry(before));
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
  public Map<String, LatestDot> getLatestDots() {
    return latestDots;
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
    NavigableMap<String, CheckpointEntry> due =
        isExhausted ? preImages : preImages.headMap(rows.getLast().path(), true);
    List<CheckpointEntry> slice = new ArrayList<>();
    for (Entry row : rows) {
      if (due.isEmpty() || !due.containsKey(row.path())) {
        addEntry(slice, toCheckpointEntry(row));
      }
      cursor = row.path();
    }
    if (!due.isEmpty()) {
      due.values().forEach(entry -> addEntry(slice, entry));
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

  private CheckpointEntry toCheckpointEntry(Entry row) {
    PathState state = new NodeTable(entries).getHomeState(row);
    return new CheckpointEntry(
        row.path(),
        new PathState(state.live(), state.pending().computeDifference(knowledge)),
        row.departed());
  }

  private static void addEntry(List<CheckpointEntry> slice, CheckpointEntry entry) {
    if (!entry.state().equals(PathState.EMPTY) || !entry.departed().isEmpty()) {
      slice.add(entry);
    }
  }
}
