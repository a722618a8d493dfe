package no.flette.cli.api;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.device.DeviceApi;
import no.flette.device.claims.FolderClaims;

/** Exposes {@link FolderClaims} as routes of the local API. */
record ClaimRoutes(DeviceApi device, LoopBridge loop) {
  private interface ClaimOperation {
    CompletableFuture<FolderClaims.Result> start(FolderClaims claims, String path)
        throws IOException;
  }

  Map<String, LocalApiServer.Handler> createRoutes() {
    return Map.of("POST claims/create", this::claimFile, "POST claims/release", this::releaseFile);
  }

  private Object claimFile(ApiRequest request) throws IOException {
    Duration duration = Duration.ofMillis(request.getNumber("duration_millis"));
    String note = request.findParameter("note").orElse("");
    return awaitResult(request, (claims, path) -> claims.claimFile(path, duration, note));
  }

  private Object releaseFile(ApiRequest request) throws IOException {
    boolean isForced = Boolean.parseBoolean(request.findParameter("force").orElse(""));
    return awaitResult(request, (claims, path) -> claims.releaseFile(path, isForced));
  }

  private Object awaitResult(ApiRequest request, ClaimOperation operation) throws IOException {
    String folder = request.getParameter("folder");
    String path = MilestoneRoutes.getPath(request);
    CompletableFuture<FolderClaims.Result> result =
        loop.startOperation(() -> operation.start(device.getClaims(folder), path));
    return request.awaitResult(result, ChronoUnit.FOREVER.getDuration()).orElseThrow();
  }
}
