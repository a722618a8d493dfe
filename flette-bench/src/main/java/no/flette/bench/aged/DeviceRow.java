package no.flette.bench.aged;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import no.flette.bench.row.Figures;
import no.flette.cli.home.Json;
import no.flette.testkit.process.ClusterDevice;

/** G4: the device operations whose cost must not grow with the history. */
record DeviceRow(Grid grid) {
  private static final int MISSED_SAVE_COUNT = 600;

  /** Includes the check for lost commits, which follows a connection by 15 s. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);

  private static final Pattern BYTE_COUNTER = Pattern.compile("bytes_(?:sent|received):(\\d+)");

  private record FileHistory(List<Object> versions, boolean isPartial) {}

  Figures measureOperations() throws IOException {
    Figures figures = new Figures().addFigure("commits", (double) grid.countCommits());
    ClusterDevice agingDevice = grid.getDevice(Grid.FIRST_AGING_DEVICE);
    String folder = grid.getFolders().getFirst();
    ClusterDevice device = measureJoin(figures);
    grid.compareTrees(agingDevice, device);

    Path file = device.getRoot(folder).resolve(SaveLoop.getPath(agingDevice, 0));
    UsageMeter meter = new UsageMeter(grid, grid.getServers());
    String output = device.runFlette("history", file.toString(), "--json").requireSuccess();
    figures
        .addFigure("history_s", meter.getElapsedSeconds())
        .addFigure("history_servers_cpu_s", meter.readCpuMillis() / 1e3);
    FileHistory history = Json.parseValue(output, FileHistory.class);
    if (history.isPartial() || history.versions().isEmpty()) {
      throw new IOException("the history of " + file + " is incomplete: " + output);
    }

    device.runFlette("pause").requireSuccess();
    figures.addFigure(
        "reconnect_kb_per_folder", measureResumption(device) / 1e3 / grid.getFolders().size());

    device.runFlette("pause").requireSuccess();
    ClusterDevice writer = grid.getDevice(Grid.FIRST_ROW_DEVICE);
    Files.writeString(writer.getRoot(folder).resolve("local.txt"), "written before the join");
    List<ClusterDevice> writers = grid.startWriters(Grid.FIRST_ROW_DEVICE);
    figures.addFigure("join_with_file_mb", countTransferredBytes(writer) / 1e6);
    new SaveLoop(grid, writers, grid.getFolders(), Aging.SAVE_BYTES)
        .runSaves(MISSED_SAVE_COUNT, SaveLoop.UNLIMITED_RATE);
    return figures.addFigure(
        "catch_up_kb_per_commit", measureResumption(device) / 1e3 / MISSED_SAVE_COUNT);
  }

  private ClusterDevice measureJoin(Figures figures) throws IOException {
    UsageMeter meter = new UsageMeter(grid, grid.getServers());
    ClusterDevice device = grid.startDevices(Grid.FIRST_READER, 1).getFirst();
    figures
        .addFigure("join_s", meter.getElapsedSeconds())
        .addFigure("join_mb", countTransferredBytes(device) / 1e6);
    return device;
  }

  private long measureResumption(ClusterDevice device) throws IOException {
    device.runFlette("resume").requireSuccess();
    grid.waitForDevice(device, "synced");
    Grid.sleepFor(SETTLING_TIME);
    return countTransferredBytes(device);
  }

  /** Returns the bytes that the device's open connections have sent and received. */
  private static long countTransferredBytes(ClusterDevice device) throws IOException {
    return Disks.runProgram("ss", "--tcp", "--info", "--numeric", "--processes", "--oneline")
        .lines()
        .filter(line -> line.contains("pid=" + device.getProcessId() + ","))
        .flatMap(line -> BYTE_COUNTER.matcher(line).results())
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }
}
