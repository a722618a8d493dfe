package no.flette.device.recovery;

import java.io.IOException;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.RestoredRows;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.journal.StoredJournal;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * The entries that {@link RestoreCompletion} has listed. Without them, a rebuild cannot tell a file
 * that a user deleted or renamed since the start from one that the restore omitted. Used by one
 * thread at a time.
 */
public final class RestoredEntries {
  /** Bounds the memory for paths and hashes. Each partition reads the journal once. */
  private static final int PARTITION_ENTRY_COUNT = 200_000;

  private record Listed(FileStat stat, @Nullable String diskName, int listingNumber) {}

  private record Recorded(Listed listed, Snapshot snapshot) {
    LocalFile createRow() {
      return LocalFile.ofUnpublished(
          snapshot.isDirectory()
              ? Snapshot.ofDirectory(listed.stat().permissions())
              : new Snapshot(listed.stat(), snapshot.hash(), true),
          listed.diskName());
    }
  }

  private final Map<Long, Listed> listedByPathHash = new HashMap<>();

  /** The recorded entries that the last listing lacks. */
  private final Map<String, LocalFile> vanishedRowsByPath = new TreeMap<>();

  /** Whether a file has vanished that the restore did not write, and so may have deleted. */
  private boolean hasVanishedOriginal;

  private int listingNumber;

  void startListing() {
    listingNumber++;
  }

  /** Keeps the latest {@code stat} of the first inode at {@code diskPath}. */
  void addEntry(String diskPath, FileStat stat) {
    String path = Normalizer.normalize(diskPath, Normalizer.Form.NFC);
    String name = PathKeys.getName(diskPath);
    listedByPathHash.merge(
        ShownVersion.hashPath(path),
        new Listed(stat, name.equals(PathKeys.getName(path)) ? null : name, listingNumber),
        (first, latest) -> first.stat().inode() == stat.inode() ? latest : first);
  }

  /**
   * Stores the {@link RestoredRows} of the listed entries that {@code journal} has recorded.
   *
   * @param isWholeCopy whether {@code journal} was copied before the first listing, so that the
   *     restore would not delete its entries
   */
  public CompletableFuture<Void> storeRows(
      Scheduler scheduler, StoredJournal journal, boolean isWholeCopy, FolderIndex index) {
    RestoredRows rows = index.getMoves().rebuildLookups().getRestoredRows();
    int partitionCount = Math.ceilDiv(listedByPathHash.size(), PARTITION_ENTRY_COUNT);
    CompletableFuture<Void> stored = CompletableFuture.completedFuture(null);
    for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
      int remainder = partitionIndex;
      stored =
          stored
              .thenCompose(_ ->
                  scheduler.offloadWork(
                      Lane.INTERACTIVE, () -> readPartition(journal, remainder, partitionCount)))
              .thenAccept(partition -> {
                partition.forEach((path, entry) -> storeRow(rows, path, entry));
                index.getTransactions().markDirty();
              });
    }
    return stored.thenRun(() -> {
      if (isWholeCopy && !hasVanishedOriginal) {
        vanishedRowsByPath.forEach(rows::putRow);
        index.getTransactions().markDirty();
      }
    });
  }

  private void storeRow(RestoredRows rows, String path, Recorded entry) {
    FileStat stat = entry.listed().stat();
    if (entry.listed().listingNumber() == listingNumber) {
      rows.putRow(path, entry.createRow());
    } else if (entry.snapshot().hasSizeAndTimeOf(stat)) {
      // A restore sets the time last, and may delete a file that it has not finished.
      hasVanishedOriginal |= !entry.snapshot().isDirectory() && entry.snapshot().matchesStat(stat);
      vanishedRowsByPath.put(path, entry.createRow());
    }
  }

  private Map<String, Recorded> readPartition(
      StoredJournal journal, int remainder, int partitionCount) throws IOException {
    Map<String, Recorded> recordedByPath = new TreeMap<>();
    journal.visitRecords(changes ->
        journal
            .getRows()
            .visitEntries(
                changes,
                entry -> {
                  if (Math.floorMod(entry.path().hashCode(), partitionCount) == remainder) {
                    recordedByPath.compute(entry.path(), (_, _) -> findRecorded(entry));
                  }
                }));
    return recordedByPath;
  }

  private @Nullable Recorded findRecorded(Entry entry) {
    LocalFile row = entry.local();
    Listed listed = listedByPathHash.get(ShownVersion.hashPath(entry.path()));
    return listed != null
            && row != null
            && row.isPublished()
            && !row.isRemoved()
            && row.copy() == null
            && row.snapshot().stat().type() == listed.stat().type()
            && (row.isDirectory() || row.snapshot().stat().size() == listed.stat().size())
        ? new Recorded(listed, row.snapshot())
        : null;
  }
}
