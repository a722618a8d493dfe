package no.flette.bench.row;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import no.flette.bench.system.FletteSystem;
import no.flette.bench.workload.Trial;
import no.flette.cli.home.Json;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.CommandResult;

/** C2: an administrator's commands and the repair of a wiped server, on the data of C1. */
final class AdministrationRow {
  private static final int FULL_SHARE_COUNT = 10;
  private static final double BYTES_PER_MEGABYTE = 1e6;

  private record GridStatus(int minShareCount, List<ServerStatus> servers) {}

  private record ServerStatus(int number, long shareBytes) {}

  private final Trial trial;
  private final FletteSystem system;
  private final ClusterDevice device;
  private final Figures figures = new Figures();

  private AdministrationRow(Trial trial) {
    this.trial = trial;
    system = (FletteSystem) trial.getSystem();
    device = system.getDevice(Trial.WRITER);
  }

  static Figures measureAdministration(Trial trial, Options options) throws IOException {
    CommandRow.populateGrid(trial, options);
    AdministrationRow row = new AdministrationRow(trial);
    row.measureInspection();
    row.measureRepair();
    row.measureClusterRestart();
    return row.figures;
  }

  private void measureInspection() throws IOException {
    waitForFullRedundancy();
    long shareBytes = readGridStatus().servers().stream().mapToLong(ServerStatus::shareBytes).sum();
    figures
        .addKeyFigure("grid_status_ms", measureGridStatusMillis("10 of 10"))
        .addKeyFigure("grid_verify_s", measureVerifySeconds())
        .addFigure("grid_mb", shareBytes / BYTES_PER_MEGABYTE);
  }

  /** Wipes the server with the most shares. The time includes its start and one status command. */
  private void measureRepair() throws IOException {
    ServerStatus largest =
        readGridStatus().servers().stream()
            .max(Comparator.comparingLong(ServerStatus::shareBytes))
            .orElseThrow();
    ClusterNode server = system.getServers().get(largest.number());
    server.wipeStorage();
    figures.addKeyFigure("grid_status_degraded_ms", measureGridStatusMillis("unreachable"));
    Stopwatch stopwatch = new Stopwatch();
    server.startDaemon();
    waitForFullRedundancy();
    figures
        .addKeyFigure("repair_s", stopwatch.getSeconds())
        .addFigure("repair_mb", largest.shareBytes() / BYTES_PER_MEGABYTE);
    measureVerifySeconds();
  }

  /**
   * The harness cannot adopt the daemons of {@code cluster up}, so it starts its own afterwards.
   */
  private void measureClusterRestart() throws IOException {
    system.checkNoCrash();
    figures.addKeyFigure("cluster_down_s", measureClusterSeconds("down"));
    system.getServers().forEach(ClusterNode::killDaemon);
    trial.listDevices().forEach(index -> system.getDevice(index).killDaemon());
    try {
      figures.addKeyFigure("cluster_up_s", measureClusterSeconds("up"));
    } finally {
      measureClusterSeconds("down");
    }
    trial.startDevices(trial.listDevices().size());
  }

  private double measureClusterSeconds(String action) throws IOException {
    Path directory = device.getHome().directory().resolve("../..").normalize();
    return CommandTimer.measureSeconds(
        () -> CommandResult.runFlette("cluster", action, directory.toString()), _ -> true);
  }

  private double measureGridStatusMillis(String expectedText) throws IOException {
    return CommandTimer.measureMedianMillis(
        () -> device.runFlette("grid", "status"), output -> output.contains(expectedText));
  }

  private double measureVerifySeconds() throws IOException {
    return CommandTimer.measureSeconds(
        () -> device.runFlette("grid", "verify"),
        output -> output.contains("Fewest intact shares: 10"));
  }

  private void waitForFullRedundancy() throws IOException {
    trial.waitUntil(
        () -> "10 shares of every version",
        () -> readGridStatus().minShareCount() == FULL_SHARE_COUNT);
  }

  private GridStatus readGridStatus() throws IOException {
    return Json.parseValue(
        device.runFlette("grid", "status", "--json").requireSuccess(), GridStatus.class);
  }
}
