package no.flette.cli.command;

import java.io.IOException;
import no.flette.cli.cluster.Demo;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description = {
      "Show and verify an overwrite, a three-way conflict and a read with 7 servers killed.",
      "Starts 10 servers and 3 devices as processes in a temporary directory, and stops them again."
    })
final class DemoCommand extends BaseCommand {
  @Override
  void runCommand() throws IOException {
    Demo.runDemo(this::printLine);
  }
}
