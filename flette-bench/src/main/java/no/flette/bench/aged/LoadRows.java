package no.flette.bench.aged;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import no.flette.bench.row.Figures;
import no.flette.grid.placement.Placement;
import no.flette.testkit.process.ClusterDevice;

/** G1, G2 and G6: an aged grid under a steady load of saves. */
record LoadRows(Grid grid, AgedOptions options) {
  private static final int ORDINARY_SAVE_BYTES = 100_000;
  private static final int SMALL_SAVE_BYTES = 8000;
  private static final int WARM_UP_SAVE_COUNT = 500;
  private static final Pattern CHECKPOINT_LINE =
      Pattern.compile("folder (\\w+): wrote a checkpoint of .* in (\\d+) ms");

  record WrittenCheckpoint(String folderId, long durationMillis) {}

  static List<WrittenCheckpoint> listCheckpoints(List<ClusterDevice> writers) throws IOException {
    List<WrittenCheckpoint> checkpoints = new ArrayList<>();
    for (ClusterDevice writer : writers) {
      CHECKPOINT_LINE
          .matcher(writer.readLog())
          .results()
          .map(match -> new WrittenCheckpoint(match.group(1), Long.parseLong(match.group(2))))
          .forEach(checkpoints::add);
    }
    return checkpoints;
  }

  /** Returns two writers that have the aged tree and have compiled their save path. */
  static List<ClusterDevice> startWarmWriters(Grid grid) throws IOException {
    List<ClusterDevice> writers = grid.startWriters(Grid.FIRST_ROW_DEVICE);
    grid.compareTrees(grid.getDevice(Grid.FIRST_AGING_DEVICE), writers.getFirst());
    new SaveLoop(grid, writers, grid.getFolders(), SMALL_SAVE_BYTES)
        .runSaves(WARM_UP_SAVE_COUNT, SaveLoop.UNLIMITED_RATE);
    return writers;
  }

  static SaveLoop createOrdinarySaves(Grid grid, List<ClusterDevice> writers) {
    return new SaveLoop(grid, writers, grid.getFolders(), ORDINARY_SAVE_BYTES);
  }

  Figures measureSaves() throws IOException {
    return measureLoad(createOrdinarySaves(grid, startWarmWriters(grid)));
  }

  Figures measureFanOut() throws IOException {
    List<ClusterDevice> readers = grid.startDevices(Grid.FIRST_READER, options.readerCount);
    SaveLoop loop = new SaveLoop(grid, startWarmWriters(grid), grid.getFolders(), SMALL_SAVE_BYTES);
    UsageMeter readerMeter = new UsageMeter(grid, readers);
    return measureLoad(loop)
        .addFigure(
            "reader_cpu_ms", readerMeter.readCpuMillis() / readers.size() / loop.getSaveCount());
  }

  /** All saves go to one folder, so that its next checkpoint becomes due soon. */
  Figures measureCheckpoints() throws IOException {
    List<ClusterDevice> writers = startWarmWriters(grid);
    SaveLoop loop = new SaveLoop(grid, writers, grid.getFolders().subList(0, 1), Aging.SAVE_BYTES);
    List<WrittenCheckpoint> earlier = listCheckpoints(writers);
    UsageMeter meter = new UsageMeter(grid, writers);
    loop.runSavesDuring(
        options.savesPerSecond,
        () ->
            grid.waitUntil(
                "a checkpoint is written", () -> listCheckpoints(writers).size() > earlier.size()));
    List<WrittenCheckpoint> written = listCheckpoints(writers);
    earlier.forEach(written::remove);
    return loop.addLatencies(new Figures(), "save")
        .addFigure("saves_per_s", loop.getSaveCount() / meter.getElapsedSeconds())
        .addFigure("until_checkpoint_s", meter.getElapsedSeconds())
        .addFigure("checkpoint_s", written.getFirst().durationMillis() / 1e3)
        .addFigure("writers_cpu_s", meter.readCpuMillis() / 1e3);
  }

  private Figures measureLoad(SaveLoop loop) throws IOException {
    Figures figures = new Figures().addFigure("commits", (double) grid.countCommits());
    UsageMeter meter = new UsageMeter(grid, grid.getServers());
    loop.runSaves((long) options.savesPerSecond * options.loadSeconds, options.savesPerSecond);
    loop.addLatencies(figures, "save")
        .addFigure("saves_per_s", loop.getSaveCount() / meter.getElapsedSeconds())
        .addFigure("servers_cpu_ms", meter.readCpuMillis() / loop.getSaveCount());
    return meter.addUnitCosts(
        figures, "holder", (long) loop.getSaveCount() * Placement.HOLDER_COUNT);
  }
}
