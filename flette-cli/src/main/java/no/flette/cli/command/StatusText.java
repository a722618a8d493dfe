package no.flette.cli.command;

import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import no.flette.cli.home.Sizes;
import no.flette.cli.home.Times;
import no.flette.device.DeviceApi.FolderStatus;
import no.flette.device.DeviceApi.Status;
import no.flette.device.claims.FileClaim;
import no.flette.device.filter.PathWarning;
import no.flette.device.history.HistoryApi;
import no.flette.device.transfer.TransferProgress;
import no.flette.device.work.BlockedPath;
import no.flette.grid.placement.Placement;
import no.flette.grid.pool.Direction;

/** Renders a device's status as lines of text. */
final class StatusText {
  private StatusText() {}

  static List<String> formatStatus(Status status) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%d of %d servers reachable%s"
            .formatted(
                status.reachableServerCount(),
                status.serverCount(),
                status.isPaused() ? " (paused; 'flette resume' reconnects)" : ""));
    if (status.reachableServerCount() == Placement.HOLDER_COUNT
        && status.serverCount() > Placement.HOLDER_COUNT) {
      lines.add("warning: saving stops if one more server fails");
    }
    status
        .folders()
        .forEach((name, folder) -> {
          lines.add(
              "%s: files %d, queued %d, downloads %d, conflicts %d, blocked %d"
                  .formatted(
                      name,
                      folder.fileCount(),
                      folder.queuedCount(),
                      folder.downloadCount(),
                      folder.conflictCount(),
                      folder.blockedCount()));
          status
              .transfers()
              .getOrDefault(name, List.of())
              .forEach(transfer -> lines.add("  " + formatTransfer(name, transfer)));
          formatProblems(name, folder).forEach(line -> lines.add("  " + line));
          formatWarnings(name, folder).forEach(line -> lines.add("  " + line));
          folder
              .openElsewhere()
              .forEach(document ->
                  lines.add(
                      "  %s/%s is open on %s".formatted(name, document.path(), document.device())));
          folder.claims().forEach(claim -> lines.add("  " + formatClaim(name, claim)));
        });
    status.massDeletes().forEach(notice -> lines.add(formatMassDelete(notice)));
    return lines;
  }

  static String formatClaim(String folderName, FileClaim claim) {
    return "%s/%s is claimed by %s until %s%s%s"
        .formatted(
            folderName,
            claim.path(),
            claim.isOwn() ? "this device" : claim.device(),
            Times.formatTime(claim.expiryMillis(), ZoneId.systemDefault()),
            claim.isQueued() ? " (not published yet)" : "",
            claim.note().isEmpty() ? "" : ": " + claim.note());
  }

  private static String formatTransfer(String folderName, TransferProgress transfer) {
    long rate = transfer.bytesPerSecond();
    long seconds = Math.ceilDiv(transfer.totalBytes() - transfer.doneBytes(), Math.max(1, rate));
    return "%s %s/%s: %s of %s, %s/s, %s"
        .formatted(
            transfer.direction() == Direction.UPLOAD ? "uploading" : "downloading",
            folderName,
            transfer.path(),
            Sizes.formatBytes(transfer.doneBytes()),
            Sizes.formatBytes(transfer.totalBytes()),
            Sizes.formatBytes(rate),
            rate == 0 ? "waiting" : "%d min %d s left".formatted(seconds / 60, seconds % 60));
  }

  private static String formatMassDelete(HistoryApi.MassDelete notice) {
    if (notice.isRestore()) {
      return "%s restored an earlier state, which removed %d newer files in %s/%s; they stay in the history"
          .formatted(notice.device(), notice.deleteCount(), notice.folder(), notice.directory());
    }
    return "%s deleted %d files in %s/%s%s; to undo that, restore it with --missing-only --at %s"
        .formatted(
            notice.device(),
            notice.deleteCount(),
            notice.folder(),
            notice.directory(),
            notice.returnedCount() == 0
                ? ""
                : ", of which %d are still deleted"
                    .formatted(notice.deleteCount() - notice.returnedCount()),
            Instant.ofEpochMilli(notice.restoreTimeMillis()));
  }

  private static List<String> formatWarnings(String name, FolderStatus folder) {
    List<String> lines = new ArrayList<>();
    for (PathWarning warning : folder.warnings()) {
      lines.add("warning for %s/%s: %s".formatted(name, warning.path(), warning.reason()));
    }
    long unlistedCount = folder.warningCount() - folder.warnings().size();
    if (unlistedCount > 0) {
      lines.add("%d more paths have warnings in %s".formatted(unlistedCount, name));
    }
    return lines;
  }

  /** Returns a line for each problem and each blocked path of a folder. */
  static List<String> formatProblems(String name, FolderStatus folder) {
    List<String> lines = new ArrayList<>();
    folder.problems().forEach(problem -> lines.add("problem in " + name + ": " + problem));
    for (BlockedPath blocked : folder.blocked()) {
      lines.add("blocked %s/%s: %s".formatted(name, blocked.path(), blocked.reason()));
    }
    long unlistedCount = folder.blockedCount() - folder.blocked().size();
    if (unlistedCount > 0) {
      lines.add("%d more paths are blocked in %s".formatted(unlistedCount, name));
    }
    return lines;
  }
}
