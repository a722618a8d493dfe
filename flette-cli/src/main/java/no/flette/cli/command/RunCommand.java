package no.flette.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import no.flette.cli.daemon.Daemon;
import no.flette.cli.daemon.Node;
import no.flette.cli.home.LastFailure;
import no.flette.cli.monitor.RotatingLog;
import no.flette.platform.Errors;
import picocli.CommandLine.Option;

/** A command that runs a node's daemon in the foreground. */
abstract class RunCommand extends HomeCommand {
  @Option(
      names = "--log",
      defaultValue = "${env:FLETTE_LOG:-false}",
      description = "Log to DIR/daemon.log, rotated at 16 MiB, instead of standard error.")
  boolean isLoggingToFile;

  abstract Node loadNode() throws IOException;

  @Override
  final void runCommand() throws IOException {
    if (isLoggingToFile) {
      PrintStream log =
          new PrintStream(
              new RotatingLog(getHome().getLogFile(), RotatingLog.MAX_FILE_BYTES), true, UTF_8);
      System.setErr(log);
      spec.commandLine().setErr(new PrintWriter(log, true, UTF_8));
    }
    try {
      Daemon.runNode(getHome(), loadNode(), this::printLine);
    } catch (IOException error) {
      LastFailure.recordFailure(getHome(), Errors.describeError(error));
      throw error;
    }
  }
}
