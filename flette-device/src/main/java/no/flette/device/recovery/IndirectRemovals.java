package no.flette.device.recovery;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import no.flette.core.CopyNames;
import no.flette.core.FileState;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import org.jspecify.annotations.Nullable;

/**
 * The records of the unpublished removals that no row at their own path shows: of a file that was
 * renamed and then removed, of one whose delete is in the spool, and of the versions that a
 * resolution replaces.
 */
final class IndirectRemovals {
  private final Map<String, ShownVersion> recordsByPath = new HashMap<>();

  private final Map<String, ShownVersion> spooledRecordsByPath = new HashMap<>();

  /** A merge changes an entry without a report, so its former records cannot be derived again. */
  private final Map<String, List<ShownVersion>> recordsByOwner = new HashMap<>();

  /** Reports a change of an entry. Returns the other paths whose records may have changed. */
  Set<String> updateEntry(Entry before, Entry after) {
    Set<String> paths = new LinkedHashSet<>();
    List<ShownVersion> records = listRecords(after);
    List<ShownVersion> previous =
        records.isEmpty()
            ? recordsByOwner.remove(after.path())
            : recordsByOwner.put(after.path(), records);
    // After a start, the log has records that are not in memory.
    for (ShownVersion record : previous != null ? previous : listRecords(before)) {
      recordsByPath.remove(record.path());
      paths.add(record.path());
    }
    for (ShownVersion record : records) {
      recordsByPath.put(record.path(), record);
      paths.add(record.path());
    }
    return paths;
  }

  /** Reports a change of the spool. Returns whether the record of its path may have changed. */
  boolean updateSpool(SpooledFile file, boolean isStored) {
    LocalFile removed = file.removal() == null ? null : file.getRemovedFile();
    if (removed == null || removed.version() == null || !removed.isPublished()) {
      return false;
    } else if (isStored) {
      spooledRecordsByPath.put(file.path(), createRecord(file.path(), removed.version()));
      return true;
    }
    return file.isDelete() && spooledRecordsByPath.remove(file.path()) != null;
  }

  @Nullable ShownVersion findRecord(String path) {
    return recordsByPath.getOrDefault(path, spooledRecordsByPath.get(path));
  }

  private static List<ShownVersion> listRecords(Entry entry) {
    LocalFile main = entry.getMain();
    Version shown = main == null ? null : main.version();
    if (main == null || shown == null) {
      return List.of();
    } else if (main.isRemoved() && entry.hasUnpublishedMove()) {
      return entry.listFiles().stream()
          .map(FileState::findPublishedState)
          .filter(Objects::nonNull)
          .filter(file ->
              file.getDots().containsDot(shown.dot()) && !file.getPath().equals(entry.path()))
          .map(file -> createRecord(file.getPath(), shown))
          .toList();
    }
    return !main.isUnpublished() || entry.getLive().size() < 2
        ? List.of()
        : entry.getLive().stream()
            // Includes the main file's own version, because a copy may have been renamed over it.
            .filter(version -> main.base().containsDot(version.dot()))
            .map(version -> createRecord(CopyNames.getConflictPath(entry.path(), version), version))
            .toList();
  }

  private static ShownVersion createRecord(String path, Version version) {
    return new ShownVersion(
        path, ShownVersion.Kind.REMOVED, version.dot(), Snapshot.ofItem(version.item()));
  }
}
