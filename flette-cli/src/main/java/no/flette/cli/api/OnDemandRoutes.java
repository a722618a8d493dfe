package no.flette.cli.api;

import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.DeviceApi;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.platform.Futures;

/** Exposes {@link OnDemandFiles} as routes of the local API. */
record OnDemandRoutes(DeviceApi device, LoopBridge loop) {
  private interface PathOperation<T> {
    CompletableFuture<T> start(OnDemandFiles files, String path) throws IOException;
  }

  Map<String, LocalApiServer.Handler> createRoutes() {
    return Map.of(
        "POST files/fetch",
        request ->
            awaitResult(
                request,
                (files, path) ->
                    Futures.composeCancellable(
                        files.fetchPath(path),
                        _ -> CompletableFuture.completedFuture(new ApiMessages.Empty()))),
        "POST files/pin",
        request -> awaitResult(request, OnDemandFiles::pinPath),
        "POST files/free",
        request -> awaitResult(request, OnDemandFiles::freePath),
        "GET files/usage",
        request -> awaitResult(request, OnDemandFiles::computeCurrentUsage),
        "GET files/entry",
        request -> awaitResult(request, (files, path) -> files.getAbsentEntries().findEntry(path)),
        "GET files/absent",
        this::listAbsentChildren,
        "POST files/rename-check",
        this::checkRename,
        "POST files/unseen",
        this::markUnseen,
        "POST files/seen",
        request ->
            awaitResult(
                request,
                (files, path) ->
                    files
                        .getUnseenVersions()
                        .unmarkPath(path)
                        .thenApply(_ -> new ApiMessages.Empty())),
        "GET files/pins",
        this::listPins);
  }

  private Object listAbsentChildren(ApiRequest request) throws IOException {
    String cursor = request.getParameter("after");
    return awaitResult(
        request, (files, path) -> files.getAbsentEntries().listChildren(path, cursor));
  }

  private Object markUnseen(ApiRequest request) throws IOException {
    String diskPath = request.getParameter("path");
    return awaitResult(
        request,
        (files, _) ->
            files.getUnseenVersions().markPath(diskPath).thenApply(_ -> new ApiMessages.Empty()));
  }

  private Object checkRename(ApiRequest request) throws IOException {
    String target = PathKeys.normalizePath(request.getParameter("target"));
    return awaitResult(request, (files, path) -> files.prepareRename(path, target));
  }

  private Object listPins(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    return new ApiMessages.PathList(
        loop.runOperation(() -> device.getOnDemandFiles(folder).listPins()));
  }

  private <T> T awaitResult(ApiRequest request, PathOperation<T> operation) throws IOException {
    String folder = request.getParameter("folder");
    String path = MilestoneRoutes.getPath(request);
    CompletableFuture<T> result =
        loop.startOperation(() -> operation.start(device.getOnDemandFiles(folder), path));
    return request.awaitResult(result, ChronoUnit.FOREVER.getDuration()).orElseThrow();
  }
}
