package no.flette.cli.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import no.flette.cli.home.Directories;
import no.flette.cli.home.Home;
import no.flette.device.DeviceApi;
import no.flette.device.history.HistoryApi;

/** Answers with the bytes of one version, which it first restores and verifies in the home. */
public final class DownloadRoute implements LocalApiServer.Handler {
  private final DeviceApi device;
  private final LoopBridge loop;
  private final Path directory;

  /** Removes the files of the downloads that an earlier run did not finish. */
  public DownloadRoute(DeviceApi device, LoopBridge loop, Home home) throws IOException {
    this.device = device;
    this.loop = loop;
    this.directory = home.getRunDirectory().resolve("downloads");
    Directories.deleteRecursively(directory);
  }

  @Override
  public Object handleRequest(ApiRequest request) throws IOException {
    String folder = request.getParameter("folder");
    String path = request.getParameter("path");
    HistoryApi.Source source = new HistoryApi.VersionId(request.getParameter("version"));
    Path privateDirectory = Files.createTempDirectory(Files.createDirectories(directory), "");
    try {
      Path file = privateDirectory.resolve("content");
      HistoryApi.Output output = HistoryRoutes.openOutput(file.toString());
      HistoryApi.RestoreStatus status =
          loop.runAsyncOperation(() ->
              HistoryRoutes.getOnlineHistory(device, folder)
                  .startRestore(path, source, output)
                  .awaitCompletion());
      if (status.error() != null) {
        throw new IOException(status.error());
      } else if (!status.skipped().isEmpty()) {
        throw new IOException(status.skipped().getFirst().reason());
      } else if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new IOException("this version of '%s' is not a regular file".formatted(path));
      }
      request.sendAttachment(file);
      return new ApiMessages.Empty();
    } finally {
      Directories.deleteRecursively(privateDirectory);
    }
  }
}
