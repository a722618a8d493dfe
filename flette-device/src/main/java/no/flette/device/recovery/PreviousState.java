package no.flette.device.recovery;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import no.flette.core.Permissions;
import no.flette.device.index.MirroredRows;
import no.flette.device.index.local.IgnoreTable;
import no.flette.device.index.local.PreviousIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.RootIdentity;
import no.flette.device.journal.StoredJournal;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * What a rebuild takes from a recovery journal that it must not replay, such as that of a backup.
 * All methods block.
 *
 * @param ignoreRows the argument of {@link IgnoreTable#importRows}
 */
public record PreviousState(PreviousIndex index, List<KeyValueStore.Row> ignoreRows) {
  /** Returns the versions that the files in {@code root} showed, and changes nothing. */
  public static ShownVersionTable readShownVersions(FileSystem root) throws IOException {
    PreviousIndex index = readState(root, StoredJournal.readJournal(root), false).index();
    return ShownVersionTable.parseLog(index.shownRecords(), index.modifiedMillis());
  }

  /**
   * Prefers the {@link LegacyLogs}: beside a journal, they are those of a restored backup.
   *
   * @param isForeign whether the journal is another device's, whose queue is not replayed
   */
  public static PreviousState readState(
      FileSystem root, @Nullable StoredJournal journal, boolean isForeign) throws IOException {
    if (journal == null || LegacyLogs.hasLogs(root)) {
      return LegacyLogs.readState(root);
    }
    MirroredRows rows = journal.getRows();
    PreviousIndex inherited = rows.readPreviousIndex();

    ByteArrayOutputStream records = new ByteArrayOutputStream();
    records.writeBytes(inherited.shownRecords());
    records.writeBytes(encodeLocalRows(journal, isForeign));

    records.writeBytes(ShownVersionTable.encodeBlock(listMarkers(journal, inherited)));
    return new PreviousState(
        new PreviousIndex(
            records.toByteArray(),
            rows.isRebuilding() ? inherited.modifiedMillis() : journal.getModifiedMillis(),
            rows.isRebuilding() ? inherited.knowledge() : rows.readKnowledge()),
        rows.listIgnoreRows());
  }

  /** Returns the part that is safe even if later transactions are missing. */
  public PreviousState keepIgnoreRows() {
    return new PreviousState(PreviousIndex.UNKNOWN, ignoreRows);
  }

  private static byte[] encodeLocalRows(StoredJournal journal, boolean isForeign)
      throws IOException {
    Set<String> pinnedPaths = journal.getRows().listPinnedPaths();
    Map<String, ShownVersion> queuedSavesByPath = new TreeMap<>();
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    journal.visitRecords(changes -> {
      List<ShownVersion> records = new ArrayList<>();
      journal
          .getRows()
          .visitEntries(
              changes,
              entry -> {
                queuedSavesByPath.compute(entry.path(), (_, _) -> findQueuedSave(entry));
                records.add(
                    ShownVersion.fromEntry(
                        isForeign ? undoQueuedRestriction(entry) : entry,
                        pinnedPaths.contains(entry.path())));
              });
      log.writeBytes(ShownVersionTable.encodeBlock(records));
    });
    ShownVersionTable table = ShownVersionTable.parseLog(log.toByteArray(), Long.MIN_VALUE);
    log.reset();
    log.writeBytes(ShownVersionTable.encodeBlock(List.copyOf(queuedSavesByPath.values())));
    log.writeBytes(table.encodePresentRecords());
    return log.toByteArray();
  }

  /** Returns the records that tell whose table this is, and whether it has every published file. */
  private static List<ShownVersion> listMarkers(StoredJournal journal, PreviousIndex inherited)
      throws IOException {
    List<ShownVersion> markers = new ArrayList<>();
    RootIdentity identity = journal.getRootBinding().identity();
    if (!journal.getRows().isRebuilding()) {
      markers.add(ShownVersion.COMPLETE_ROOT);
      if (identity != null) {
        markers.add(ShownVersion.fromIdentity(identity));
      }
    } else if (inherited.shownRecords().length == 0) {
      markers.add(ShownVersion.WITHHELD_ROOT);
    }
    return markers;
  }

  /**
   * Returns {@code entry} as before a queued restriction, so that the rebuild captures that again.
   */
  private static Entry undoQueuedRestriction(Entry entry) {
    LocalFile row = entry.local();
    if (row == null
        || !ShownVersion.hasQueuedRecord(row)
        || !row.view().getPermissions().isOwnerOnly()) {
      return entry;
    }
    int bits = row.snapshot().stat().permissions().bits() & ~Permissions.OWNER_ONLY;
    return entry.withLocal(row.withSnapshot(row.snapshot().withPermissions(Permissions.of(bits))));
  }

  private static @Nullable ShownVersion findQueuedSave(Entry entry) {
    LocalFile file = entry.local();
    return file != null
            && !file.isDirectory()
            && file.version() != null
            && file.version().dot().isProvisional()
        ? ShownVersion.fromQueuedSave(entry.path(), file.snapshot().hash())
        : null;
  }
}
