package no.flette.bench.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.cli.home.Json;

/**
 * Everything that the hosts of a run must agree on. Device 0 has all folders, and every other
 * device has three.
 *
 * @param phaseMillis the duration of a phase with an import; the others are fractions of it
 */
record Plan(
    Scenario scenario,
    long seed,
    int serverCount,
    int deviceCount,
    int folderCount,
    int filesPerFolder,
    int importFileCount,
    int largeSaveBytes,
    double savesPerSecond,
    long phaseMillis,
    int basePort,
    List<String> serverHosts,
    List<String> deviceHosts) {
  static final int FOLDERS_PER_DEVICE = 3;
  private static final String FILE_NAME = "plan.json";

  static Plan readFrom(Path directory) throws IOException {
    return Json.parseValue(Files.readString(directory.resolve(FILE_NAME)), Plan.class);
  }

  void writeTo(Path directory) throws IOException {
    Files.writeString(directory.resolve(FILE_NAME), Json.formatValue(this));
  }

  static String getFolderName(int folder) {
    return String.format(Locale.ROOT, "f%02d", folder);
  }

  /**
   * Returns the lowest device count at which every folder is on two devices, and in F1 on three.
   */
  int getMinDeviceCount() {
    return 1 + (scenario == Scenario.F1 ? 2 : 1) * Math.ceilDiv(folderCount, FOLDERS_PER_DEVICE);
  }

  List<Integer> listFolders(int device) {
    int first = (device - 1) * FOLDERS_PER_DEVICE;
    return (device == 0
            ? IntStream.range(0, folderCount)
            : IntStream.range(first, first + FOLDERS_PER_DEVICE).map(index -> index % folderCount))
        .boxed()
        .toList();
  }

  /** Returns those of the first {@code onlineCount} devices that have {@code folder}, in order. */
  List<Integer> listDevices(int folder, int onlineCount) {
    return IntStream.range(0, onlineCount)
        .filter(device -> listFolders(device).contains(folder))
        .boxed()
        .toList();
  }

  String getServerHost(int server) {
    return serverHosts.get(server % serverHosts.size());
  }

  /** Device 0 has the first host to itself, unless there is no other. */
  String getDeviceHost(int device) {
    return device == 0 || deviceHosts.size() == 1
        ? deviceHosts.getFirst()
        : deviceHosts.get(1 + (device - 1) % (deviceHosts.size() - 1));
  }

  /** Returns the hosts of all servers and of the first {@code onlineCount} devices. */
  List<String> listHosts(int onlineCount) {
    return Stream.concat(
            IntStream.range(0, serverCount).mapToObj(this::getServerHost),
            IntStream.range(0, onlineCount).mapToObj(this::getDeviceHost))
        .distinct()
        .toList();
  }

  long getRoundMicros() {
    return scenario.listPhases().getLast().getEndMicros(this);
  }

  /** Returns the port of the reference time (UDP), and of each host's {@link LinkProbe} (TCP). */
  int getProbePort() {
    return basePort + serverCount;
  }
}
