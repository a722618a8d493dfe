package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.cli.api.ApiMessages;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.home.FolderPath;
import no.flette.cli.home.Sizes;
import no.flette.cli.setup.FileOpener;
import no.flette.core.PathKeys;
import no.flette.device.DeviceApi;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.grid.coding.ReedSolomon;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for a folder with files on demand. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class OnDemandCommands {
  private OnDemandCommands() {}

  abstract static class PathCommand extends HomeCommand {
    @Parameters(
        paramLabel = "PATH",
        description = "A file or directory: absolute, relative, or FOLDER/relative/path.")
    Path path;

    @Mixin JsonOption json = new JsonOption();

    final <T> T sendRequest(String method, String route, FolderPath target, Class<T> type)
        throws IOException {
      return createDeviceClient()
          .sendLongRequest(
              method, route, Map.of("folder", target.folder(), "path", target.path()), type);
    }
  }

  @Command(
      name = "open",
      description = {
        "Download a file if necessary, and open it in its application.",
        "A directory is created, without its files, and shown in the file manager."
      })
  static final class Open extends PathCommand {
    @Option(names = "--no-launch", description = "Only download it and print its path.")
    boolean isLaunchDisabled;

    @Override
    void runCommand() throws IOException {
      Path file = FileOpener.fetchPath(getHome(), resolveFolderPath(path));
      printResult(json, new FileOpener.OpenedPath(file.toString()), List.of(file.toString()));
      if (!isLaunchDisabled) {
        FileOpener.launchApplication(file);
      }
    }
  }

  @Command(
      name = "pin",
      description = "Keep a file or directory on this device, and wait until it is downloaded.")
  static final class Pin extends PathCommand {
    private static final Duration SYNC_POLL_INTERVAL = Duration.ofSeconds(2);

    @Option(names = "--no-wait", description = "Return while the daemon downloads.")
    boolean isWaitDisabled;

    @Option(names = "--list", description = "Only list the pins at and below PATH.")
    boolean isListing;

    @Override
    void runCommand() throws IOException {
      FolderPath target = resolveFolderPath(path);
      if (isListing) {
        List<String> pins =
            sendRequest("GET", "files/pins", target, ApiMessages.PathList.class).paths().stream()
                .filter(pin -> PathKeys.isWithin(pin, target.path()))
                .toList();
        printResult(
            json,
            new ApiMessages.PathList(pins),
            pins.stream().map(pin -> new FolderPath(target.folder(), pin).toString()).toList());
        return;
      }
      OnDemandFiles.Usage usage =
          sendRequest("POST", "files/pin", target, OnDemandFiles.Usage.class);
      if (isWaitDisabled) {
        printResult(
            json, usage, List.of("pinned %s; %s".formatted(target, describeMissing(usage))));
        return;
      }
      usage = awaitDownloads(target, usage);
      printResult(
          json,
          usage,
          List.of(
              usage.excludedCount() == 0
                  ? "%s is ready for offline use: %d files, %s"
                      .formatted(target, usage.fileCount(), Sizes.formatBytes(usage.bytes()))
                  : "%s is pinned, and %d files (%s) are on this device; %d others are ignored or outside the selection"
                      .formatted(
                          target,
                          usage.fileCount(),
                          Sizes.formatBytes(usage.bytes()),
                          usage.excludedCount())));
    }

    private OnDemandFiles.Usage awaitDownloads(FolderPath target, OnDemandFiles.Usage initial)
        throws IOException {
      DeviceClient client = createDeviceClient();
      OnDemandFiles.Usage usage = initial;
      try (ProgressBar bar = createProgressBar()) {
        while (true) {
          DeviceApi.Status status = client.getStatus();
          if (status.isPaused() || status.reachableServerCount() < ReedSolomon.FRAGMENT_COUNT) {
            throw new IOException(
                "%s is pinned, but this device is offline or paused, so it may be out of date; %s"
                    .formatted(target, describeMissing(usage)));
          }
          bar.showProgress(
              usage.bytes() - usage.missingBytes(), usage.bytes(), describeMissing(usage));
          OnDemandFiles.Usage previous = usage;
          boolean isSynced =
              usage.missingCount() > 0
                  && client.waitUntil(WaitCondition.SYNCED, SYNC_POLL_INTERVAL);
          usage = sendRequest("GET", "files/usage", target, OnDemandFiles.Usage.class);
          if (usage.missingCount() == 0) {
            return usage;
          } else if (isSynced && usage.equals(previous)) {
            throw new IOException(
                "%s is pinned, but %s; 'flette status' shows why"
                    .formatted(target, describeMissing(usage)));
          }
        }
      }
    }

    private static String describeMissing(OnDemandFiles.Usage usage) {
      return "%d files (%s) are not downloaded yet"
          .formatted(usage.missingCount(), Sizes.formatBytes(usage.missingBytes()));
    }
  }

  @Command(
      name = "free",
      description =
          "Unpin a file or directory, and remove it from this device. It stays on the grid.")
  static final class Free extends PathCommand {
    @Override
    void runCommand() throws IOException {
      OnDemandFiles.FreeResult result =
          sendRequest(
              "POST", "files/free", resolveFolderPath(path), OnDemandFiles.FreeResult.class);
      List<String> lines = new ArrayList<>();
      String reason =
          result.warning() == null
              ? "it is open, unsaved or in conflict"
              : "it is open, unsaved or in conflict, or .flette/ has a copy";
      result.keptPaths().forEach(kept -> lines.add("kept %s: %s".formatted(kept, reason)));
      lines.add(
          "freed %d files, %s".formatted(result.fileCount(), Sizes.formatBytes(result.bytes())));
      if (result.warning() != null) {
        lines.add(result.warning());
      }
      printResult(json, result, lines);
    }
  }
}
