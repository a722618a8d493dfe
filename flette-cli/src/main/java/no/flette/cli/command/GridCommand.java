package no.flette.cli.command;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.cli.home.Home;
import no.flette.cli.setup.GridConnection;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.VerifyReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "grid",
    description =
        "Inspect the storage servers, from the home of any server, device or administrator.",
    subcommands = {GridCommand.Status.class, GridCommand.Verify.class})
final class GridCommand {
  private GridCommand() {}

  @Command(name = "status", description = "Show each server's state and space, and the redundancy.")
  static final class Status extends HomeCommand {
    @Mixin JsonOption json = new JsonOption();

    @Override
    void runCommand() throws IOException {
      GridStatus status = runInspection(getHome(), GridInspector::readStatus);
      printResult(json, status, GridText.formatStatus(status));
    }
  }

  @Command(
      name = "verify",
      description = "Read and compare every share. Fail if any segment has fewer than 10.")
  static final class Verify extends HomeCommand {
    @Mixin JsonOption json = new JsonOption();

    @Override
    void runCommand() throws IOException {
      VerifyReport report;
      try (ProgressBar bar = createProgressBar()) {
        report =
            runInspection(
                getHome(),
                inspector ->
                    inspector.verifyShares(progress ->
                        bar.showProgress(
                            progress.finishedFolderCount(),
                            progress.folderCount(),
                            GridText.formatProgress(progress))));
      }
      printResult(json, report, GridText.formatReport(report));
      if (!report.isClean()) {
        throw new IOException(
            "verification failed: %d segments have a problem, and %d servers are unreachable"
                .formatted(report.problemCount(), report.unreachableServers().numbers().size()));
      }
    }
  }

  private static <T> T runInspection(
      Home home, Function<GridInspector, CompletableFuture<T>> inspection) throws IOException {
    try (GridConnection connection = new GridConnection(home)) {
      return connection.runInspection(inspection);
    }
  }
}
