package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.daemon.Daemon;
import no.flette.cli.daemon.ServerNode;
import picocli.CommandLine.Command;

@Command(
    name = "server",
    description = "Run a storage server.",
    subcommands = ServerCommand.Run.class)
final class ServerCommand {
  private ServerCommand() {}

  @Command(
      name = "run",
      description = {
        "Run the server in the foreground until SIGTERM or SIGINT.",
        "Prints a line containing 'ready' when it is serving. Reads DIR/server.conf."
      })
  static final class Run extends HomeCommand {
    @Override
    void runCommand() throws IOException {
      Daemon.runNode(getHome(), ServerNode.load(getHome()), this::printLine);
    }
  }
}
