package no.flette.cli.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.cli.api.ApiMessages.MassDeleteList;
import no.flette.core.PathKeys;
import no.flette.device.DeviceApi;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.device.history.UndoStatus;
import no.flette.platform.fs.FileSystems;

/** Exposes {@link HistoryApi} as routes of the local API. */
public final class HistoryRoutes {

  /** Returns the real path of each working copy, by the name of its folder. */
  public interface RootReader {
    Map<String, Path> readRoots() throws IOException;
  }

  /** How long a request for a restore's status waits for its end. */
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(200);

  private final DeviceApi device;
  private final LoopBridge loop;
  private final RootReader roots;

  private HistoryRoutes(DeviceApi device, LoopBridge loop, RootReader roots) {
    this.device = device;
    this.loop = loop;
    this.roots = roots;
  }

  static Map<String, LocalApiServer.Handler> createRoutes(
      DeviceApi device, LoopBridge loop, RootReader roots) {
    HistoryRoutes routes = new HistoryRoutes(device, loop, roots);
    return Map.of(
        "GET history",
        routes::readHistory,
        "GET history/time",
        routes::readTime,
        "POST restore",
        routes::startRestore,
        "GET restore",
        routes::getRestoreStatus,
        "POST undo",
        routes::startDeviceUndo,
        "GET undo",
        routes::getDeviceUndoStatus,
        "GET mass-deletes/preview",
        routes::previewUndo,
        "POST mass-deletes/undo",
        routes::startUndo,
        "POST mass-deletes/dismiss",
        routes::dismissMassDelete,
        "GET mass-deletes",
        _ -> new MassDeleteList(loop.runOperation(device::listMassDeletes)));
  }

  /** After a heartbeat the status is 200, so a late failure shows only in the body. */
  private HistoryApi.History readHistory(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String path = request.getParameter("path");
    int limit = Math.clamp(request.getNumber("limit"), 0, Integer.MAX_VALUE);
    CompletableFuture<HistoryApi.History> future =
        loop.startOperation(() -> getOnlineHistory(folder).readHistory(path, limit));
    return request.awaitResult(future, ChronoUnit.FOREVER.getDuration()).orElseThrow();
  }

  private HistoryApi.HistoryTime readTime(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    return loop.runAsyncOperation(() -> getOnlineHistory(folder).readTime());
  }

  private RestoreStatus startRestore(ApiRequest request) throws IOException {
    Optional<String> previewId = request.findParameter("preview");
    if (previewId.isPresent()) {
      requireNoDryRun(request);
      String folder = request.getParameter("folder");
      return loop.runOperation(
          () -> getOnlineHistory(folder).confirmRestore(previewId.get()).getStatus());
    }
    if (request.findParameter("milestone").isPresent()) {
      return startMilestoneRestore(request);
    }
    String folder = request.getParameter("folder");
    String path = request.getParameter("path");
    Optional<String> version = request.findParameter("version");
    if (version.isPresent() == request.findParameter("time_millis").isPresent()) {
      throw new IOException("exactly one of 'version' and 'time_millis' is required");
    }
    if (version.isPresent() && request.getFlag("dry_run")) {
      throw new IOException("'dry_run' requires 'time_millis'");
    }
    HistoryApi.Source source =
        version.isPresent()
            ? new HistoryApi.VersionId(version.get())
            : new HistoryApi.Time(
                request.getNumber("time_millis"),
                request.getFlag("missing_only"),
                request.getFlag("allow_partial"),
                request.getFlag("remove_new"),
                request.getFlag("dry_run"));
    Optional<String> outputPath = request.findParameter("output");
    HistoryApi.Output output = outputPath.isPresent() ? openUnusedOutput(outputPath.get()) : null;
    return loop.runOperation(
        () -> getOnlineHistory(folder).startRestore(path, source, output).getStatus());
  }

  private RestoreStatus startMilestoneRestore(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String path = MilestoneRoutes.getPath(request);
    if (request
        .findParameter("version")
        .or(() -> request.findParameter("time_millis"))
        .isPresent()) {
      throw new IOException("'milestone' excludes 'version' and 'time_millis'");
    }
    HistoryApi.MilestoneName source =
        new HistoryApi.MilestoneName(
            request.getParameter("milestone"),
            request.getFlag("missing_only"),
            request.getFlag("remove_new"),
            request.getFlag("dry_run"));
    Optional<String> outputPath = request.findParameter("output");
    HistoryApi.Output output = outputPath.isPresent() ? openUnusedOutput(outputPath.get()) : null;
    return loop.runOperation(() -> {
      MilestoneRoutes.requireOnline(device);
      return output == null
          ? device.getHistory(folder).startRestore(path, source, null).getStatus()
          : device.getMilestones(folder).startRestore(path, source, output).getStatus();
    });
  }

  private RestoreStatus getRestoreStatus(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String id = request.getParameter("id");
    HistoryApi.Restore restore =
        loop.runOperation(() -> device.getMilestones(folder).getRestore(id));
    CompletableFuture<RestoreStatus> completion = loop.startOperation(restore::awaitCompletion);
    return LoopBridge.awaitFuture(completion, STATUS_TIMEOUT)
        ? completion.resultNow()
        : loop.runOperation(restore::getStatus);
  }

  private UndoStatus startDeviceUndo(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    Optional<String> previewId = request.findParameter("preview");
    if (previewId.isPresent()) {
      requireNoDryRun(request);
      return loop.runOperation(
          () -> getOnlineHistory(folder).confirmDeviceUndo(previewId.get()).getStatus());
    }
    String name = request.getParameter("device");
    long sinceMillis = request.getNumber("since_millis");
    boolean isDryRun = request.getFlag("dry_run");
    return loop.runOperation(() ->
        getOnlineHistory(folder)
            .startDeviceUndo(device.resolveDeviceName(name), sinceMillis, isDryRun)
            .getStatus());
  }

  private static void requireNoDryRun(ApiRequest request) throws IOException {
    if (request.getFlag("dry_run")) {
      throw new IOException("'preview' excludes 'dry_run'");
    }
  }

  private UndoStatus getDeviceUndoStatus(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String id = request.getParameter("id");
    HistoryApi.Undo undo = loop.runOperation(() -> device.getHistory(folder).getDeviceUndo(id));
    CompletableFuture<UndoStatus> completion = loop.startOperation(undo::awaitCompletion);
    return LoopBridge.awaitFuture(completion, STATUS_TIMEOUT)
        ? completion.resultNow()
        : loop.runOperation(undo::getStatus);
  }

  private HistoryApi.UndoPreview previewUndo(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    long timeMillis = request.getNumber("time_millis");
    return loop.runAsyncOperation(() -> {
      requireUnchangedNotice(request);
      return device.getHistory(folder).previewUndo(timeMillis);
    });
  }

  private RestoreStatus startUndo(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    long timeMillis = request.getNumber("time_millis");
    Set<String> omittedNames =
        Set.copyOf(List.of(request.findParameter("omit").orElse("").split("/", -1)));
    return loop.runOperation(() -> {
      requireUnchangedNotice(request);
      return getOnlineHistory(folder).startUndo(timeMillis, omittedNames).getStatus();
    });
  }

  /** A notice keeps its time while it grows, and its directory may then change. */
  private void requireUnchangedNotice(ApiRequest request) throws IOException {
    if (request.findParameter("delete_count").isEmpty()) {
      return;
    }
    for (HistoryApi.MassDelete notice : device.listMassDeletes()) {
      if (notice.folder().equals(request.getParameter("folder"))
          && notice.restoreTimeMillis() == request.getNumber("time_millis")
          && notice.deleteCount() != request.getNumber("delete_count")) {
        throw new IOException(
            "more files were deleted meanwhile; nothing was restored, so choose again");
      }
    }
  }

  private ApiMessages.Empty dismissMassDelete(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    long timeMillis = request.getNumber("time_millis");
    return loop.runOperation(() -> {
      device.getHistory(folder).dismissMassDelete(timeMillis);
      return new ApiMessages.Empty();
    });
  }

  private HistoryApi getOnlineHistory(String folder) throws IOException {
    return getOnlineHistory(device, folder);
  }

  static HistoryApi getOnlineHistory(DeviceApi device, String folder) throws IOException {
    if (device.getStatus().isPaused()) {
      throw new IOException("syncing is paused; resume it to read the history or to restore");
    }
    return device.getHistory(folder);
  }

  /** In a working copy, an output would be a save of a file that is evicted or not selected. */
  private HistoryApi.Output openUnusedOutput(String text) throws IOException {
    HistoryApi.Output output = openOutput(text);
    Path path = Path.of(text);
    Path realPath = path.resolveSibling("").toRealPath().resolve(path.getFileName());
    for (Map.Entry<String, Path> root : roots.readRoots().entrySet()) {
      if (realPath.startsWith(root.getValue())) {
        String folderPath =
            PathKeys.normalizePath(
                root.getValue()
                    .relativize(realPath)
                    .toString()
                    .replace(path.getFileSystem().getSeparator(), "/"));
        if (PathKeys.findProblem(folderPath).isEmpty()
            && !loop.runOperation(() -> device.getView(root.getKey()).getVersions(folderPath))
                .versions()
                .isEmpty()) {
          throw new IOException(
              "output '%s' exists in folder %s, although not on this device, and is not overwritten"
                  .formatted(text, root.getKey()));
        }
      }
    }
    return output;
  }

  public static HistoryApi.Output openOutput(String text) throws IOException {
    Path path;
    try {
      path = Path.of(text);
    } catch (InvalidPathException error) {
      throw new IOException("output is invalid: " + error.getMessage(), error);
    }
    Path parent = path.getParent();
    if (!path.isAbsolute() || parent == null || !Files.isDirectory(parent)) {
      throw new IOException("output '%s' is not in an existing directory".formatted(text));
    }
    if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      throw new IOException("output '%s' exists and is not overwritten".formatted(text));
    }
    return new HistoryApi.Output(FileSystems.openRoot(parent), path.getFileName().toString());
  }
}
