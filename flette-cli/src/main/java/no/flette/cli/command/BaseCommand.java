package no.flette.cli.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.Callable;
import no.flette.cli.home.Json;
import no.flette.cli.home.Times;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command whose output is escaped for the terminal. It fails by throwing an IOException. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class BaseCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  abstract void runCommand() throws IOException;

  @Override
  public final Integer call() throws IOException {
    runCommand();
    return ExitCode.OK;
  }

  final void printLine(String line) {
    spec.commandLine().getOut().println(Terminal.escapeText(line));
  }

  final void printWarning(String line) {
    spec.commandLine().getErr().println("flette: warning: " + Terminal.escapeText(line));
  }

  /** Prints {@code value} as JSON if that is requested, and {@code textLines} otherwise. */
  final void printResult(JsonOption json, Object value, List<String> textLines) {
    if (json.isEnabled) {
      printJson(value);
    } else {
      textLines.forEach(this::printLine);
    }
  }

  final void printJson(Object value) {
    PrintWriter output = spec.commandLine().getOut();
    Json.formatValue(value).lines().forEach(line -> output.print(Terminal.escapeText(line) + "\n"));
    output.flush();
  }

  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 there is a console only on a terminal.
  final ProgressBar createProgressBar() {
    return new ProgressBar(spec.commandLine().getOut(), System.console() != null);
  }

  /** Parses the time that a user gave as {@code optionName}. An age counts from {@code now}. */
  final long parseTimeMillis(String optionName, String text, Instant now) {
    try {
      ZoneId zone = Times.resolveLocalZone(text, System.getenv("TZ"));
      return Times.parseTime(text, now.atZone(zone)).toEpochMilli();
    } catch (IllegalArgumentException error) {
      throw createUsageError(optionName + ": " + error.getMessage());
    }
  }

  final ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
