package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.daemon.Node;
import no.flette.cli.daemon.PendingNode;
import picocli.CommandLine.Command;

@Command(
    name = "server",
    description = "Set up and run a storage server.",
    subcommands = {InitCommands.InitServer.class, ServerCommand.Run.class})
final class ServerCommand {
  private ServerCommand() {}

  @Command(
      name = "run",
      description = {
        "Run the server in the foreground until SIGTERM or SIGINT.",
        "Prints a line containing 'ready' when it is serving. Reads DIR/server.conf."
      })
  static final class Run extends RunCommand {
    @Override
    Node loadNode() throws IOException {
      return PendingNode.loadServer(getHome());
    }
  }
}
