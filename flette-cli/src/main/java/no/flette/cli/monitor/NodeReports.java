package no.flette.cli.monitor;

import java.util.Map;
import java.util.TreeMap;
import no.flette.device.DeviceApi.FolderStatus;
import no.flette.device.DeviceApi.Status;
import no.flette.grid.placement.Placement;
import no.flette.grid.proto.ServerStatus;

/** Derives metrics and health from a node's status. docs/monitoring.md lists both. */
public final class NodeReports {
  private NodeReports() {}

  public static Report describeDevice(Status status) {
    Report report = new Report();
    report.addMetric("flette_device_paused", "1 if syncing is paused.", status.isPaused() ? 1 : 0);
    report.addMetric("flette_device_servers", "Servers in the grid.", status.serverCount());
    report.addMetric(
        "flette_device_reachable_servers", "Connected servers.", status.reachableServerCount());
    Map<String, FolderStatus> folders = status.folders();
    report.addFolderMetric("flette_folder_files", "Live files.", folders, FolderStatus::fileCount);
    report.addFolderMetric(
        "flette_folder_queued_changes",
        "Local changes that are not acknowledged.",
        folders,
        FolderStatus::queuedCount);
    report.addFolderMetric(
        "flette_folder_pending_downloads",
        "Remote changes that are not in the working copy.",
        folders,
        FolderStatus::downloadCount);
    report.addFolderMetric(
        "flette_folder_conflicts",
        "Paths with concurrent versions.",
        folders,
        FolderStatus::conflictCount);
    report.addFolderMetric(
        "flette_folder_blocked_paths",
        "Paths that cannot be synced.",
        folders,
        FolderStatus::blockedCount);
    report.addFolderMetric(
        "flette_folder_problems",
        "Problems and warnings of the whole folder.",
        folders,
        folder -> folder.problems().size());
    Map<String, Long> deletedCounts = new TreeMap<>();
    folders.keySet().forEach(name -> deletedCounts.put(name, 0L));
    status.massDeletes().stream()
        .filter(notice -> !notice.isRestore())
        .forEach(notice ->
            deletedCounts.merge(
                notice.folder(), notice.deleteCount() - notice.returnedCount(), Long::sum));
    report.addFolderMetric(
        "flette_folder_mass_deleted_files",
        "Files in mass deletes that are neither undone nor dismissed.",
        deletedCounts,
        Long::longValue);
    if (status.isPaused()) {
      report.addProblem("syncing is paused");
    } else if (status.reachableServerCount() < Placement.HOLDER_COUNT) {
      report.addProblem(
          "%d servers are reachable, and a save needs %d"
              .formatted(status.reachableServerCount(), Placement.HOLDER_COUNT));
    } else {
      folders.forEach((name, folder) -> {
        if (!folder.problems().isEmpty()) {
          report.addProblem("folder %s has a problem; see 'flette status'".formatted(name));
        } else if (folder.blocked().stream().anyMatch(path -> path.kind().isError())) {
          report.addProblem(
              "folder %s has paths that an error blocks; see 'flette status'".formatted(name));
        }
      });
    }
    return report;
  }

  public static Report describeServer(ServerStatus status) {
    Report report = new Report();
    report.addMetric("flette_server_share_bytes", "Size of stored shares.", status.getShareBytes());
    report.addMetric("flette_server_free_bytes", "Usable disk space.", status.getUsableBytes());
    report.addMetric(
        "flette_server_capacity_bytes",
        "Size of the volumes plus the free space above the reserve.",
        status.getSpace().getCapacityBytes());
    report.addMetric(
        "flette_server_rebalancing",
        "1 while shares move to or from the server.",
        status.getSpace().getIsReceiving() || status.getSpace().getIsReleasing() ? 1 : 0);
    report.addMetric("flette_server_commits", "Stored commits.", status.getCommitCount());
    report.addMetric(
        "flette_server_pending_repairs",
        "Incomplete segments and damaged extents, capped at 1000.",
        status.getPendingRepairCount());
    report.addMetric(
        "flette_server_recovering",
        "1 while the server catches up with its peers.",
        status.getIsRecovering() ? 1 : 0);
    report.addMetric("flette_server_full", "1 if the disk is full.", status.getIsFull() ? 1 : 0);
    if (status.getIsRemoved()) {
      report.addProblem("the server was removed from this grid; stop it");
    } else if (status.getIsRecovering()) {
      report.addProblem("the server is catching up with its peers");
    }
    if (!status.getFailure().isEmpty()) {
      report.addProblem(status.getFailure());
    }
    if (status.getIsFull()) {
      report.addProblem("the disk is full");
    }
    if (status.getIncompatibleServersCount() > 0) {
      report.addProblem(
          "servers %s use another protocol version; upgrade all servers to one release"
              .formatted(status.getIncompatibleServersList()));
    }
    return report;
  }
}
