package no.flette.cli.api;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import no.flette.cli.api.ApiMessages.ConflictList;
import no.flette.cli.api.ApiMessages.Empty;
import no.flette.cli.api.ApiMessages.WaitResult;
import no.flette.device.DeviceApi;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.FolderStatus;
import no.flette.device.FolderView;
import no.flette.platform.Futures;

/** Exposes {@link DeviceApi} as routes of the local API. */
public final class DeviceRoutes {
  /** A pending wait writes to its client this often, so that an abandoned one is cancelled. */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private final DeviceApi device;
  private final LoopBridge loop;

  private DeviceRoutes(DeviceApi device, LoopBridge loop) {
    this.device = device;
    this.loop = loop;
  }

  public static Map<String, LocalApiServer.Handler> create(DeviceApi device, LoopBridge loop) {
    DeviceRoutes routes = new DeviceRoutes(device, loop);
    Map<String, LocalApiServer.Handler> handlers =
        new HashMap<>(HistoryRoutes.createRoutes(device, loop));
    handlers.putAll(
        Map.of(
            "GET status", _ -> loop.runOperation(device::getStatus),
            "GET conflicts", _ -> routes.listConflicts(),
            "GET wait/acknowledged",
                request -> routes.waitUntil(request, device::awaitAcknowledged),
            "GET wait/synced", request -> routes.waitUntil(request, device::awaitSynced),
            "POST pause", _ -> routes.setPaused(true),
            "POST resume", _ -> routes.setPaused(false),
            "POST resolve", routes::resolveConflict));
    return handlers;
  }

  /** Reads one page per loop task, so that a long list delays no save. */
  private ConflictList listConflicts() throws IOException {
    List<Conflict> conflicts = new ArrayList<>();
    for (Map.Entry<String, FolderStatus> folder :
        loop.runOperation(device::getStatus).folders().entrySet()) {
      String cursor = folder.getValue().conflictCount() > 0 ? "" : null;
      while (cursor != null) {
        String afterPath = cursor;
        FolderView.Page<Conflict> page =
            loop.runOperation(() -> device.getView(folder.getKey()).listConflicts(afterPath));
        conflicts.addAll(page.items());
        cursor = page.nextCursor();
      }
    }
    return new ConflictList(conflicts);
  }

  private Empty setPaused(boolean isPaused) throws IOException {
    loop.runAsyncOperation(() -> device.setPaused(isPaused));
    return new Empty();
  }

  private Empty resolveConflict(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String path = request.getParameter("path");
    String keepFile = request.getParameter("keep_file");
    loop.runAsyncOperation(() -> device.resolveConflict(folder, path, keepFile));
    return new Empty();
  }

  private WaitResult waitUntil(ApiRequest request, Supplier<CompletableFuture<Void>> condition)
      throws IOException {
    long timeoutMillis = request.getNumber("timeout_millis");
    // The status is read in the task that ends the wait, before any blocked path can recover.
    CompletableFuture<DeviceApi.Status> future =
        loop.startOperation(() ->
            Futures.composeCancellable(
                condition.get(), _ -> CompletableFuture.completedFuture(device.getStatus())));
    try {
      for (long remainingMillis = timeoutMillis;
          remainingMillis > 0;
          remainingMillis -= HEARTBEAT_INTERVAL.toMillis()) {
        try {
          DeviceApi.Status status =
              future.get(
                  Math.min(remainingMillis, HEARTBEAT_INTERVAL.toMillis()), TimeUnit.MILLISECONDS);
          return new WaitResult(true, status, null);
        } catch (TimeoutException _) {
          request.sendHeartbeat();
        }
      }
      return new WaitResult(false, null, null);
    } catch (ExecutionException error) {
      Throwable cause = error.getCause() == null ? error : error.getCause();
      return new WaitResult(false, null, Errors.describe(Futures.requireIoException(cause)));
    } catch (InterruptedException _) {
      throw new InterruptedIOException("the daemon is stopping");
    } finally {
      future.cancel(false);
    }
  }
}
