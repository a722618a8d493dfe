package no.flette.bench.aged;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import no.flette.bench.row.Figures;
import no.flette.bench.system.FletteSystem;
import no.flette.server.config.ServerConfig;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;

/** G7: fill levels after an import onto disks of 1 to 4 units, and after servers are added. */
record FillRow(Grid grid, AgedOptions options) {
  private static final int MAX_DISK_UNITS = 4;
  private static final double IMPORT_FILL_LEVEL = 0.35;
  private static final int FILE_BYTES = 500_000;
  private static final int OFFICE_SAVES_PER_SECOND = 14;
  private static final int REFERENCE_SAVE_COUNT = 420;

  private static final Pattern MOVE_LINE = Pattern.compile("Passing .* with (\\d+) bytes");

  /** A status costs CPU time on every server, which would delay the saves. */
  private static final Duration POLL_DELAY = Duration.ofSeconds(5);

  Figures measureFillLevels() throws IOException {
    mountDisks(grid.getServers());
    grid.startServers();
    List<ClusterDevice> writers = grid.startWriters(Grid.FIRST_AGING_DEVICE);
    importFiles(writers.getFirst());
    Figures figures = new Figures();
    addFillLevels(figures, "imported");
    if (grid.readStatus().stream().anyMatch(server -> server.state().equals("FULL"))) {
      return figures;
    }
    SaveLoop reference = LoadRows.createOrdinarySaves(grid, writers);
    reference.runSaves(REFERENCE_SAVE_COUNT, OFFICE_SAVES_PER_SECOND);

    waitUntilLevel();
    long earlierBytes = countMovedBytes();
    figures.addFigure("leveling_moved_mb", earlierBytes / 1e6);
    addFillLevels(figures, "leveled");
    List<Grid.ServerRow> before = grid.readStatus();
    mountDisks(grid.addServers(options.addedServerCount, options.basePort));
    grid.startServers();
    UsageMeter meter = new UsageMeter(grid, grid.getServers());
    SaveLoop loop = LoadRows.createOrdinarySaves(grid, writers);
    loop.runSavesDuring(OFFICE_SAVES_PER_SECOND, this::waitUntilLevel);
    addFillLevels(figures, "final");
    figures
        .addFigure("rebalanced_s", meter.getElapsedSeconds())
        .addFigure("moved_mb", (countMovedBytes() - earlierBytes) / 1e6)
        .addFigure("necessary_mb", computeSurplusBytes(before) / 1e6);
    return loop.addLatencies(reference.addLatencies(figures, "save"), "save_during_moves");
  }

  private long getCapacityBytes(int serverNumber) {
    return ((long) options.smallestDiskMebibytes << 20) * (1 + serverNumber % MAX_DISK_UNITS);
  }

  private long sumCapacityBytes() {
    return IntStream.range(0, grid.getServers().size()).mapToLong(this::getCapacityBytes).sum();
  }

  private void mountDisks(List<ClusterNode> servers) throws IOException {
    for (ClusterNode server : servers) {
      grid.getDisks()
          .mountSizedDisk(
              server,
              getCapacityBytes(grid.getServers().indexOf(server))
                  + ServerConfig.DEFAULT.reservedBytes());
    }
  }

  private void importFiles(ClusterDevice writer) throws IOException {
    double contentBytes = IMPORT_FILL_LEVEL * sumCapacityBytes() / FletteSystem.EXPANSION_FACTOR;
    byte[] content = new byte[FILE_BYTES];
    for (int index = 0; index < contentBytes / FILE_BYTES; index++) {
      ThreadLocalRandom.current().nextBytes(content);
      String folder = grid.getFolders().get(index % grid.getFolders().size());
      Files.write(writer.getRoot(folder).resolve("import" + index + ".bin"), content);
    }
    grid.verifyTrees();
  }

  /** The levels are the file systems' own, without the reserve. */
  private void addFillLevels(Figures figures, String prefix) throws IOException {
    List<Grid.ServerRow> rows = grid.readStatus();
    DoubleSummaryStatistics levels = new DoubleSummaryStatistics();
    for (int number = 0; number < rows.size(); number++) {
      long freeBytes = rows.get(number).usableBytes() - ServerConfig.DEFAULT.reservedBytes();
      levels.accept(100 - 100.0 * freeBytes / getCapacityBytes(number));
    }
    figures
        .addFigure(prefix + "_min_percent", levels.getMin())
        .addFigure(prefix + "_max_percent", levels.getMax());
  }

  /** Returns the bytes by which {@code rows} exceed an equal level on all present servers. */
  private double computeSurplusBytes(List<Grid.ServerRow> rows) {
    double level = rows.stream().mapToDouble(Grid.ServerRow::shareBytes).sum() / sumCapacityBytes();
    return IntStream.range(0, rows.size())
        .mapToDouble(
            number -> Math.max(0, rows.get(number).shareBytes() - level * getCapacityBytes(number)))
        .sum();
  }

  /** Sums what the donors have logged. */
  private long countMovedBytes() throws IOException {
    long byteCount = 0;
    for (ClusterNode server : grid.getServers()) {
      byteCount +=
          MOVE_LINE
              .matcher(server.readLog())
              .results()
              .mapToLong(match -> Long.parseLong(match.group(1)))
              .sum();
    }
    return byteCount;
  }

  private void waitUntilLevel() throws IOException {
    grid.waitUntil(
        "the disks are level",
        () -> {
          Grid.sleepFor(POLL_DELAY);
          return !grid.isRebalancing();
        });
  }
}
