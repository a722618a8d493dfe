package no.flette.cli.api;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import no.flette.cli.api.ApiMessages.Empty;
import no.flette.device.DeviceApi;
import no.flette.device.DeviceApi.ConflictVersion;
import no.flette.device.FolderView;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.inspect.GridStatus;

/** The routes that the web page needs beyond those of the commands. */
public final class PageRoutes {
  /** The device that serves the page. */
  public record DeviceName(String name) {}

  private interface DirectoryQuery {
    CompletableFuture<?> runQuery(FolderView view, String directory, String argument);
  }

  private interface SearchQuery {
    CompletableFuture<?> runQuery(
        FolderView view, String directory, String text, String cursor, long offset);
  }

  private final DeviceApi device;
  private final GridInspector inspector;
  private final LoopBridge loop;

  private PageRoutes(DeviceApi device, GridInspector inspector, LoopBridge loop) {
    this.device = device;
    this.inspector = inspector;
    this.loop = loop;
  }

  public static Map<String, LocalApiServer.Handler> createRoutes(
      DeviceApi device, String deviceName, GridInspector inspector, LoopBridge loop) {
    PageRoutes routes = new PageRoutes(device, inspector, loop);
    Map<String, LocalApiServer.Handler> handlers = new HashMap<>();
    handlers.put("GET device", _ -> new DeviceName(deviceName));
    handlers.put("GET grid", _ -> loop.runAsyncOperation(routes::readGridStatus));
    handlers.putAll(
        Map.of(
            "GET folder/activity",
            request -> routes.queryView(request, FolderView::getActivity),
            "GET folder/conflicts",
            routes::listConflicts,
            "GET folder/directory",
            request -> routes.queryDirectory(request, "after", FolderView::listDirectory),
            "GET folder/sizes",
            request -> routes.queryDirectory(request, "after", FolderView::computeSizes),
            "GET folder/search",
            request -> routes.searchDirectory(request, FolderView::searchLivePaths),
            "GET folder/search-deleted",
            request -> routes.searchDirectory(request, FolderView::searchDeletedPaths),
            "GET folder/search-indexed-deletes",
            request -> routes.searchDirectory(request, FolderView::searchIndexedDeletes),
            "GET folder/versions",
            request -> routes.queryPath(request, FolderView::getVersions),
            "GET folder/conflict",
            request -> routes.queryPath(request, FolderView::describeConflict),
            "POST folder/keep",
            request -> routes.keepVersion(request, /* isDryRun= */ false)));
    handlers.put("GET folder/keep", request -> routes.keepVersion(request, /* isDryRun= */ true));
    return handlers;
  }

  private CompletableFuture<GridStatus> readGridStatus() throws IOException {
    if (device.getStatus().isPaused()) {
      throw new IOException("the device is paused, so it contacts no server");
    }
    return inspector.readStatus();
  }

  private Object listConflicts(ApiRequest request) throws IOException {
    String afterPath = request.getParameter("after");
    return queryView(request, view -> view.listConflicts(afterPath));
  }

  private Object queryPath(ApiRequest request, BiFunction<FolderView, String, Object> query)
      throws IOException {
    String path = request.getParameter("path");
    return queryView(request, view -> query.apply(view, path));
  }

  private Object searchDirectory(ApiRequest request, SearchQuery query) throws IOException {
    long offset = request.findParameter("offset").isPresent() ? request.getNumber("offset") : 0;
    String cursor = request.findParameter("after").orElse("");
    return queryDirectory(
        request,
        "query",
        (view, directory, text) -> query.runQuery(view, directory, text, cursor, offset));
  }

  private Object queryDirectory(ApiRequest request, String argumentName, DirectoryQuery query)
      throws IOException {
    String folder = request.getParameter("folder");
    String path = request.getParameter("path");
    String argument = request.getParameter(argumentName);
    return loop.<Object>runAsyncOperation(
        () -> query.runQuery(device.getView(folder), path, argument).thenApply(result -> result));
  }

  private Object queryView(ApiRequest request, Function<FolderView, Object> query)
      throws IOException {
    String folder = request.getParameter("folder");
    return loop.runOperation(() -> query.apply(device.getView(folder)));
  }

  /**
   * Refuses if the versions differ from {@code versions}, so none is replaced without being seen.
   */
  private Empty keepVersion(ApiRequest request, boolean isDryRun) throws IOException {
    String folder = request.getParameter("folder");
    String path = request.getParameter("path");
    String keptVersion = request.getParameter("version");
    String expectedVersions = request.getParameter("versions");
    loop.runAsyncOperation(() -> {
      List<ConflictVersion> versions = device.getView(folder).describeConflict(path).versions();
      String actualVersions =
          versions.stream().map(ConflictVersion::version).collect(Collectors.joining(","));
      ConflictVersion kept =
          versions.stream()
              .filter(version ->
                  version.version().equals(keptVersion) && actualVersions.equals(expectedVersions))
              .findFirst()
              .orElseThrow(() ->
                  new IOException("the versions of %s have changed; choose again".formatted(path)));
      return device.resolveConflict(folder, path, kept.file(), kept.version(), isDryRun);
    });
    return new Empty();
  }
}
