package no.flette.device.engine;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.install.SwapExecutor;
import no.flette.device.reconcile.Operation;
import no.flette.device.reconcile.Step;
import no.flette.device.transfer.FileStager;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Orders the two tasks of a merged rename, so that the new path gets its content without a
 * download.
 *
 * <p>Normally the file moves. The old path is removed like any other, which puts the file into the
 * private area and verifies it there (I8). That file then becomes the new path's staged file. Both
 * steps are ordinary intents, so a crash between them costs only a download.
 *
 * <p>If the old file must stay for now, or the new version differs from it, the new path copies
 * from it and the removal waits for that. See journal/bulk-throughput.md.
 */
final class LocalMoves {
  /** A pair of paths with the same content. */
  static final class Link {
    final String sourcePath;
    final String targetPath;

    /** Whether the target waits for the source's file, rather than the source for a copy. */
    boolean isMove;

    Link(String sourcePath, String targetPath, boolean isMove) {
      this.sourcePath = sourcePath;
      this.targetPath = targetPath;
      this.isMove = isMove;
    }
  }

  private final FolderIndex index;
  private final PathTable table;

  LocalMoves(FolderIndex index, PathTable table) {
    this.index = index;
    this.table = table;
  }

  /** Pairs the files that a merged segment removes with those that it adds, by content. */
  void linkTasks(Segment segment) {
    Map<Hash, Deque<PathTask>> sourcesByHash = findSources(segment);
    for (LogRecord record : sourcesByHash.isEmpty() ? List.<LogRecord>of() : segment.records()) {
      Deque<PathTask> sources =
          record.item() instanceof Item.File file ? sourcesByHash.get(file.content().hash()) : null;
      PathTask target = table.findTask(record.getWrittenPath());
      if (sources != null && target != null && !index.isLocalDirectory(target.path)) {
        // The last source also serves any further targets, which copy it.
        PathTask source = sources.size() > 1 ? sources.remove() : sources.element();
        boolean isMove =
            source.isReady
                && source.status == PathTask.Status.IDLE
                && source.install.outgoingMove == null;
        endMove(source);
        source.install.outgoingMove = new Link(source.path, target.path, isMove);
        target.install.incomingMove = source.install.outgoingMove;
      }
    }
  }

  /** Returns the path whose file is about to be moved to {@code target}. */
  Optional<String> findAwaitedSource(PathTask target) {
    return Optional.ofNullable(target.install.incomingMove)
        .filter(link -> link.isMove)
        .map(link -> link.sourcePath);
  }

  /** Returns the path that must copy the file of {@code source} before it is removed. */
  Optional<String> findAwaitedTarget(PathTask source) {
    Link link = source.install.outgoingMove;
    PathTask target = link == null ? null : table.findTask(link.targetPath);
    if (target == null
        || target.isStalled()
        || target.install.failure != null
        || target.install.staged != null) {
      return Optional.empty();
    }
    Entry entry = index.getEntry(source.path);
    return entry.isLive() || findMovedVersion(source, entry.getMain()) != null
        ? Optional.empty()
        : Optional.of(target.path);
  }

  /** Ends a move unless {@code step} removes its file. A source waits for a copy only once. */
  void observeStep(PathTask source, Step step) {
    if (source.install.outgoingMove != null
        && !(step instanceof Step.Swap(Operation operation)
            && operation.target() == null
            && findMovedVersion(source, operation.previous()) != null)) {
      endMove(source);
    }
  }

  /** Ends the wait of the task, if any, that expects the file of {@code source}. */
  void endMove(PathTask source) {
    Link link = source.install.outgoingMove;
    source.install.outgoingMove = null;
    if (link != null && link.isMove) {
      link.isMove = false;
      table.wakeDependents(source.path);
    }
  }

  /**
   * Makes {@code displaced}, which has the content of {@code removed}, the target's staged file.
   */
  boolean offerFile(PathTask source, LocalFile removed, SwapExecutor.Displaced displaced) {
    Version version = findMovedVersion(source, removed);
    FileStat stat = displaced.snapshot().stat();
    if (version == null || !removed.snapshot().hasAttributesOf(stat)) {
      return false;
    }
    PathTask target =
        Objects.requireNonNull(
            table.findTask(Objects.requireNonNull(source.install.outgoingMove).targetPath));
    target.install.fetched =
        new Operation(
            target.path,
            null,
            new Operation.Target(null, DotSet.of(version.dot()), version, false));
    target.install.staged =
        new FileStager.Staged(
            displaced.path(), new Snapshot(stat, removed.snapshot().hash(), false));
    // The file has no visible name until the target's swap, which must not queue behind new tasks.
    target.isReady = false;
    table.wakeTask(target);
    return true;
  }

  private Map<Hash, Deque<PathTask>> findSources(Segment segment) {
    Map<Hash, Deque<PathTask>> sourcesByHash = new HashMap<>();
    for (LogRecord record : segment.records()) {
      PathTask task = record.isDelete() ? table.findTask(record.getWrittenPath()) : null;
      if (task != null) {
        Entry entry = index.getEntry(task.path);
        LocalFile main = entry.getMain();
        if (main != null && main.snapshot().isFile() && !entry.isLive()) {
          sourcesByHash.computeIfAbsent(main.snapshot().hash(), _ -> new ArrayDeque<>(1)).add(task);
        }
      }
    }
    return sourcesByHash;
  }

  /** Returns the version that {@code file} can show at the target of {@code source}, if any. */
  private @Nullable Version findMovedVersion(PathTask source, @Nullable LocalFile file) {
    Link link = source.install.outgoingMove;
    PathTask target = link == null || !link.isMove ? null : table.findTask(link.targetPath);
    if (file == null || target == null || target.install.fetched != null) {
      return null;
    }
    Entry entry = index.getEntry(target.path);
    // An exchange would leave the replaced file under a private name that is the old path's.
    return entry.getLive().stream()
        .filter(version -> entry.local() == null && Operation.showsItem(file, version.item()))
        .findFirst()
        .orElse(null);
  }
}
