package no.flette.device.engine;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.Hash;
import no.flette.core.Version;
import no.flette.device.disk.DiscardedFiles;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.index.OutboxCommit;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.device.publish.Spool;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import org.slf4j.LoggerFactory;

/**
 * Publishes the paths of a segment again after the servers lost it before its commit (P6). Servers
 * do not repair a prepared segment, so replacing its holders during the writer's absence loses it.
 *
 * <p>The new records replace the lost dots, so a copy of the segment that reappears is harmless.
 */
record LostSegment(
    FolderContext context,
    PathTable table,
    Spool spool,
    MovePublisher publisher,
    AutomaticBackups backups,
    DotSet dots,
    OutboxCommit commit) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** The index has forgotten what a deleted file was. This matches nothing on disk. */
  private static final Snapshot UNKNOWN_FILE =
      new Snapshot(
          new FileStat(FileStat.Type.FILE, 0, 0, 0, 0, false, false),
          Hash.computeHash(new byte[0]),
          true);

  /** Completes when the replacements are sealed and no version of the segment is live. */
  CompletableFuture<Void> republishPaths() {
    LoggerFactory.getLogger(LostSegment.class)
        .warn(
            "folder {}: the servers lost the uncommitted segment {}; publishing its {} paths again",
            context.folderName(),
            dots,
            commit.paths().size());
    // An index that was reset has none of the dots, and its rebuild publishes the files.
    List<String> paths =
        context.index().getKnowledge().containsAll(dots) ? commit.paths() : List.of();
    CompletableFuture<Void> result = new CompletableFuture<>();
    republishIdlePaths(paths, new HashMap<>(), result);
    return result;
  }

  /**
   * Repeats, because a swap owns its row. Awaits only these paths, because the changes of others
   * can wait for this commit to leave the outbox.
   */
  private void republishIdlePaths(
      List<String> paths, Map<String, LocalChange> changesByPath, CompletableFuture<Void> result) {
    List<String> swapping = paths.stream().filter(table::isSwapping).toList();
    List<CompletableFuture<Void>> discards =
        paths.stream().filter(path -> !table.isSwapping(path)).map(this::republishPath).toList();
    for (String path : paths) {
      PathTask task = table.findTask(path);
      if (task != null && task.change != null) {
        changesByPath.put(path, task.change);
      }
    }
    Scheduler scheduler = context.getScheduler();
    scheduler.observeFuture(
        Futures.awaitAll(discards),
        _ -> {
          changesByPath.entrySet().removeIf(entry -> !isPending(entry.getKey(), entry.getValue()));
          if (swapping.isEmpty()
              && changesByPath.isEmpty()
              && commit.paths().stream().noneMatch(this::awaitsReplacement)) {
            result.complete(null);
          } else {
            scheduler.scheduleTask(
                POLL_INTERVAL, () -> republishIdlePaths(swapping, changesByPath, result));
          }
        });
  }

  private boolean isPending(String path, LocalChange change) {
    PathTask task = table.findTask(path);
    return task != null && change.equals(task.change) && !task.isExempt;
  }

  private boolean awaitsReplacement(String path) {
    return hasLostVersion(path) || context.index().getEntry(path).hasUnpublishedMove();
  }

  /** Completes when the spool has released the path's saves that are not published again. */
  private CompletableFuture<Void> republishPath(String path) {
    CompletableFuture<Void> discarded = CompletableFuture.completedFuture(null);
    Entry entry = context.index().getEntry(path);
    LocalFile main = entry.getMain();

    boolean isInMain = main != null && !main.base().computeDifference(dots).equals(main.base());
    republishMoves(path);
    boolean isQueuedDelete =
        spool.listCommitted(commit).stream()
            .anyMatch(file -> file.isDelete() && file.path().equals(path));
    if ((isQueuedDelete || hasLostVersion(path))
        && spool.requeueCommitted(commit, path, isInMain ? null : dots)) {
      requestRead(path);
    } else {
      discarded = discardReplacedSaves(path, 0);
      if (entry.local() == null
          && context.filter().classifyEntry(entry) != PathFilter.Verdict.SYNCED) {
        entry.getLive().stream()
            .filter(version -> dots.containsDot(version.dot()))
            .forEach(version -> publisher.getVersionPublisher().republishVersion(path, version, 0));
      }
    }
    PathTask task = table.findTask(path);
    if (main != null && isInMain) {
      table.setRow(requestRead(path), main.markUnpublished(main.base()));
    } else if (entry.local() == null
        && !entry.isLive()
        && entry.placement().forwardPaths().isEmpty()
        && (task == null || task.change == null)) {
      LocalFile deleted = new LocalFile(null, dots, null, UNKNOWN_FILE, null, true);
      table.setRow(
          requestRead(path), deleted.markRemoved(context.environment().clock().getWallMillis()));
    }
    return discarded;
  }

  /** A colleague has replaced these saves, and the history lacks their bytes (I8). */
  private CompletableFuture<Void> discardReplacedSaves(String path, int attempt) {
    List<SpooledFile> saves =
        spool.listCommitted(commit).stream().filter(file -> file.path().equals(path)).toList();
    CompletableFuture<Void> result = new CompletableFuture<>();
    if (saves.isEmpty()) {
      result.complete(null);
      return result;
    }
    Scheduler scheduler = context.getScheduler();
    scheduler.observeFuture(
        backups.runBackup(
            Lane.BULK,
            directory -> {
              for (SpooledFile save : saves) {
                DiscardedFiles.keepPrivateFile(
                    context.workingCopy(), save.spoolPath(), directory, path);
              }
            }),
        _ -> {
          // A rename may have given them other paths meanwhile.
          List<SpooledFile> current =
              spool.listCommitted(commit).stream()
                  .filter(
                      file -> saves.stream().anyMatch(save -> save.sequence() == file.sequence()))
                  .toList();
          spool.deleteFiles(current);
          current.forEach(file -> requestRead(file.path()));
          result.complete(null);
        },
        _ ->
            scheduler.scheduleTask(
                Backoff.getDelay(attempt),
                () ->
                    scheduler.observeFuture(
                        discardReplacedSaves(path, attempt + 1), result::complete)));
    return result;
  }

  private void republishMoves(String path) {
    for (FileState file : context.index().listFiles(path)) {
      Version location = file.findLocation();
      if (location != null && dots.containsDot(location.dot())) {

        publisher.addMove(file.id(), FileMove.ofLocation(file, location), context.getGeneration());
      }
    }
  }

  private PathTask requestRead(String path) {
    return table.requestRead(path, Lane.INTERACTIVE, context.getGeneration());
  }

  private boolean hasLostVersion(String path) {
    return context.index().getEntry(path).getLive().stream()
        .anyMatch(version -> dots.containsDot(version.dot()));
  }
}
