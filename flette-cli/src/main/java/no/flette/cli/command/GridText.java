package no.flette.cli.command;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import no.flette.cli.home.Sizes;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.VerifyReport;

/** The text output of the grid commands. */
final class GridText {
  private static final String ROW_FORMAT = "%6s  %-24s %-11s %12s %12s %5s %10s %8s";

  private GridText() {}

  static List<String> formatStatus(GridStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add(
        ROW_FORMAT.formatted(
            "SERVER", "ADDRESS", "STATE", "SHARES", "FREE", "FILL", "COMMITS", "REPAIRS"));
    status.servers().forEach(server -> lines.add(formatServer(server)));
    lines.add(
        "Redundancy: every version has at least %d of 10 shares reachable; 3 are needed."
            .formatted(status.minShareCount()));
    long incompleteCount =
        status.servers().stream().filter(GridStatus.Server::mayLackShares).count();
    if (incompleteCount > 0) {
      lines.add(
          "This assumes the worst of %d recovering or repairing servers; 'flette grid verify' counts the shares."
              .formatted(incompleteCount));
    }
    for (GridStatus.Server server : status.servers()) {
      if (server.state() == GridStatus.State.DRAINED) {
        lines.add("Server %d is drained and can be removed.".formatted(server.number()));
      }
    }
    String remaining = Sizes.formatBytes(status.rebalancing().remainingBytes());
    switch (status.rebalancing().phase()) {
      case LEVEL -> {}
      case MOVING -> lines.add("Rebalancing: about %s left to move.".formatted(remaining));
      case PAUSED ->
          lines.add(
              "Rebalancing of about %s waits for the unreachable or repairing servers."
                  .formatted(remaining));
      case EXHAUSTED ->
          lines.add(
              "Rebalancing has ended %s short of equal levels: the rest can move only in larger parts."
                  .formatted(remaining));
    }
    return lines;
  }

  static List<String> formatReport(VerifyReport report) {
    List<String> lines = new ArrayList<>();
    report.problems().forEach(problem -> lines.add(formatProblem(problem)));
    if (report.problemCount() > report.problems().size()) {
      lines.add("%d more problems".formatted(report.problemCount() - report.problems().size()));
    }
    if (!report.unreachableServers().numbers().isEmpty()) {
      lines.add("Unreachable servers: " + report.unreachableServers().numbers());
    }
    if (report.mayMissSegments()) {
      lines.add("They may have the only shares of versions that no reachable server knows of.");
    }
    report
        .dependentCountsBySite()
        .forEach((site, count) ->
            lines.add(
                "Without site '%s', %d segments or checkpoint parts would be unreadable."
                    .formatted(site, count)));
    if (report.skippedFolderCount() > 0) {
      lines.add(
          "Skipped %d folders that this device may not read; a server's home verifies all."
              .formatted(report.skippedFolderCount()));
    }
    lines.add(
        "Read %s of %d segments and %d checkpoints in %d folders. Problems: %d. Fewest intact shares: %d."
            .formatted(
                Sizes.formatBytes(report.shareBytes()),
                report.segmentCount(),
                report.checkpointCount(),
                report.folderCount(),
                report.problemCount(),
                report.minShareCount()));
    return lines;
  }

  static String formatProgress(GridInspector.Progress progress) {
    return "folder %d of %d, %d segments, %s"
        .formatted(
            progress.finishedFolderCount() + 1,
            progress.folderCount(),
            progress.segmentCount(),
            Sizes.formatBytes(progress.shareBytes()));
  }

  private static String formatServer(GridStatus.Server server) {
    String state = server.state().name().toLowerCase(Locale.ROOT);
    if (server.state() == GridStatus.State.UNREACHABLE) {
      return "%6d  %-24s %s (%s)"
          .formatted(server.number(), server.address(), state, server.failure());
    }
    return ROW_FORMAT.formatted(
            server.number(),
            server.address(),
            state,
            Sizes.formatBytes(server.shareBytes()),
            Sizes.formatBytes(server.usableBytes()),
            server.fillPercent() + "%",
            server.commitCount(),
            server.pendingRepairCount())
        + (server.failure().isEmpty() ? "" : "  (%s)".formatted(server.failure()));
  }

  private static String formatProblem(VerifyReport.Problem problem) {
    return "%s of device %s in folder %s: intact on %s, incomplete on %s, inconsistent on %s"
        .formatted(
            problem.subject(),
            problem.device(),
            problem.folderId(),
            problem.intactServers().numbers(),
            problem.incompleteServers().numbers(),
            problem.inconsistentServers().numbers());
  }
}
