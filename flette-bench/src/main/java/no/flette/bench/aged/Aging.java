package no.flette.bench.aged;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import no.flette.bench.row.Figures;
import no.flette.grid.placement.Placement;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;

/** Creates an aged grid with real devices, so that any release can be aged in the same way. */
final class Aging {
  static final int SAVE_BYTES = 1000;

  private static final int ROUND_SAVE_COUNT = 10_000;
  private static final String COMPLETION_MARKER = "aged";

  private Aging() {}

  /** Returns a running copy of the grid in {@code agedDirectory}, which is aged first if absent. */
  static Grid copyAgedGrid(Path agedDirectory, Path directory, AgedOptions options)
      throws IOException {
    if (!Files.exists(agedDirectory.resolve(COMPLETION_MARKER))) {
      ageGrid(agedDirectory, options);
    }
    Disks.runProgram("cp", "-a", agedDirectory.toString(), directory.toString());
    Grid grid = new Grid(directory, options);
    try {
      if (options.hasSlowDisks) {
        for (ClusterNode server : grid.getServers()) {
          grid.getDisks().mountSlowDisk(server);
        }
      }
      grid.startServers();
      return grid;
    } catch (IOException failure) {
      try (grid) {
        throw failure;
      }
    }
  }

  private static void ageGrid(Path directory, AgedOptions options) throws IOException {
    try (Grid grid = Grid.createGrid(directory, options)) {
      grid.startServers();
      List<ClusterDevice> writers = grid.startWriters(Grid.FIRST_AGING_DEVICE);
      for (long commitCount = 0; commitCount < options.commitCount; ) {
        SaveLoop loop = new SaveLoop(grid, writers, grid.getFolders(), SAVE_BYTES);
        UsageMeter meter = new UsageMeter(grid, grid.getServers());
        loop.runSaves(
            Math.min(ROUND_SAVE_COUNT, options.commitCount - commitCount), SaveLoop.UNLIMITED_RATE);
        long previousCount = commitCount;
        commitCount = grid.countCommits();
        System.out.println(
            "aging "
                + meter.addUnitCosts(
                    new Figures().addFigure("commits", (double) commitCount),
                    "holder",
                    (commitCount - previousCount) * Placement.HOLDER_COUNT));
      }
      grid.waitUntil(
          "each folder has a checkpoint",
          () ->
              LoadRows.listCheckpoints(writers).stream()
                      .map(LoadRows.WrittenCheckpoint::folderId)
                      .distinct()
                      .count()
                  == grid.getFolders().size());
      grid.verifyTrees();
    }
    Files.createFile(directory.resolve(COMPLETION_MARKER));
  }
}
