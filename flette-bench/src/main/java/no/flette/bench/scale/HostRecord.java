package no.flette.bench.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import no.flette.cli.home.Json;

/** What one host observed in a round. Times are microseconds on the {@link SharedClock}. */
record HostRecord(
    String host,
    Round round,
    long clockOffsetMicros,
    double clockErrorMicros,
    double linkMegabits,
    List<String> failures,
    List<DeviceRecord> devices,
    List<Usage> usages) {
  /**
   * The observations on one device.
   *
   * @param closeMicros of its own saves, by save index
   * @param arrivalMicros of the other devices' saves, by save index
   * @param transferMicros when the last file of each transfer in its folders was present, by name
   * @param reconnectMicros when it was synced again after resuming or returning
   */
  record DeviceRecord(
      int device,
      Map<Integer, Long> closeMicros,
      Map<Integer, Long> arrivalMicros,
      Map<String, Long> transferMicros,
      long reconnectMicros) {}

  /** The CPU time of one daemon in one phase, and its resident memory at the end of that. */
  record Usage(String node, Phase phase, long cpuMillis, long residentKib) {}

  static HostRecord readFrom(Path directory, int roundNumber, String host) throws IOException {
    return Json.parseValue(
        Files.readString(getFile(directory, roundNumber, host)), HostRecord.class);
  }

  void writeTo(Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.writeString(getFile(directory, round.number(), host), Json.formatValue(this));
  }

  private static Path getFile(Path directory, int roundNumber, String host) {
    return directory.resolve("round-" + roundNumber + "-" + host + ".json");
  }
}
