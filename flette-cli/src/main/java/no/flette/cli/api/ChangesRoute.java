package no.flette.cli.api;

import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import no.flette.device.DeviceApi;
import no.flette.device.history.ChangePage;
import no.flette.device.history.ChangeQuery;
import no.flette.device.history.HistoryApi;

/** Answers with one page of a folder's changes. */
record ChangesRoute(DeviceApi device, LoopBridge loop) implements LocalApiServer.Handler {
  @Override
  public ChangePage handleRequest(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    int limit = Math.clamp(request.getNumber("limit"), 0, Integer.MAX_VALUE);
    String cursor = request.findParameter("after").orElse("");
    CompletableFuture<ChangePage> page =
        loop.startOperation(() -> {
          HistoryApi history = HistoryRoutes.getOnlineHistory(device, folder);
          return cursor.isEmpty()
              ? history.readChanges(parseQuery(request), limit)
              : history.readMoreChanges(cursor, limit);
        });
    return request.awaitResult(page, ChronoUnit.FOREVER.getDuration()).orElseThrow();
  }

  private ChangeQuery parseQuery(ApiRequest request) throws IOException {
    String deviceName = request.findParameter("device").orElse("");
    return new ChangeQuery(
        request.findParameter("path").orElse(""),
        request.getNumber("since_millis"),
        request.findParameter("until_millis").isPresent()
            ? request.getNumber("until_millis")
            : Long.MAX_VALUE,
        deviceName.isEmpty() ? "" : device.resolveDeviceName(deviceName),
        request.findParameter("search").orElse(""),
        request.getFlag("expand"));
  }
}
