package no.flette.cli.api;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.cli.api.ApiMessages.ConflictList;
import no.flette.cli.api.ApiMessages.Empty;
import no.flette.cli.api.ApiMessages.WaitResult;
import no.flette.core.Hash;
import no.flette.device.DeviceApi;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.FolderStatus;
import no.flette.device.FolderView;
import no.flette.device.engine.ChangeDiscarder;
import no.flette.platform.Errors;
import no.flette.platform.Futures;

/** Exposes {@link DeviceApi} as routes of the local API. */
public final class DeviceRoutes {
  /** Writes the pages that applications have changed in a mount to the working copies. */
  public interface MountFlusher {
    void flushMounts(Deadline deadline) throws IOException;
  }

  private final DeviceApi device;
  private final MountFlusher mounts;
  private final LoopBridge loop;

  private DeviceRoutes(DeviceApi device, LoopBridge loop, MountFlusher mounts) {
    this.mounts = mounts;
    this.device = device;
    this.loop = loop;
  }

  public static Map<String, LocalApiServer.Handler> createRoutes(
      DeviceApi device, LoopBridge loop, MountFlusher mounts, HistoryRoutes.RootReader roots) {
    DeviceRoutes routes = new DeviceRoutes(device, loop, mounts);
    Map<String, LocalApiServer.Handler> handlers =
        new HashMap<>(HistoryRoutes.createRoutes(device, loop, roots));
    handlers.putAll(new MilestoneRoutes(device, loop).createRoutes());
    handlers.putAll(new ClaimRoutes(device, loop).createRoutes());
    handlers.putAll(new OnDemandRoutes(device, loop).createRoutes());
    handlers.putAll(
        Map.of(
            "GET status",
            _ -> loop.runOperation(device::getStatus),
            "GET conflicts",
            _ -> routes.listConflicts(),
            "GET wait/acknowledged",
            routes::waitUntilAcknowledged,
            "GET wait/synced",
            request -> routes.waitUntil(request, device::awaitSyncedWithWholeGrid),
            "POST pause",
            _ -> routes.setPaused(true),
            "POST resume",
            _ -> routes.setPaused(false),
            "GET withheld",
            routes::listWithheldPaths,
            "POST withheld/publish",
            request -> routes.releaseWithheldFiles(request, true),
            "POST withheld/discard",
            request -> routes.releaseWithheldFiles(request, false),
            "POST resolve",
            routes::resolveConflict));
    handlers.put("GET changes", new ChangesRoute(device, loop));
    handlers.put("POST discard", routes::discardChanges);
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

  private ApiMessages.WithheldList listWithheldPaths(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    List<String> paths = loop.runOperation(() -> device.listWithheldPaths(folder));
    return new ApiMessages.WithheldList(paths, computeDigest(paths));
  }

  private Empty releaseWithheldFiles(ApiRequest request, boolean isPublished) throws IOException {
    String folder = request.getParameter("folder");
    Optional<String> digest = request.findParameter("digest");
    loop.runAsyncOperation(() -> {
      if (digest.isPresent()
          && !digest.get().equals(computeDigest(device.listWithheldPaths(folder)))) {
        throw new IOException(
            "the withheld paths have changed since they were listed, so none was released; list them again");
      }
      return device.releaseWithheldFiles(folder, isPublished);
    });
    return new Empty();
  }

  private static String computeDigest(List<String> paths) {
    return Hash.computeHash(String.join("\0", paths).getBytes(StandardCharsets.UTF_8)).toString();
  }

  private ChangeDiscarder.Result discardChanges(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String path = request.getParameter("path");
    return loop.runAsyncOperation(() -> device.discardChanges(folder, path));
  }

  private Empty resolveConflict(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String path = request.getParameter("path");
    String keepFile = request.getParameter("keep_file");
    loop.runAsyncOperation(() -> device.resolveConflict(folder, path, keepFile));
    return new Empty();
  }

  private WaitResult waitUntilAcknowledged(ApiRequest request) throws IOException {
    Optional<String> folder = request.findParameter("folder");
    return waitUntil(
        request,
        () ->
            folder.isPresent()
                ? device.awaitAcknowledged(folder.get())
                : device.awaitAcknowledged());
  }

  private WaitResult waitUntil(
      ApiRequest request, LoopBridge.Operation<CompletableFuture<Void>> condition)
      throws IOException {
    Deadline deadline = new Deadline(Duration.ofMillis(request.getNumber("timeout_millis")));
    if (!request.findParameter("flush_mounts").equals(Optional.of("false"))) {
      mounts.flushMounts(deadline);
    }
    // The status is read in the task that ends the wait, before any blocked path can recover.
    CompletableFuture<DeviceApi.Status> future =
        loop.startOperation(() ->
            Futures.composeCancellable(
                condition.run(), _ -> CompletableFuture.completedFuture(device.getStatus())));
    try {
      Optional<DeviceApi.Status> status = request.awaitResult(future, deadline.getRemaining());
      return new WaitResult(status.isPresent(), status.orElse(null), null);
    } catch (InterruptedIOException error) {
      throw error;
    } catch (IOException error) {
      return new WaitResult(false, null, Errors.describeError(error));
    }
  }
}
