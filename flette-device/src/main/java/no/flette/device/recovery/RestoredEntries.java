package no.flette.device.recovery;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.journal.StoredJournal;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/**
 * The entries that {@link RestoreCompletion} has listed. Without them, the first scan cannot tell a
 * file that a user deleted or renamed since the start from one that the restore omitted. Used by
 * one worker thread at a time.
 */
public final class RestoredEntries {
  /** Limits the memory to about 50 MB. A further entry that vanishes is downloaded again. */
  private static final int MAX_ENTRY_COUNT = 100_000;

  private final Map<String, FileStat> statsByPath = new HashMap<>();
  private final Map<String, Snapshot> recordedByPath = new TreeMap<>();

  /** Keeps the latest {@code stat} of the first inode at {@code path}. Parents come first. */
  void addEntry(String path, FileStat stat) {
    FileStat previous = statsByPath.get(path);
    if (previous == null
        ? statsByPath.size() < MAX_ENTRY_COUNT
        : previous.inode() == stat.inode()) {
      statsByPath.put(path, stat);
    }
  }

  /**
   * Returns the unmatched rows that an earlier scan would have given the recorded entries that have
   * left {@code root}, and their ancestors. Blocks.
   */
  public SortedMap<String, LocalFile> readVanishedRows(FileSystem root) {
    Set<Long> recordedInodes = new HashSet<>();
    recordedByPath.keySet().forEach(path -> recordedInodes.add(getStat(path).inode()));
    SortedMap<String, LocalFile> rowsByPath = new TreeMap<>();
    for (Map.Entry<String, Snapshot> recorded : recordedByPath.entrySet()) {
      String path = recorded.getKey();
      Snapshot snapshot = recorded.getValue();
      if (!hasVanished(root, path, recordedInodes)) {
        continue;
      }
      if (!snapshot.isDirectory() && snapshot.matchesStat(getStat(path))) {
        // The restore did not write this file, so it may be the restore that deletes entries.
        return new TreeMap<>();
      }
      rowsByPath.put(path, createRow(path, snapshot.hash()));
      for (String parent = PathKeys.getParent(path);
          !parent.isEmpty();
          parent = PathKeys.getParent(parent)) {
        rowsByPath.putIfAbsent(parent, createRow(parent, Snapshot.DIRECTORY_HASH));
      }
    }
    return rowsByPath;
  }

  /** Omits a file whose size or time differs from its record, because its hash is unknown. */
  public void readRecords(StoredJournal journal) throws IOException {
    journal.visitRecords(changes ->
        journal
            .getRows()
            .visitEntries(
                changes,
                entry -> {
                  LocalFile row = entry.local();
                  FileStat stat = statsByPath.get(entry.path());
                  if (stat != null
                      && row != null
                      && row.isPublished()
                      && !row.isRemoved()
                      && row.copy() == null
                      && row.snapshot().hasSizeAndTimeOf(stat)) {
                    recordedByPath.put(entry.path(), row.snapshot());
                  } else {
                    recordedByPath.remove(entry.path());
                  }
                }));
  }

  public boolean hasRecords() {
    return !recordedByPath.isEmpty();
  }

  public void clearEntries() {
    statsByPath.clear();
    recordedByPath.clear();
  }

  /** Returns whether {@code path} is absent, or another of {@code recordedInodes} replaced it. */
  private boolean hasVanished(FileSystem root, String path, Set<Long> recordedInodes) {
    try {
      FileStat current = root.statPath(path);
      return current == null
          || (current.inode() != getStat(path).inode() && recordedInodes.contains(current.inode()));
    } catch (IOException _) {
      // The rebuild reports an unreadable path.
      return false;
    }
  }

  private LocalFile createRow(String path, Hash hash) {
    FileStat stat = getStat(path);
    return LocalFile.ofUnpublished(
        stat.type() == FileStat.Type.DIRECTORY
            ? Snapshot.ofDirectory(stat.permissions())
            : new Snapshot(stat, hash, false),
        null);
  }

  private FileStat getStat(String path) {
    return Objects.requireNonNull(statsByPath.get(path));
  }
}
