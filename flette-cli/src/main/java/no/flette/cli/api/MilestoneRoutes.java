package no.flette.cli.api;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.DeviceApi;
import no.flette.grid.format.WireTypes;

/** Exposes milestones as routes of the local API. {@link HistoryRoutes} restores them. */
record MilestoneRoutes(DeviceApi device, LoopBridge loop) {

  Map<String, LocalApiServer.Handler> createRoutes() {
    return Map.of(
        "GET milestones", this::listMilestones,
        "POST milestones", this::createMilestone,
        "GET milestones/files", this::listFiles,
        "GET milestones/folders",
            _ -> new ApiMessages.FolderNames(loop.runOperation(device::listMilestoneFolders)));
  }

  /** Returns the normalized parameter {@code path}, or throws if it is invalid. */
  static String getPath(ApiRequest request) throws IOException {
    String path = PathKeys.normalizePath(request.getParameter("path"));
    return path.isEmpty() ? path : WireTypes.checkPath("path", path);
  }

  static void requireOnline(DeviceApi device) throws IOException {
    if (device.getStatus().isPaused()) {
      throw new IOException("syncing is paused; resume it to use milestones");
    }
  }

  private Object listMilestones(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String path = getPath(request);
    return awaitResult(
        request, () -> device.getMilestones(folder).getMilestones().listMilestones(path));
  }

  private Object createMilestone(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String path = getPath(request);
    String name = request.getParameter("name");
    Duration keepDuration = Duration.ofMillis(request.getNumber("keep_millis"));
    return awaitResult(request, () -> device.createMilestone(folder, path, name, keepDuration));
  }

  private Object listFiles(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String path = getPath(request);
    String selector = request.getParameter("milestone");
    String afterPath = request.getParameter("after");
    return awaitResult(
        request, () -> device.getMilestones(folder).listFiles(path, selector, afterPath));
  }

  private <T> T awaitResult(
      ApiRequest request, LoopBridge.Operation<CompletableFuture<T>> operation) throws IOException {
    CompletableFuture<T> result =
        loop.startOperation(() -> {
          requireOnline(device);
          return operation.run();
        });
    return request.awaitResult(result, ChronoUnit.FOREVER.getDuration()).orElseThrow();
  }
}
