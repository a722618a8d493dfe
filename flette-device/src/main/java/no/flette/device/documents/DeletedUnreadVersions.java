package no.flette.device.documents;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiPredicate;
import no.flette.core.Change;
import no.flette.core.FileId;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.work.FolderContext;

/**
 * Publishes an unread version again if its delete proves to be part of a stale save (P3): a save
 * follows at its path, or both happened during a stop, in which the document may have been renamed.
 */
public final class DeletedUnreadVersions {
  private static final int MAX_FILE_COUNT = 65_536;

  /** Queues the stored content of {@code version} as a new file, with no local row. */
  public interface VersionCapture {
    void captureStoredVersion(String path, Version version, long saveMillis);
  }

  private final FolderContext context;
  private final VersionCapture capture;
  private final BiPredicate<String, LocalFile> mayBeCollected;
  private final SequencedMap<String, LocalFile> filesByPath = new LinkedHashMap<>();

  /** The paths whose save has preceded the capture of their delete. */
  private final Set<String> replacedPaths = new HashSet<>();

  /** The nodes of those files that no other device is known to have saved or deleted since. */
  private final Set<FileId> unchangedNodes = new HashSet<>();

  public DeletedUnreadVersions(
      FolderContext context,
      VersionCapture capture,
      BiPredicate<String, LocalFile> mayBeCollected) {
    this.context = context;
    this.capture = capture;
    this.mayBeCollected = mayBeCollected;
  }

  /** Reports that the index has lost {@code file}, a removed row that no process had read. */
  void addFile(String path, LocalFile file) {
    filesByPath.putLast(path, file);
    unchangedNodes.addAll(file.listNodes());
    if (filesByPath.size() > MAX_FILE_COUNT) {
      removePath(filesByPath.firstEntry().getKey());
    }
    if (replacedPaths.remove(path)) {
      observeSave(path);
    }
  }

  /** Reports that {@code path} has an entry again. */
  void removePath(String path) {
    LocalFile file = filesByPath.remove(path);
    if (file != null) {
      file.listNodes().forEach(unchangedNodes::remove);
    }
    replacedPaths.remove(path);
  }

  /** Reports another device's segment. A version that it has replaced must not return. */
  public void observeSegment(Segment segment) {
    if (!unchangedNodes.isEmpty()) {
      segment.records().stream()
          .filter(record ->
              record.change() instanceof Change.Save || record.change() instanceof Change.Remove)
          .forEach(record -> unchangedNodes.remove(record.chain().getNode()));
    }
  }

  /** Reports that a save under another name may have replaced the absent file at {@code path}. */
  void addReplacedPath(String path) {
    replacedPaths.add(path);
  }

  /** Reports a new file at {@code path}. */
  void observeSave(String path) {
    LocalFile file = filesByPath.remove(path);
    if (file != null) {
      // An offline device does not know yet whether the version is still current.
      context
          .getScheduler()
          .observeFuture(
              context.log().awaitBarrier(),
              _ -> context.getScheduler().execute(() -> publishVersion(path, file)));
    }
  }

  private void publishVersion(String path, LocalFile file) {
    Version version = Objects.requireNonNull(file.version());
    StoredNode node = context.index().findNode(version.node());
    Duration age =
        Duration.ofMillis(context.environment().clock().getWallMillis() - file.removedMillis());
    boolean isLive =
        node != null && context.index().getEntry(node.path()).view().findNode(node.id()) != null;
    if (unchangedNodes.remove(version.node())
        && !isLive
        && age.compareTo(context.retention().get().dividedBy(2)) < 0
        && !mayBeCollected.test(path, file)) {
      capture.captureStoredVersion(path, version, file.removedMillis() + 1);
    }
  }
}
