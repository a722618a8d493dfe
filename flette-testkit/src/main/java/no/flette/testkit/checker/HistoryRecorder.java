package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.Directories;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.History;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.device.history.HistoryApi.RestoreStatus;

/** Records one device's answers about retained versions. It leaves the working copy unchanged. */
final class HistoryRecorder {
  private final DeviceClient client;
  private final RecordFile record;
  private final RunClock clock;

  HistoryRecorder(DeviceClient client, RecordFile record, RunClock clock) {
    this.client = client;
    this.record = record;
    this.clock = clock;
  }

  /** Lists the versions of {@code path}, and restores a random one that is no longer live. */
  void recordHistory(String path) throws IOException {
    long startMillis = clock.getMillis();
    History history;
    try {
      history = client.readHistory(Plan.FOLDER_NAME, path, HistoryApi.MAX_HISTORY_LIMIT);
    } catch (IOException _) {
      // The daemon is down or offline.
      return;
    }
    if (history.isPartial()) {
      return;
    }
    List<HistoryEntry> files =
        history.versions().stream().filter(entry -> entry.kind().equals("file")).toList();
    record.appendEvent(
        new Event.HistoryListed(
            startMillis, clock.getMillis(), path, files.stream().map(HistoryEntry::size).toList()));
    List<HistoryEntry> deadFiles = files.stream().filter(entry -> !entry.isLive()).toList();
    if (!deadFiles.isEmpty()) {
      recordRestore(deadFiles.get(ThreadLocalRandom.current().nextInt(deadFiles.size())));
    }
  }

  void recordPublications(String directory) throws IOException {
    List<Event.Publication> publications =
        client
            .readHistory(Plan.FOLDER_NAME, directory, HistoryApi.MAX_HISTORY_LIMIT)
            .versions()
            .stream()
            .filter(entry -> List.of("file", "delete").contains(entry.kind()))
            .map(entry ->
                new Event.Publication(
                    entry.device(), entry.path(), entry.kind().equals("delete"), entry.size()))
            .toList();
    record.appendEvent(new Event.PublicationsListed(clock.getMillis(), publications));
  }

  private void recordRestore(HistoryEntry entry) throws IOException {
    long startMillis = clock.getMillis();
    Path directory = Files.createTempDirectory("flette-restore-");
    String contentId = "";
    String error = "";
    try {
      contentId = restoreVersion(entry, directory.resolve("output"));
    } catch (IOException failure) {
      error = failure.toString();
    } finally {
      Directories.deleteRecursively(directory);
    }
    record.appendEvent(
        new Event.VersionRestored(
            startMillis, clock.getMillis(), entry.path(), entry.size(), contentId, error));
  }

  /** Returns the content ID of what the daemon wrote to {@code output}. */
  private String restoreVersion(HistoryEntry entry, Path output) throws IOException {
    Map<String, String> parameters =
        Map.of(
            "folder", Plan.FOLDER_NAME,
            "path", entry.path(),
            "version", entry.version(),
            "output", output.toString());
    RestoreStatus status = client.sendRequest("POST", "restore", parameters, RestoreStatus.class);
    Map<String, String> query = Map.of("folder", Plan.FOLDER_NAME, "id", status.id());
    while (!status.isDone()) {
      status = client.sendRequest("GET", "restore", query, RestoreStatus.class);
    }
    if (status.restoredCount() != 1) {
      throw new IOException(status.toString());
    }
    return Contents.identifyFile(output);
  }
}
