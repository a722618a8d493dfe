package no.flette.device.rebuild;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.PreviousIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.recovery.ShownVersionTable;
import org.jspecify.annotations.Nullable;

/** The shown versions of the {@link PreviousIndex}, and which of them this run has replaced. */
public final class PreviousRecords {
  private final FolderIndex index;
  private final DotSet knowledge;
  private final BitSet replacedSlots = new BitSet();
  private final Set<Hash> removedHashes = new HashSet<>();
  private ShownVersionTable table;

  PreviousRecords(FolderIndex index) throws IOException {
    PreviousIndex previous = index.getJournal().readPreviousIndex();
    this.index = index;
    this.knowledge = previous.knowledge();
    this.table = ShownVersionTable.parseLog(previous.shownRecords(), previous.modifiedMillis());
    index.addLocalObserver(this::observeRow);
  }

  public DotSet getKnowledge() {
    return knowledge;
  }

  public ShownVersionTable getTable() {
    return table;
  }

  /** Notes the latest dot of this device in a checkpoint. */
  public void observeOwnDot(Dot dot) {
    if (index.getMetadata().isRebuilding() && !knowledge.containsDot(dot)) {
      index.getMetadata().markLaterRecords();
    }
  }

  /** Notes the content of a file whose delete was queued. It may have been renamed over another. */
  public void addRemovedContent(Hash hash) {
    removedHashes.add(hash);
  }

  boolean hasRemovedContent(Hash hash) {
    return removedHashes.contains(hash);
  }

  boolean isReplaced(String path) {
    return replacedSlots.get(table.findSlot(path));
  }

  /** Drops the records. While some paths are not read, keeps those that no row has replaced. */
  public void finishRebuild(boolean hasUnreadRoots) {
    index
        .getJournal()
        .setPreviousIndex(
            hasUnreadRoots
                ? new PreviousIndex(
                    table.encodeShownRecords(replacedSlots), Long.MIN_VALUE, knowledge)
                : PreviousIndex.UNKNOWN);
    removedHashes.clear();
    table = hasUnreadRoots ? table : ShownVersionTable.EMPTY;
  }

  private void observeRow(Entry before, Entry after) {
    if (!table.isEmpty() && (isDecided(before.local()) || isDecided(after.local()))) {
      replacedSlots.set(table.findSlot(after.path()));
    }
  }

  private static boolean isDecided(@Nullable LocalFile file) {
    return file != null && (file.isPublished() || file.isWithheld());
  }
}
