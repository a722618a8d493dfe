package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.cli.home.Directories;
import no.flette.cli.home.Home;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.inspect.VerifyReport;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.EventLoop;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.NettyNetwork;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "grid",
    description = "Inspect the storage servers, with the identity of any server or device.",
    subcommands = {GridCommand.Status.class, GridCommand.Verify.class})
final class GridCommand {
  private GridCommand() {}

  @Command(name = "status", description = "Show each server's state and space, and the redundancy.")
  static final class Status extends HomeCommand {
    @Option(names = "--json", description = "Print JSON.")
    boolean isJson;

    @Override
    void runCommand() throws IOException {
      GridStatus status = runInspection(getHome(), GridInspector::readStatus);
      if (isJson) {
        printJson(status);
      } else {
        GridText.formatStatus(status).forEach(this::printLine);
      }
    }
  }

  @Command(
      name = "verify",
      description = "Read and compare every share. Fail if any segment has fewer than 10.")
  static final class Verify extends HomeCommand {
    @Option(names = "--json", description = "Print JSON.")
    boolean isJson;

    @Override
    void runCommand() throws IOException {
      VerifyReport report = runInspection(getHome(), GridInspector::verifyShares);
      if (isJson) {
        printJson(report);
      } else {
        GridText.formatReport(report).forEach(this::printLine);
      }
      if (!report.isClean()) {
        throw new IOException(
            "verification failed: %d segments have a problem, and %d servers are unreachable"
                .formatted(report.problemCount(), report.unreachableServers().numbers().size()));
      }
    }
  }

  /** Uses a temporary copy of the membership, because a running daemon owns the home's file. */
  private static <T> T runInspection(
      Home home, Function<GridInspector, CompletableFuture<T>> inspection) throws IOException {
    FileSystem homeFiles = FileSystems.open(home.directory());
    Identity identity = Identity.load(homeFiles);
    CompletableFuture<T> result = new CompletableFuture<>();
    Path directory = Files.createTempDirectory("flette-grid-");
    try (EventLoop eventLoop = new EventLoop("flette", result::completeExceptionally);
        NettyNetwork network = new NettyNetwork(eventLoop, identity.toTlsCredentials())) {
      FileSystem copy = FileSystems.open(directory);
      MembershipStore.create(copy, MembershipStore.load(homeFiles));
      GridInspector inspector =
          new GridInspector(
              eventLoop.createEnvironment(),
              network,
              identity,
              MembershipStore.open(eventLoop, copy));
      eventLoop.execute(() -> eventLoop.observe(inspection.apply(inspector), result::complete));
      return result.join();
    } finally {
      Directories.deleteRecursively(directory);
    }
  }
}
