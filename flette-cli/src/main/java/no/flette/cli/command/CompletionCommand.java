package no.flette.cli.command;

import java.io.PrintWriter;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Print a completion script for bash and zsh: source <(flette completion)")
final class CompletionCommand extends BaseCommand {
  @Override
  void runCommand() {
    PrintWriter output = spec.commandLine().getOut();
    output.print(AutoComplete.bash("flette", spec.root().commandLine()));
    output.flush();
  }
}
