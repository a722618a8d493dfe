package no.flette.device.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.disk.DiscardedFiles;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Moves the copies of saves that are never published to {@link DiscardedFiles}. */
final class SpoolBackups {
  /**
   * One copy.
   *
   * @param diskPath the file that makes a backup unnecessary if it has the same content
   */
  private record Move(SpooledFile file, String backupPath, String diskPath) {}

  private SpoolBackups() {}

  /** Returns null if none of {@code entries} has a copy. */
  static AutomaticBackups.@Nullable Backup createBackup(
      FolderContext context, EntryStore store, List<QueueEntry> entries) {
    List<Move> moves = new ArrayList<>();
    for (QueueEntry entry : entries) {
      SpooledFile file = entry.getRow().spooled();
      if (file != null) {
        String path = Objects.requireNonNullElse(store.findLocalPath(entry), entry.getPath());
        moves.add(
            new Move(
                file,
                PathKeys.joinPath("save-" + entry.getSequence(), path),
                context.index().getDiskPath(path)));
      }
    }
    return moves.isEmpty()
        ? null
        : directory -> {
          for (Move move : moves) {
            Snapshot current = context.workingCopy().takeSnapshot(move.diskPath);
            if (current == null || !current.hasContentOf(move.file.snapshot())) {
              DiscardedFiles.keepPrivateFile(
                  context.workingCopy(), move.file.spoolPath(), directory, move.backupPath);
            }
          }
        };
  }

  /** Retries until all of {@code files} are in an automatic backup. */
  static CompletableFuture<Void> backUpFiles(
      FolderContext context, AutomaticBackups backups, List<SpooledFile> files) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    if (files.isEmpty()) {
      result.complete(null);
    } else {
      startAttempt(context, backups, files, 0, result);
    }
    return result;
  }

  private static void startAttempt(
      FolderContext context,
      AutomaticBackups backups,
      List<SpooledFile> files,
      int failureCount,
      CompletableFuture<Void> result) {
    Scheduler scheduler = context.getScheduler();
    scheduler.observeFuture(
        backups.runBackup(
            Lane.BULK,
            directory -> {
              for (SpooledFile file : files) {
                DiscardedFiles.keepPrivateFile(
                    context.workingCopy(), file.spoolPath(), directory, file.path());
              }
            }),
        result::complete,
        _ ->
            scheduler.scheduleTask(
                Backoff.getDelay(failureCount),
                () -> startAttempt(context, backups, files, failureCount + 1, result)));
  }
}
