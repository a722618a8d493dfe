package no.flette.cli.daemon;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.cli.desktop.Alert;
import no.flette.cli.desktop.DesktopNotifier;
import no.flette.cli.desktop.FolderAlerts;
import no.flette.device.Device;
import no.flette.device.DeviceApi;
import no.flette.device.DeviceApi.FolderStatus;
import no.flette.device.work.BlockedPath;
import no.flette.grid.proto.DeviceReport;
import no.flette.platform.Environment;
import no.flette.platform.Errors;

/** Passes a device's status on to the servers and to the desktop. Confined to the event loop. */
final class StatusPoller {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Environment environment;
  private final Device device;
  private final String release;
  private final Map<String, FolderAlerts> alertsByFolder = new HashMap<>();

  StatusPoller(Environment environment, Device device, String release) {
    this.environment = environment;
    this.device = device;
    this.release = release;
  }

  void schedulePoll() {
    environment.scheduler().scheduleTask(INTERVAL, this::pollStatus);
  }

  private void pollStatus() {
    Map<String, FolderStatus> folders = device.getStatus().folders();
    device.sendReport(createReport(folders.values()));
    if (DesktopNotifier.isEnabled()) {
      folders.forEach(
          (name, status) -> collectAlerts(name, status).forEach(DesktopNotifier::showAlert));
    }
    schedulePoll();
  }

  private DeviceReport createReport(Collection<FolderStatus> folders) {
    return DeviceReport.newBuilder()
        .setRelease(release)
        .setQueuedCount(folders.stream().mapToLong(FolderStatus::queuedCount).sum())
        .setDownloadCount(folders.stream().mapToLong(FolderStatus::downloadCount).sum())
        .setConflictCount(folders.stream().mapToLong(FolderStatus::conflictCount).sum())
        .setBlockedCount(folders.stream().mapToLong(FolderStatus::blockedCount).sum())
        .setProblemCount(folders.stream().mapToLong(folder -> folder.problems().size()).sum())
        .build();
  }

  private List<Alert> collectAlerts(String folderName, FolderStatus status) {
    FolderAlerts alerts = alertsByFolder.computeIfAbsent(folderName, FolderAlerts::new);
    long nowNanos = environment.clock().getMonotonicNanos();
    try {
      return alerts.addSample(takeSample(folderName, status), nowNanos);
    } catch (IOException notRunning) {
      return alerts.addSaveProblem(Errors.describeError(notRunning), nowNanos);
    }
  }

  private FolderAlerts.Sample takeSample(String folderName, FolderStatus status)
      throws IOException {
    List<String> openPaths = device.listOpenPaths(folderName);
    return new FolderAlerts.Sample(
        status.conflictCount(),
        status.conflictCount() == 0
            ? List.of()
            : device.getView(folderName).listConflicts("").items().stream()
                .map(DeviceApi.Conflict::path)
                .toList(),
        device.listMassDeletes().stream()
            .filter(delete -> delete.folder().equals(folderName))
            .toList(),
        status.openElsewhere().stream()
            .filter(document -> openPaths.contains(document.path()))
            .toList(),
        status.claims().stream()
            .filter(claim -> !claim.isOwn() && openPaths.contains(claim.path()))
            .toList(),
        status.blocked().stream().filter(path -> path.kind() == BlockedPath.Kind.UNSAVED).toList(),
        device.findSaveProblem(folderName).orElse(null));
  }
}
