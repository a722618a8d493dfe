package no.flette.bench.aged;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import no.flette.bench.row.Figures;
import no.flette.cli.home.Directories;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code bin/bench aged}. */
@Command(
    name = "bench aged",
    sortOptions = false,
    description = "Ages a grid, and runs each row on a copy of it. See docs/benchmarks.md.")
public final class AgedCommand implements Callable<Integer> {
  private enum AgedRow {
    G1,
    G2,
    G3,
    G3L,
    G4,
    G5,
    G5S,
    G6,
    G7
  }

  @Parameters(paramLabel = "ROW", description = "${COMPLETION-CANDIDATES}. Default: all.")
  private List<AgedRow> rows = List.of(AgedRow.values());

  @Mixin private AgedOptions options = new AgedOptions();

  @Option(names = "--help", usageHelp = true, description = "Prints this text.")
  boolean isHelpRequested;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new AgedCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    if (options.checkoutDirectory != null) {
      System.setProperty(
          "flette.launcher",
          options.checkoutDirectory.toAbsolutePath().resolve("bin/flette").toString());
    }
    Path workspace = Files.createTempDirectory(options.parentDirectory, "flette-aged-");
    Path agedDirectory =
        Objects.requireNonNullElse(options.gridDirectory, workspace.resolve("aged"));
    for (AgedRow row : rows) {
      Path directory = workspace.resolve(row.name());
      try (Grid grid =
          row == AgedRow.G7
              ? Grid.createGrid(directory, options)
              : Aging.copyAgedGrid(agedDirectory, directory, options)) {
        Figures figures = runRow(row, grid);
        grid.verifyGrid();
        System.out.println(row + " " + figures);
      } catch (IOException failure) {
        System.err.printf("%s failed; see %s: %s%n", row, workspace, failure);
        return 1;
      }
      Directories.deleteRecursively(directory);
    }
    Directories.deleteRecursively(workspace);
    return 0;
  }

  private Figures runRow(AgedRow row, Grid grid) throws IOException {
    return switch (row) {
      case G1 -> new LoadRows(grid, options).measureSaves();
      case G2 -> new LoadRows(grid, options).measureFanOut();
      case G3 -> new MaintenanceRows(grid).measureWipe();
      case G3L -> new MaintenanceRows(grid).measureLoss();
      case G4 -> new DeviceRow(grid).measureOperations();
      case G5 -> new MaintenanceRows(grid).measureBases();
      case G5S -> new MaintenanceRows(grid).measureScrub();
      case G6 -> new LoadRows(grid, options).measureCheckpoints();
      case G7 -> new FillRow(grid, options).measureFillLevels();
    };
  }
}
