package no.flette.cli.api;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import no.flette.cli.api.ApiMessages.ConflictList;
import no.flette.cli.api.ApiMessages.Empty;
import no.flette.cli.api.ApiMessages.WaitResult;
import no.flette.cli.api.LocalApiClient.UnavailableException;
import no.flette.cli.home.DaemonInfo;
import no.flette.cli.home.Home;
import no.flette.cli.home.HomeLock;
import no.flette.cli.home.Json;
import no.flette.cli.home.LastFailure;
import no.flette.cli.home.NodeKind;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.ConflictVersion;
import no.flette.device.DeviceApi.Status;
import no.flette.device.history.HistoryApi.History;

/** Calls the device daemon of a home. Each call finds the daemon anew, so it may restart. */
public final class DeviceClient {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(1);

  /** How long after the timeout of a wait the daemon's own answer may arrive. */
  private static final Duration WAIT_RESPONSE_MARGIN = Duration.ofSeconds(2);

  /** Lets a wait with a shorter timeout succeed on a device that has nothing to do. */
  private static final Duration MIN_WAIT_TIMEOUT = Duration.ofMillis(250);

  private final Home home;

  public DeviceClient(Home home) {
    this.home = home;
  }

  public Status getStatus() throws IOException {
    return sendRequest("GET", "status", Map.of(), Status.class);
  }

  /** Returns the status of a daemon that is ready and answers within {@code timeout}. */
  public Status getStatus(Duration timeout) throws IOException {
    return findApi().sendRequest("GET", "status", Map.of(), timeout, Status.class);
  }

  public List<Conflict> listConflicts() throws IOException {
    return sendRequest("GET", "conflicts", Map.of(), ConflictList.class).conflicts();
  }

  /** Returns the newest {@code limit} changes at and below {@code path}. */
  public History readHistory(String folder, String path, int limit) throws IOException {
    return sendLongRequest(
        "GET",
        "history",
        Map.of("folder", folder, "path", path, "limit", Integer.toString(limit)),
        History.class);
  }

  /** Like {@link #sendRequest}, for a route that reports a late failure only in its body. */
  public <T> T sendLongRequest(
      String method, String path, Map<String, String> parameters, Class<T> responseType)
      throws IOException {
    JsonObject response = sendRequest(method, path, parameters, JsonObject.class);
    if (response.has("error")) {
      throw new IOException(response.get("error").getAsString());
    }
    return Json.parseValue(response.toString(), responseType);
  }

  public List<String> listMilestoneFolders() throws IOException {
    return sendRequest("GET", "milestones/folders", Map.of(), ApiMessages.FolderNames.class)
        .folders();
  }

  public void setPaused(boolean isPaused) throws IOException {
    sendRequest("POST", isPaused ? "pause" : "resume", Map.of(), Empty.class);
  }

  /**
   * Waits until the daemon has applied its configuration file. Returns nothing if none runs.
   *
   * @throws IOException also if the daemon stops while it applies the file
   */
  public Optional<ApiMessages.ReloadResult> reloadSettings() throws IOException {
    List<ApiMessages.ReloadResult> results = new ArrayList<>();
    if (!new Deadline(RESPONSE_TIMEOUT).pollUntil(() -> tryReload(results))) {
      throw new IOException(
          "the daemon in %s did not apply its configuration within %d seconds"
              .formatted(home, RESPONSE_TIMEOUT.toSeconds()));
    }
    return results.isEmpty() ? Optional.empty() : Optional.of(results.getLast());
  }

  public List<String> listWithheldPaths(String folder) throws IOException {
    return sendRequest("GET", "withheld", Map.of("folder", folder), ApiMessages.WithheldList.class)
        .paths();
  }

  public void releaseWithheldFiles(String folder, boolean isPublished) throws IOException {
    sendRequest(
        "POST",
        isPublished ? "withheld/publish" : "withheld/discard",
        Map.of("folder", folder),
        Empty.class);
  }

  /** Resolves a conflict. Both paths are relative to the folder root. */
  public void resolveConflict(String folder, String path, String keepFile) throws IOException {
    sendRequest(
        "POST",
        "resolve",
        Map.of("folder", folder, "path", path, "keep_file", keepFile),
        Empty.class);
  }

  /** Keeps {@code kept}. Fails if the versions have changed since {@code conflict} was listed. */
  public void keepVersion(Conflict conflict, ConflictVersion kept, boolean isDryRun)
      throws IOException {
    String versions =
        conflict.versions().stream().map(ConflictVersion::version).collect(Collectors.joining(","));
    sendRequest(
        isDryRun ? "GET" : "POST",
        "folder/keep",
        Map.of(
            "folder",
            conflict.folder(),
            "path",
            conflict.path(),
            "version",
            kept.version(),
            "versions",
            versions),
        Empty.class);
  }

  /**
   * Returns whether {@code condition} was reached within {@code timeout}. If the daemon is down,
   * starting or restarted meanwhile, the request goes to the next daemon that becomes ready.
   */
  public boolean waitUntil(WaitCondition condition, Duration timeout) throws IOException {
    return waitForStatus(condition, timeout).isPresent();
  }

  /** Like {@link #waitUntil}, and returns the status at the moment when the wait ended. */
  public Optional<Status> waitForStatus(WaitCondition condition, Duration timeout)
      throws IOException {
    return repeatWaitRequest(condition, Map.of(), timeout);
  }

  /** Like {@link #waitUntil}, for the local changes in one folder. */
  public boolean waitUntilAcknowledged(String folder, Duration timeout) throws IOException {
    return repeatWaitRequest(WaitCondition.ACKNOWLEDGED, Map.of("folder", folder), timeout)
        .isPresent();
  }

  private Optional<Status> repeatWaitRequest(
      WaitCondition condition, Map<String, String> parameters, Duration timeout)
      throws IOException {
    Deadline deadline = new Deadline(timeout);
    List<Status> reached = new ArrayList<>();
    deadline.pollUntil(() -> {
      try {
        sendWaitRequest(condition, parameters, deadline).ifPresent(reached::add);
        return !reached.isEmpty();
      } catch (UnavailableException _) {
        return false;
      }
    });
    return reached.stream().findFirst();
  }

  /** Sends a request to any route. A daemon that is starting gets time. */
  public <T> T sendRequest(
      String method, String path, Map<String, String> parameters, Class<T> responseType)
      throws IOException {
    new Deadline(RESPONSE_TIMEOUT)
        .pollUntil(() -> HomeLock.findDaemon(home).map(DaemonInfo::isReady).orElse(true));
    return findApi().sendRequest(method, path, parameters, RESPONSE_TIMEOUT, responseType);
  }

  /** Adds the daemon's answer to {@code results}. Returns false if the request must be repeated. */
  private boolean tryReload(List<ApiMessages.ReloadResult> results) throws IOException {
    try {
      results.add(
          findApi()
              .sendRequest(
                  "POST", "reload", Map.of(), RESPONSE_TIMEOUT, ApiMessages.ReloadResult.class));
      return results.getLast().isApplied();
    } catch (UnavailableException _) {
      boolean isStopped = HomeLock.findDaemon(home).isEmpty();
      if (isStopped && !results.isEmpty()) {
        throw new IOException(
            "the daemon in %s stopped while it applied its configuration%s"
                .formatted(
                    home, LastFailure.findFailure(home).map(cause -> "; " + cause).orElse("")));
      }
      return isStopped;
    }
  }

  private Optional<Status> sendWaitRequest(
      WaitCondition condition, Map<String, String> parameters, Deadline deadline)
      throws IOException {
    long timeoutMillis = Math.max(deadline.getRemaining().toMillis(), MIN_WAIT_TIMEOUT.toMillis());
    Duration readTimeout =
        WAIT_RESPONSE_MARGIN.plusMillis(Math.min(timeoutMillis, RESPONSE_TIMEOUT.toMillis()));
    Map<String, String> query = new HashMap<>(parameters);
    query.put("timeout_millis", Long.toString(timeoutMillis + 1));
    // The wait command flushes the mounts of its own mount namespace.
    query.put("flush_mounts", "false");
    WaitResult result =
        findApi().sendRequest("GET", "wait/" + condition, query, readTimeout, WaitResult.class);
    if (result.error() != null) {
      throw new IOException(result.error());
    }
    return Optional.ofNullable(result.status());
  }

  private LocalApiClient findApi() throws IOException {
    home.requireConfigFile(NodeKind.DEVICE);
    return LocalApiClient.findInHome(home);
  }
}
