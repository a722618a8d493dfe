package no.flette.cli.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import no.flette.cli.home.Addresses;
import no.flette.cli.home.Durations;
import no.flette.platform.Errors;
import no.flette.platform.net.Address;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The root of the command tree, and the mapping of failures to messages and exit codes. */
@Command(
    name = "flette",
    versionProvider = VersionProvider.class,
    description = "Syncs shared folders through a grid of storage servers, with no coordinator.",
    footer = {"", "Exit codes: 0 success, 1 failure or timeout, 2 usage error."})
public final class FletteCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          AdminCommand.class,
          ServerCommand.class,
          DeviceCommand.class,
          FolderCommand.class,
          OnDemandCommands.Open.class,
          OnDemandCommands.Pin.class,
          OnDemandCommands.Free.class,
          MountCommand.class,
          ClaimCommands.Claim.class,
          ClaimCommands.Release.class,
          ReloadCommand.class,
          CompletionCommand.class,
          UiCommand.class,
          StatusCommand.class,
          WaitCommand.class,
          PauseCommand.class,
          ResumeCommand.class,
          ConflictsCommand.class,
          ResolveCommand.class,
          DiscardCommand.class,
          ChangesCommand.class,
          HistoryCommand.class,
          RestoreCommand.class,
          UndoCommand.class,
          MilestoneCommand.class,
          BackupCommand.class,
          MonitorCommands.Health.class,
          MonitorCommands.Metrics.class,
          GridCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean isVersionRequested;

  private FletteCommand() {}

  /** Runs one command and returns its exit code. */
  public static int executeCommand(
      PrintWriter output, PrintWriter errorOutput, String... arguments) {
    CommandLine commandLine = new CommandLine(new FletteCommand());
    selectSubcommands(arguments).forEach(commandLine::addSubcommand);
    return commandLine
        .setOut(output)
        .setErr(errorOutput)
        // A file name may start with '@'.
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .registerConverter(Duration.class, createConverter(Durations::parseDuration))
        .registerConverter(Address.class, createConverter(Addresses::parseAddress))
        .registerConverter(Path.class, createConverter(FletteCommand::parsePath))
        .setParameterExceptionHandler((error, _) -> reportUsageError(error))
        .setExecutionExceptionHandler((error, command, _) -> reportFailure(error, command))
        .execute(arguments);
  }

  /** Leaves out the commands that are not named, since building their models delays the start. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> subcommand : SUBCOMMANDS) {
      if (arguments.length > 0
          && subcommand != CompletionCommand.class
          && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(subcommand);
      }
    }
    return SUBCOMMANDS;
  }

  static <T> CommandLine.ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException error) {
        throw new TypeConversionException(error.getMessage());
      }
    };
  }

  /** Expands a leading {@code ~}, which the shells of Windows pass on unchanged. */
  private static Path parsePath(String text) {
    Path path = Path.of(text);
    return path.startsWith("~")
        ? Path.of(System.getProperty("user.home"), text.substring(1))
        : path;
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    PrintWriter output = command.getErr();
    output.println("flette: " + Terminal.escapeText(String.valueOf(error.getMessage())));
    if (!UnmatchedArgumentException.printSuggestions(error, output)) {
      command.usage(output);
    }
    return ExitCode.USAGE;
  }

  /** Reports an expected failure in one line. A defect propagates and prints its stack trace. */
  private static int reportFailure(Exception error, CommandLine command) throws Exception {
    Throwable cause = error instanceof UncheckedIOException ? error.getCause() : error;
    if (!(cause instanceof IOException failure)) {
      throw error;
    }
    command.getErr().println("flette: " + Terminal.escapeText(Errors.describeError(failure)));
    return ExitCode.SOFTWARE;
  }
}
