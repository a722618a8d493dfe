package no.flette.device.engine;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.index.Intent;
import no.flette.device.index.Journal;
import no.flette.device.index.LoadedDocument;
import no.flette.device.index.LocalFile;
import no.flette.device.install.SwapExecutor;
import no.flette.device.reconcile.DiskState;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.ReadMonitor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Gives the save of a document of the {@link LocklessTypes} the base that its editor has loaded, if
 * no process has read the version that was installed since (P3). See journal/open-files.md.
 */
public final class LoadedDocuments implements Closeable {
  /** A backup program reads every document. The least recently read ones are forgotten. */
  private static final int MAX_DOCUMENT_COUNT = 65_536;

  /** Which file a read at this position of the event stream has read. */
  private enum Phase {
    /** The one that the current swap is about to replace. */
    BEFORE_SWAP,
    INSTALLED,
    /** A save that is not captured yet. */
    OVERWRITTEN
  }

  private final FolderContext context;
  private final Journal journal;
  private final PathTable table;
  private final LocklessTypes types;
  private final ReadMonitor monitor;
  private final SequencedMap<String, LoadedDocument> documentsByPath = new LinkedHashMap<>();

  /** Has the paths that are pinned or in a swap. */
  private final Map<String, Phase> phasesByPath = new HashMap<>();

  private final AtomicBoolean hasLoggedFailure = new AtomicBoolean();

  LoadedDocuments(FolderContext context, PathTable table) {
    this.context = context;
    this.journal = context.index().getJournal();
    this.table = table;
    this.types = context.locklessTypes();
    this.monitor =
        context
            .getFileSystem()
            .createReadMonitor(context.getScheduler(), types::matchesPath, this::handleEvent);
    long bootMillis = context.index().getMetadata().getBootMillis();
    for (LoadedDocument document : journal.listLoaded()) {
      if (document.readMillis() < bootMillis || !types.matchesPath(document.path())) {
        journal.removeLoaded(document.path());
      } else {
        documentsByPath.put(document.path(), document);
        if (document.pinned() != null) {
          phasesByPath.put(document.path(), Phase.INSTALLED);
        }
      }
    }
  }

  /**
   * Monitors {@code diskDirectory} if one of {@code names} is such a document. Call on a worker.
   */
  public void watchDirectory(String diskDirectory, Stream<String> names) {
    try {
      if (names.anyMatch(types::matchesPath)) {
        monitor.addDirectory(diskDirectory);
      }
    } catch (IOException e) {
      if (!hasLoggedFailure.getAndSet(true)) {
        LoggerFactory.getLogger(LoadedDocuments.class)
            .warn(
                "folder {}: cannot observe reads in '{}'", context.folderName(), diskDirectory, e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    monitor.deliverEvents();
    monitor.close();
  }

  void beginSwap(Intent intent) {
    if (isMonitored(intent)) {
      monitor.deliverEvents();
      // A swap over a save fails, and must not hide that save.
      phasesByPath.compute(
          intent.path(), (_, phase) -> phase == Phase.OVERWRITTEN ? phase : Phase.BEFORE_SWAP);
      LoadedDocument document = documentsByPath.get(intent.path());
      if (document != null && document.pinned() == null) {
        putDocument(document.withPinned(findDocumentRow(intent.path())));
      }
    }
  }

  /** Call before the index records the outcome. */
  void endSwap(Intent intent, boolean isApplied) {
    if (isMonitored(intent)) {
      monitor.deliverEvents();
      String path = intent.path();
      if (findPinned(path) == null) {
        phasesByPath.remove(path);
      } else if (!isApplied || intent.next() == null) {
        // The swap has caused no event, so any that arrived is a save.
        advancePhase(path);
      }
    }
  }

  /** Gives the task's row the pinned base, if {@code capture} is a save over an unread version. */
  void observeCapture(PathTask task, DiskState.Present capture) {
    if (findPinned(task.path) == null) {
      return;
    }
    LocalFile installed = findDocumentRow(task.path);
    if (installed != null
        && (capture.hash() == null
            ? installed.snapshot().matchesStat(capture.stat())
            : installed.snapshot().hash().equals(capture.hash()))) {
      if (!installed.snapshot().hasSizeAndTimeOf(capture.stat())) {
        // The write has kept the content, so a later read is still one of the installed version.
        monitor.deliverEvents();
        phasesByPath.replace(task.path, Phase.INSTALLED);
      }
      return;
    }
    monitor.deliverEvents();
    LocalFile pinned = findPinned(task.path);
    if (pinned == null) {
      return;
    }
    putDocument(Objects.requireNonNull(documentsByPath.get(task.path)).withPinned(null));
    // The reads before a save that had no event, as while the device was stopped, are unknown too.
    if (phasesByPath.remove(task.path) == Phase.OVERWRITTEN
        && installed != null
        && !installed.snapshot().hasContentOf(pinned.snapshot())) {
      table.setRow(task, pinned.markUnpublished(pinned.base()).withDiskName(installed.diskName()));
    }
  }

  private void handleEvent(ReadMonitor.Event event) {
    String path = PathKeys.normalizePath(event.path());
    Phase phase = phasesByPath.getOrDefault(path, Phase.INSTALLED);
    if (event.kind() == ReadMonitor.Kind.WRITTEN) {
      advancePhase(path);
    } else if (phase != Phase.OVERWRITTEN) {
      LoadedDocument known = documentsByPath.get(path);
      putDocument(
          new LoadedDocument(
              path,
              known != null ? known.readMillis() : context.environment().clock().getWallMillis(),
              phase == Phase.BEFORE_SWAP ? findDocumentRow(path) : null));
      if (!table.isSwapping(path)) {
        phasesByPath.remove(path);
      }
    }
  }

  private void advancePhase(String path) {
    phasesByPath.computeIfPresent(
        path, (_, phase) -> phase == Phase.BEFORE_SWAP ? Phase.INSTALLED : Phase.OVERWRITTEN);
  }

  private boolean isMonitored(Intent intent) {
    return types.matchesPath(intent.path()) && !SwapExecutor.isRebase(intent);
  }

  private @Nullable LocalFile findPinned(String path) {
    LoadedDocument document = documentsByPath.get(path);
    return document == null ? null : document.pinned();
  }

  private @Nullable LocalFile findDocumentRow(String path) {
    LocalFile main = context.index().getEntry(path).getMain();
    return main != null && main.snapshot().isFile() ? main : null;
  }

  private void putDocument(LoadedDocument document) {
    if (!document.equals(documentsByPath.putLast(document.path(), document))) {
      journal.putLoaded(document);
    }
    if (documentsByPath.size() > MAX_DOCUMENT_COUNT) {
      String oldestPath = documentsByPath.pollFirstEntry().getKey();
      phasesByPath.remove(oldestPath);
      journal.removeLoaded(oldestPath);
    }
  }
}
