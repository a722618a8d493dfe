package no.flette.testkit.setup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.cli.cluster.FreePorts;
import no.flette.cli.home.Home;
import no.flette.testkit.process.CommandResult;

/** A grid that is set up only by the commands of docs/administration.md. */
final class ManualGrid implements Closeable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_SERVER_COUNT = 20;

  private final Path launcher;
  private final Path directory;
  private final Hosts hosts;
  private final Map<String, Process> daemons = new ConcurrentHashMap<>();
  private final Thread shutdownHook =
      new Thread(() -> daemons.values().forEach(Process::destroyForcibly));
  private final List<String> serverNames = new ArrayList<>();
  private final int basePort;

  ManualGrid(Path launcher, Path directory, Hosts hosts) throws IOException {
    this.hosts = hosts;
    this.launcher = launcher;
    this.directory = Files.createDirectories(directory);
    this.basePort = FreePorts.findRange(MAX_SERVER_COUNT);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Creates the administrator key and the first servers, named s0, s1 and so on. */
  void createGrid(int serverCount) throws IOException {
    runAdmin("init");
    runAdmin("invite", "grid.invitation");
    List<String> arguments = new ArrayList<>(List.of("approve"));
    for (int index = 0; index < serverCount; index++) {
      arguments.addAll(startServer());
    }
    for (String name : serverNames) {
      waitForLog(name, "waiting for the administrator");
    }
    assertThat(runAdmin(arguments.toArray(String[]::new)))
        .contains("published to %d of %d servers".formatted(serverCount, serverCount));
    for (String name : serverNames) {
      waitForLog(name, "server listening");
    }
    runAdmin("invite", "grid.invitation");
  }

  /** Starts and approves one more server, and returns its name. */
  String addServer(String... approveOptions) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("approve"));
    arguments.addAll(startServer());
    arguments.addAll(List.of(approveOptions));
    waitForLog(serverNames.getLast(), "waiting for the administrator");
    runAdmin(arguments.toArray(String[]::new));
    waitForLog(serverNames.getLast(), "server listening");
    return serverNames.getLast();
  }

  /** Starts a device that is not approved, and returns the arguments that approve it. */
  List<String> startDevice(String name) throws IOException {
    return startNode(name, "device", "--name", name);
  }

  /** Starts and approves a device. */
  void addDevice(String name, String... approveOptions) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("approve"));
    arguments.addAll(startDevice(name));
    arguments.addAll(List.of(approveOptions));
    runAdmin(arguments.toArray(String[]::new));
    waitForLog(name, "device syncing");
  }

  /** Joins a folder at {@link #getRoot}, and returns that directory. */
  Path joinFolder(String deviceName, String folderName) throws IOException {
    Path root = getRoot(deviceName, folderName);
    runCommand(deviceName, "folder", "join", folderName, root.toString());
    return root;
  }

  Path getRoot(String deviceName, String folderName) {
    return directory.resolve("filer på " + deviceName).resolve(folderName);
  }

  Home getHome(String nodeName) {
    return new Home(directory.resolve(nodeName));
  }

  Path getDirectory() {
    return directory;
  }

  List<String> listServerNames() {
    return List.copyOf(serverNames);
  }

  String runAdmin(String... arguments) throws IOException {
    return runCommand(
        "admin", Stream.concat(Stream.of("admin"), Stream.of(arguments)).toArray(String[]::new));
  }

  /** Runs a command in a node's home, and returns its output. Fails unless it succeeds. */
  String runCommand(String nodeName, String... arguments) throws IOException {
    return tryRun(nodeName, arguments).requireSuccess();
  }

  CommandResult tryRun(String nodeName, String... arguments) throws IOException {
    return CommandResult.runCommand(createProcess(nodeName, arguments));
  }

  /** Waits until each device has the changes that any of them has made. */
  void syncDevices(String... deviceNames) throws IOException {
    for (String condition : List.of("acknowledged", "synced")) {
      for (String name : deviceNames) {
        runCommand(
            name, "wait", "--until", condition, "--timeout", Long.toString(TIMEOUT.toSeconds()));
      }
    }
  }

  /** Repeats a command until its output or error output contains {@code expectedText}. */
  void waitForOutput(String expectedText, String nodeName, String... arguments) throws IOException {
    List<CommandResult> results = new ArrayList<>();
    boolean isFound =
        new Deadline(TIMEOUT)
            .pollUntil(() -> {
              results.add(tryRun(nodeName, arguments));
              return (results.getLast().output() + results.getLast().errorOutput())
                  .contains(expectedText);
            });
    assertThat(isFound).as("'%s' in %s", expectedText, results.getLast()).isTrue();
  }

  void startDaemon(String nodeName, String kind) throws IOException {
    startDaemon(nodeName, kind, Map.of());
  }

  void startDaemon(String nodeName, String kind, Map<String, String> environment)
      throws IOException {
    ProcessBuilder builder = createProcess(nodeName, kind, "run");
    builder.environment().putAll(environment);
    daemons.put(
        nodeName,
        builder.redirectErrorStream(true).redirectOutput(getLogFile(nodeName).toFile()).start());
  }

  void killDaemon(String nodeName) {
    daemons.remove(nodeName).destroyForcibly().onExit().join();
  }

  void waitForLog(String nodeName, String expectedText) throws IOException {
    Path log = getLogFile(nodeName);
    new Deadline(TIMEOUT)
        .pollUntil(
            () -> Files.readString(log).contains(expectedText) || !daemons.get(nodeName).isAlive());
    assertThat(log).content().contains(expectedText);
  }

  /** Kills all daemons. Fails if one has exited by itself. */
  @Override
  public void close() throws IOException {
    List<String> logsOfExitedNodes = new ArrayList<>();
    for (String name : List.copyOf(daemons.keySet())) {
      if (!daemons.get(name).isAlive()) {
        logsOfExitedNodes.add(name + ": " + Files.readString(getLogFile(name)));
      }
      killDaemon(name);
    }
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    assertThat(logsOfExitedNodes).isEmpty();
  }

  private List<String> startServer() throws IOException {
    int index = serverNames.size();
    serverNames.add("s" + index);
    String host = hosts.getServerAddress(serverNames.getLast(), index);
    return startNode(serverNames.getLast(), "server", "--address", host + ":" + (basePort + index));
  }

  private List<String> startNode(String name, String kind, String option, String value)
      throws IOException {
    JsonObject result =
        JsonParser.parseString(
                runCommand(
                    name, kind, "init", "--invitation", "grid.invitation", option, value, "--json"))
            .getAsJsonObject();
    // The request is copied, as it would be between machines; the node deletes its own.
    Files.copy(getHome(name).getRequestFile(), directory.resolve(name + ".request"));
    startDaemon(name, kind);
    return List.of(name + ".request", "--code", result.get("code").getAsString());
  }

  private Path getLogFile(String nodeName) {
    return directory.resolve(nodeName + ".log");
  }

  private ProcessBuilder createProcess(String nodeName, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(hosts.getCommandPrefix(nodeName));
    command.add(launcher.toString());
    command.addAll(List.of(arguments));
    command.addAll(List.of("--home", getHome(nodeName).toString()));
    return new ProcessBuilder(command).directory(directory.toFile());
  }
}
