package no.flette.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import no.flette.cli.api.Deadline;
import no.flette.cli.home.DaemonInfo;
import no.flette.cli.home.Home;
import no.flette.cli.home.HomeLock;
import no.flette.cli.home.NodeKind;

/** Starts and finds the background daemon of one home. */
public record NodeProcess(NodeKind kind, Home home) {
  /** Allows for 50 JVMs that start at once on 2 cores. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  /** Linux derives start times from the boot time, which moves when the clock is set. */
  private static final Duration START_TIME_TOLERANCE = Duration.ofSeconds(5);

  private static final int LOG_TAIL_BYTES = 4096;
  private static final String LAUNCHER_PROPERTY = "flette.launcher";
  private static final String JAVA_OPTIONS_VARIABLE = "FLETTE_JAVA_OPTS";

  /** Returns the command line that runs {@code flette} with {@code arguments}. */
  public static List<String> createCommand(String... arguments) throws IOException {
    String launcher = System.getProperty(LAUNCHER_PROPERTY);
    if (launcher == null) {
      throw new IOException(
          "the system property %s must name the flette launcher".formatted(LAUNCHER_PROPERTY));
    }
    List<String> command = new ArrayList<>(List.of(launcher));
    command.addAll(List.of(arguments));
    return command;
  }

  public String getName() {
    return home.directory().getFileName().toString();
  }

  /**
   * Starts the daemon, which outlives this process and its terminal.
   *
   * @param javaOptions appended to the inherited {@code FLETTE_JAVA_OPTS}
   */
  public Process startDaemon(String javaOptions) throws IOException {
    return startDaemon(Path.of(createCommand().getFirst()), javaOptions);
  }

  /** The same with {@code launcher}, which may belong to another release. */
  public Process startDaemon(Path launcher, String javaOptions) throws IOException {
    List<String> command =
        List.of("nohup", launcher.toString(), kind.toString(), "run", "--home", home.toString());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(home.getLogFile().toFile()));
    builder
        .environment()
        .merge(JAVA_OPTIONS_VARIABLE, javaOptions, (old, added) -> old + " " + added);
    // Not an option, because benchmarks also start commits that would reject it.
    builder.environment().put("FLETTE_LOG", "true");
    Process process = builder.start();
    process.getOutputStream().close();
    return process;
  }

  /** Waits until the home's daemon serves. Fails with its last message if {@code process} exits. */
  public void waitUntilReady(ProcessHandle process) throws IOException {
    new Deadline(START_TIMEOUT).pollUntil(() -> isReady() || !process.isAlive());
    if (!isReady()) {
      throw new IOException(
          "%s %s did not become ready; %s ends with: %s"
              .formatted(kind, getName(), home.getLogFile(), readLastLogMessage()));
    }
  }

  /** Returns the process that holds the home's lock. Its ID and start time must both match. */
  public Optional<ProcessHandle> findProcess() throws IOException {
    Optional<DaemonInfo> daemon = HomeLock.findDaemon(home);
    Optional<ProcessHandle> process =
        daemon.flatMap(info ->
            ProcessHandle.of(info.processId()).filter(handle -> hasStartTime(handle, info)));
    if (daemon.isPresent() && process.isEmpty() && daemon.equals(HomeLock.findDaemon(home))) {
      throw new IOException(
          "%s is locked by process %d, which is not identifiable from here; it may run on another machine"
              .formatted(home, daemon.get().processId()));
    }
    return process;
  }

  private static boolean hasStartTime(ProcessHandle process, DaemonInfo info) {
    return Math.abs(DaemonInfo.getStartMillis(process) - info.startMillis())
        <= START_TIME_TOLERANCE.toMillis();
  }

  private boolean isReady() throws IOException {
    return HomeLock.findDaemon(home).map(DaemonInfo::isReady).orElse(false);
  }

  /** Returns the last line that is not an indented stack frame. */
  private String readLastLogMessage() throws IOException {
    if (!Files.exists(home.getLogFile())) {
      return "";
    }
    try (InputStream log = Files.newInputStream(home.getLogFile())) {
      log.skipNBytes(Math.max(0, Files.size(home.getLogFile()) - LOG_TAIL_BYTES));
      return new String(log.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("\t"))
          .reduce("", (_, line) -> line);
    }
  }
}
