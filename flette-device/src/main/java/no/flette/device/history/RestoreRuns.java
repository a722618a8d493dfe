package no.flette.device.history;

import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import no.flette.platform.Environment;

/** The running and recent restores of one folder. */
final class RestoreRuns {
  private static final int MAX_RUNNING_COUNT = 2;
  private static final int MAX_REMEMBERED_COUNT = 32;

  private final Environment environment;
  private final String deviceName;
  private final String folderName;
  private final Map<String, RestoreRun> runsById = new LinkedHashMap<>();

  RestoreRuns(Environment environment, String deviceName, String folderName) {
    this.environment = environment;
    this.deviceName = deviceName;
    this.folderName = folderName;
  }

  RestoreRun addRun(
      Destination destination, HistoryApi.Source source, Consumer<String> targetListener)
      throws IOException {
    List<HistoryApi.RestoreStatus> finished =
        runsById.values().stream()
            .map(RestoreRun::getStatus)
            .filter(HistoryApi.RestoreStatus::isDone)
            .toList();
    if (runsById.size() - finished.size() >= MAX_RUNNING_COUNT) {
      throw new IOException(
          "%d restores are already running in folder %s".formatted(MAX_RUNNING_COUNT, folderName));
    }
    if (runsById.size() >= MAX_REMEMBERED_COUNT) {
      runsById.remove(finished.getFirst().id());
    }
    String id = HexFormat.of().toHexDigits(environment.random().nextLong());
    RestoreRun run =
        new RestoreRun(
            id, environment.scheduler(), deviceName, destination, source, targetListener);
    runsById.put(id, run);
    return run;
  }

  RestoreRun getRun(String id) throws IOException {
    RestoreRun run = runsById.get(id);
    if (run == null) {
      throw new IOException(
          "restore '%s' is unknown; if the device restarted, repeat the restore to complete it"
              .formatted(id));
    }
    return run;
  }
}
