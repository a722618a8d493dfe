package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import no.flette.cli.home.Json;

/**
 * Everything that the machines of one run share. Each derives its part from the plan and its clock,
 * so they exchange no commands. Times are offsets from the start of the workload.
 *
 * @param deviceCount devices with a workload; one more device only reads, after the run
 * @param basePort the first of {@code 2 * serverCount} ports: proxies first, then servers
 */
record Plan(
    long seed,
    int serverCount,
    int deviceCount,
    long durationMillis,
    long retentionMillis,
    int basePort,
    List<String> serverHosts,
    boolean hasRealSizes,
    List<Burst> bursts,
    List<Fault> faults) {
  static final String FILE_NAME = "plan.json";
  static final String FOLDER_NAME = "a";

  /** The number of servers whose loss must affect neither P1 nor P5. */
  static final int TOLERATED_SERVER_COUNT = 7;

  /**
   * An import of {@code fileCount} files into the directory {@code name}.
   *
   * @param contentName bursts with an equal one are copies of each other
   * @param drawingPercent the part of the files that has a real size
   */
  record Burst(
      String name,
      String device,
      long startMillis,
      int fileCount,
      String contentName,
      int drawingPercent) {}

  static Plan readPlan(Path directory) throws IOException {
    return Json.parseValue(Files.readString(directory.resolve(FILE_NAME)), Plan.class);
  }

  void writePlan(Path directory) throws IOException {
    Files.writeString(directory.resolve(FILE_NAME), Json.formatValue(this));
  }

  List<String> listServers() {
    return listNames('s', serverCount);
  }

  List<String> listDevices() {
    return listNames('d', deviceCount);
  }

  String getReader() {
    return listNames('d', deviceCount + 1).getLast();
  }

  /** Returns the servers in a random order that depends only on the seed. */
  List<String> shuffleServers() {
    List<String> servers = new ArrayList<>(listServers());
    Collections.shuffle(servers, new Random(seed));
    return servers;
  }

  int getServerPort(int serverIndex) {
    return basePort + serverCount + serverIndex;
  }

  static List<String> listNames(char prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> String.format(Locale.ROOT, "%c%03d", prefix, index))
        .toList();
  }
}
