package no.flette.device.documents;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import no.flette.core.Change;
import no.flette.core.FileId;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.local.Journal;
import no.flette.device.index.rows.DeletedVersion;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.work.FolderContext;

/**
 * Publishes an unread version again if its delete may be part of a stale save (P3): a save follows
 * at its path, or both happened during a stop, in which the document may have been renamed.
 */
public final class DeletedUnreadVersions {
  private static final int MAX_FILE_COUNT = 65_536;

  /** Queues the stored content of {@code version} as a new file, with no local row. */
  public interface VersionCapture {
    void captureStoredVersion(String path, Version version, long saveMillis);
  }

  private final FolderContext context;
  private final Journal journal;
  private final VersionCapture capture;
  private final BiPredicate<String, LocalFile> mayBeCollected;
  private final SequencedMap<String, DeletedVersion> versionsByPath = new LinkedHashMap<>();
  private final Map<FileId, String> pathsByNode = new HashMap<>();

  public DeletedUnreadVersions(
      FolderContext context,
      VersionCapture capture,
      BiPredicate<String, LocalFile> mayBeCollected) {
    this.context = context;
    this.journal = context.index().getJournal();
    this.capture = capture;
    this.mayBeCollected = mayBeCollected;
  }

  /**
   * Loads the stored rows. A reboot ends every editor, unless the path {@code isSavedBeforeBoot}.
   */
  void resumeVersions(Predicate<String> isSavedBeforeBoot) {
    long bootMillis = context.index().getMetadata().getBootMillis();
    for (DeletedVersion deleted : journal.listDeletedVersions()) {
      LocalFile file = deleted.file();
      if (file == null
          ? context.index().getEntry(deleted.path()).local() != null
          : deleted.isReplaced()
              || file.removedMillis() >= bootMillis
              || isSavedBeforeBoot.test(deleted.path())) {
        trackVersion(deleted);
      } else {
        journal.removeDeletedVersion(deleted.path());
      }
    }
  }

  /** Reports that the index has lost {@code file}, a removed row that no process had read. */
  void addFile(String path, LocalFile file) {
    putVersion(new DeletedVersion(path, file, isReplaced(path)));
  }

  /** Reports that {@code path} has an entry again. */
  void removePath(String path) {
    DeletedVersion deleted = versionsByPath.get(path);
    if (deleted != null && !(deleted.isReplaced() && deleted.file() != null)) {
      removeVersion(path);
    }
  }

  /** Reports another device's segment. A version that it has replaced must not return. */
  public void observeSegment(Segment segment) {
    if (!pathsByNode.isEmpty()) {
      segment.records().stream()
          .filter(record ->
              record.change() instanceof Change.Save || record.change() instanceof Change.Remove)
          .map(record -> pathsByNode.get(record.chain().getNode()))
          .filter(Objects::nonNull)
          .forEach(this::removeVersion);
    }
  }

  private boolean isReplaced(String path) {
    DeletedVersion deleted = versionsByPath.get(path);
    return deleted != null && deleted.isReplaced();
  }

  /** Reports that a save under another name may have replaced the absent file at {@code path}. */
  void addReplacedPath(String path) {
    if (versionsByPath.containsKey(path)) {
      observeSave(path);
    } else {
      putVersion(new DeletedVersion(path, null, /* isReplaced= */ true));
    }
  }

  /** Reports a new file at {@code path}. */
  void observeSave(String path) {
    DeletedVersion deleted = versionsByPath.get(path);
    if (deleted != null && !deleted.isReplaced()) {
      putVersion(new DeletedVersion(path, deleted.file(), /* isReplaced= */ true));
    }
  }

  private void putVersion(DeletedVersion deleted) {
    removeVersion(deleted.path());
    journal.putDeletedVersion(deleted);
    trackVersion(deleted);
    if (versionsByPath.size() > MAX_FILE_COUNT) {
      removeVersion(versionsByPath.firstEntry().getKey());
    }
  }

  private void trackVersion(DeletedVersion deleted) {
    versionsByPath.put(deleted.path(), deleted);
    LocalFile file = deleted.file();
    if (file != null) {
      pathsByNode.put(getVersion(file).node(), deleted.path());
      if (deleted.isReplaced()) {
        context.getScheduler().execute(() -> publishAfterBarrier(deleted, file));
      }
    }
  }

  private void removeVersion(String path) {
    DeletedVersion deleted = versionsByPath.remove(path);
    if (deleted != null) {
      journal.removeDeletedVersion(path);
      if (deleted.file() != null) {
        pathsByNode.remove(getVersion(deleted.file()).node());
      }
    }
  }

  /** An offline device does not know yet whether the version is still current. */
  private void publishAfterBarrier(DeletedVersion deleted, LocalFile file) {
    context
        .getScheduler()
        .observeFuture(
            context.log().awaitBarrier(),
            _ -> context.getScheduler().execute(() -> publishVersion(deleted, file)));
  }

  private void publishVersion(DeletedVersion deleted, LocalFile file) {
    String path = deleted.path();
    if (!deleted.equals(versionsByPath.get(path))) {
      return;
    }
    removeVersion(path);
    Version version = getVersion(file);
    StoredNode node = context.index().findNode(version.node());
    Duration age =
        Duration.ofMillis(context.environment().clock().getWallMillis() - file.removedMillis());
    boolean isLive =
        node != null && context.index().getEntry(node.path()).view().findNode(node.id()) != null;
    if (!isLive
        && age.compareTo(context.retention().get().dividedBy(2)) < 0
        && !mayBeCollected.test(path, file)) {
      capture.captureStoredVersion(path, version, file.removedMillis() + 1);
    }
  }

  private static Version getVersion(LocalFile file) {
    return Objects.requireNonNull(file.version());
  }
}
