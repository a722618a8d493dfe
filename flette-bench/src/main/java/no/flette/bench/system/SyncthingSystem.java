package no.flette.bench.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.cli.cluster.FreePorts;
import no.flette.testkit.process.CommandResult;

/** Syncthing 1.30 or 2.0 as a full mesh of devices. It has no servers. */
public final class SyncthingSystem implements SyncSystem {
  private static final Pattern GENERATED_CONFIG =
      Pattern.compile("<configuration version=\"([0-9]+)\">\\s*<device id=\"([A-Z0-9-]+)\"");
  private static final Pattern CONFLICT_SUFFIX = Pattern.compile("\\.sync-conflict-[^.]*");
  private static final String TEMPORARY_PREFIX = ".syncthing.";
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(5);

  private final Path executable;
  private final Path directory;
  private final SyncthingConfig config;
  private final List<Path> launchers = new ArrayList<>();
  private final Map<Integer, Process> processesByDevice = new ConcurrentHashMap<>();
  private final Thread shutdownHook = new Thread(this::killProcesses);

  public SyncthingSystem(Path executable, Path directory, Topology topology) throws IOException {
    this.executable = executable;
    this.directory = directory;
    boolean isVersion1 = readVersion(executable).startsWith("v1.");
    List<String> deviceIds = new ArrayList<>();
    String formatVersion = "";
    for (int device = 0; device < topology.deviceCount(); device++) {
      Matcher generated = generateHome(device, isVersion1);
      formatVersion = generated.group(1);
      deviceIds.add(generated.group(2));
    }
    config =
        new SyncthingConfig(
            topology,
            deviceIds,
            formatVersion,
            isVersion1 ? 16 : 4,
            FreePorts.findRange(2 * topology.deviceCount()),
            UUID.randomUUID().toString());
    LinkProxy proxy = topology.proxy();
    for (int device = 0; device < topology.deviceCount(); device++) {
      Files.writeString(getHome(device).resolve("config.xml"), config.formatXml(device));
      for (String folder : topology.folders()) {
        Files.createDirectories(getRoot(device, folder));
      }
      SwitchedNetwork network = topology.network();
      launchers.add(
          network == null
              ? executable
              : network.getDevice(device).writeLauncher(getHome(device), executable.toString()));
      if (proxy != null) {
        proxy.forwardPort(config.getSyncPort(device));
      }
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns a version such as {@code v1.30.0}. */
  public static String readVersion(Path executable) throws IOException {
    return CommandResult.runCommand(new ProcessBuilder(executable.toString(), "--version"))
        .requireSuccess()
        .replaceFirst("(?s)^syncthing (\\S+).*", "$1");
  }

  @Override
  public Path getRoot(int device, String folder) {
    return getHome(device).resolve("folders").resolve(folder);
  }

  @Override
  public String getPrivateDirectoryName() {
    return ".stfolder";
  }

  @Override
  public Path getIndexDirectory(int device) {
    return getHome(device).resolve("state");
  }

  @Override
  public void startNodes(int deviceCount, Duration timeout) throws IOException {
    for (int device = 0; device < deviceCount; device++) {
      spawnDevice(device);
    }
    for (int device = 0; device < deviceCount; device++) {
      waitUntilSynced(device, timeout);
    }
  }

  @Override
  public void spawnDevice(int device) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                launchers.get(device).toString(),
                "serve",
                "--config=" + getHome(device),
                "--data=" + getIndexDirectory(device),
                "--no-browser",
                "--no-restart",
                "--no-upgrade")
            .directory(getHome(device).toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile(device).toFile()));
    // Skips the supervisor process, so that the process ID is the daemon's.
    builder.environment().put("STMONITORED", "yes");
    processesByDevice.put(device, builder.start());
  }

  @Override
  public void stopDevice(int device) {
    Process process = Objects.requireNonNull(processesByDevice.remove(device));
    process.destroy();
    process.onExit().join();
  }

  @Override
  public void setPaused(int device, boolean isPaused) throws IOException {
    sendRequest(device, "POST", isPaused ? "system/pause" : "system/resume");
    if (isPaused) {
      waitUntil(device, "disconnected", RESPONSE_TIMEOUT, () -> countConnections(device) == 0);
    }
  }

  @Override
  public void waitUntilSynced(int device, Duration timeout) throws IOException {
    waitUntil(
        device,
        "connected",
        timeout,
        () -> countConnections(device) == processesByDevice.size() - 1);
    for (String folder : config.topology().folders()) {
      waitUntil(
          device,
          "idle",
          timeout,
          () ->
              findFolderStatus(device, folder)
                  .filter(status -> status.get("state").getAsString().equals("idle"))
                  .filter(status -> status.get("needTotalItems").getAsLong() == 0)
                  .isPresent());
    }
  }

  @Override
  public void requestScan(String folder, String path) throws IOException {
    for (int device : processesByDevice.keySet()) {
      sendRequest(device, "POST", "db/scan?folder=%s&sub=%s".formatted(folder, path));
    }
  }

  @Override
  public long countListedFiles(int device, String folder) throws IOException {
    return findFolderStatus(device, folder)
        .map(status -> status.get("globalFiles").getAsLong())
        .orElse(0L);
  }

  /** The name of a conflict copy is Syncthing's only flag. */
  @Override
  public long countConflicts(int device, String folder) throws IOException {
    try (Stream<Path> paths = Files.walk(getRoot(device, folder))) {
      return paths
          .filter(path -> !path.getFileName().toString().startsWith(TEMPORARY_PREFIX))
          .map(path -> CONFLICT_SUFFIX.matcher(path.toString()))
          .filter(Matcher::find)
          .map(matcher -> matcher.replaceAll(""))
          .distinct()
          .count();
    }
  }

  @Override
  public long getDeviceProcessId(int device) {
    return Objects.requireNonNull(processesByDevice.get(device)).pid();
  }

  @Override
  public List<Long> listServerProcessIds() {
    return List.of();
  }

  @Override
  public double getExpansionFactor() {
    return 1;
  }

  @Override
  public void checkNoCrash() throws IOException {
    for (Map.Entry<Integer, Process> entry : processesByDevice.entrySet()) {
      if (!entry.getValue().isAlive()) {
        throw new IOException("Syncthing has exited; see " + getLogFile(entry.getKey()));
      }
    }
  }

  @Override
  public void close() {
    killProcesses();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void killProcesses() {
    processesByDevice.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Path getHome(int device) {
    return directory.resolve("device-" + device);
  }

  private Path getLogFile(int device) {
    return getHome(device).resolve("daemon.log");
  }

  private Matcher generateHome(int device, boolean isVersion1) throws IOException {
    Files.createDirectories(getIndexDirectory(device));
    List<String> command =
        new ArrayList<>(List.of(executable.toString(), "generate", "--home=" + getHome(device)));
    command.addAll(
        isVersion1
            ? List.of("--no-default-folder", "--skip-port-probing")
            : List.of("--no-port-probing"));
    CommandResult.runCommand(new ProcessBuilder(command)).requireSuccess();
    Path file = getHome(device).resolve("config.xml");
    Matcher matcher = GENERATED_CONFIG.matcher(Files.readString(file));
    if (!matcher.find()) {
      throw new IOException(file + " does not start with a version and a device ID");
    }
    return matcher;
  }

  private void waitUntil(int device, String state, Duration timeout, Deadline.Condition condition)
      throws IOException {
    boolean isMet =
        new Deadline(timeout)
            .pollUntil(() -> {
              checkNoCrash();
              return condition.isMet();
            });
    if (!isMet) {
      throw new IOException("device %d is not %s after %s".formatted(device, state, timeout));
    }
  }

  /** Returns -1 while the device is starting. */
  private long countConnections(int device) throws IOException {
    return findJson(device, "system/connections")
        .map(json ->
            json.getAsJsonObject("connections").asMap().values().stream()
                .filter(peer -> peer.getAsJsonObject().get("connected").getAsBoolean())
                .count())
        .orElse(-1L);
  }

  private Optional<JsonObject> findFolderStatus(int device, String folder) throws IOException {
    return findJson(device, "db/status?folder=" + folder);
  }

  /** Returns nothing while the device is starting. */
  private Optional<JsonObject> findJson(int device, String path) throws IOException {
    try {
      return Optional.of(
          JsonParser.parseString(sendRequest(device, "GET", path)).getAsJsonObject());
    } catch (ConnectException _) {
      return Optional.empty();
    }
  }

  private String sendRequest(int device, String method, String path) throws IOException {
    String host = config.topology().getDeviceHost(device);
    URI uri = URI.create("http://%s:%d/rest/%s".formatted(host, config.getApiPort(device), path));
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestMethod(method);
    connection.setRequestProperty("X-API-Key", config.apiKey());
    connection.setReadTimeout(Math.toIntExact(RESPONSE_TIMEOUT.toMillis()));
    try (InputStream body = connection.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
