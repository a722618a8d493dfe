package no.flette.device.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import no.flette.device.index.local.Journal;
import no.flette.device.index.rows.LoadedDocument;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.UnreadVersion;
import no.flette.device.journal.StoredJournal;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/**
 * The documents that an application had loaded when the device left the folder, and may still have
 * at a new join. Their bases name rows of the former index, so a stale save gets none.
 */
public record PreviousDocuments(List<LoadedDocument> loaded, List<UnreadVersion> unread) {
  /** Blocking. Omits a file that was saved since, which the join publishes as concurrent. */
  public static PreviousDocuments readDocuments(FileSystem root, StoredJournal journal) {
    List<LoadedDocument> loaded = new ArrayList<>();
    List<UnreadVersion> unread = new ArrayList<>();
    for (LoadedDocument document : journal.getRows().listLoadedDocuments()) {
      LocalFile pinned = document.pinned();
      if (pinned == null) {
        loaded.add(document);
      } else if (!isSavedSince(root, document.path(), journal.getModifiedMillis())) {
        loaded.add(
            new LoadedDocument(
                document.path(),
                document.readMillis(),
                removeBase(pinned),
                document.isLockAssumed()));
      }
    }
    for (UnreadVersion version : journal.getRows().listUnreadVersions()) {
      unread.add(
          new UnreadVersion(
              version.path(),
              version.installed(),
              removeBase(version.loaded()),
              version.linkPath(),
              version.needsLock(),
              version.installMillis(),
              version.isLockAssumed()));
    }
    return new PreviousDocuments(loaded, unread);
  }

  public void storeRows(Journal journal) {
    loaded.forEach(journal::putLoaded);
    unread.forEach(journal.getUnreadVersionTable()::putVersion);
  }

  private static LocalFile removeBase(LocalFile file) {
    return LocalFile.ofUnpublished(file.snapshot(), null);
  }

  private static boolean isSavedSince(FileSystem root, String path, long timeMillis) {
    try {
      FileStat stat = root.statPath(path);
      return stat != null
          && TimeUnit.NANOSECONDS.toMillis(
                  Math.min(stat.modifiedNanos(), stat.getLastChangeNanos()))
              > timeMillis;
    } catch (IOException _) {
      return false; // A conflict keeps both versions.
    }
  }
}
