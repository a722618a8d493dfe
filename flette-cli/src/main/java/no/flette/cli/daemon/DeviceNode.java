package no.flette.cli.daemon;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.cli.api.ApiMessages;
import no.flette.cli.api.DeviceRoutes;
import no.flette.cli.api.DownloadRoute;
import no.flette.cli.api.LocalApiServer;
import no.flette.cli.api.PageRoutes;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.DiskSpace;
import no.flette.cli.home.FolderPath;
import no.flette.cli.home.Home;
import no.flette.cli.home.HomeReserve;
import no.flette.cli.home.Release;
import no.flette.cli.monitor.Monitor;
import no.flette.cli.monitor.NodeReports;
import no.flette.cli.mount.MountTable;
import no.flette.cli.setup.FileOpener;
import no.flette.device.Device;
import no.flette.device.DeviceConfig;
import no.flette.grid.coding.CodingWarmUp;
import no.flette.grid.inspect.GridInspector;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.BandwidthLimit;
import no.flette.platform.store.SqliteStore;

/**
 * Runs a {@link Device} in a home.
 *
 * @param isSuspended whether the folders stay closed until the disk has space
 */
public record DeviceNode(
    Home home,
    DeviceSettings settings,
    boolean isSuspended,
    CompletableFuture<Node.Loader> successor)
    implements Node {
  private static final int MAX_WARM_UP_DELAY_SECONDS = 10;
  private static final Duration SPACE_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RESERVE_POLL_INTERVAL = Duration.ofMinutes(1);

  public static DeviceNode loadNode(Home home) throws IOException {
    return new DeviceNode(
        home,
        DeviceSettings.readSettings(home),
        DiskSpace.isDiskFull(home),
        new CompletableFuture<>());
  }

  static DeviceNode loadNode(Home home, boolean isSuspended) throws IOException {
    return new DeviceNode(
        home, DeviceSettings.readSettings(home), isSuspended, new CompletableFuture<>());
  }

  @Override
  public CompletableFuture<Node.Loader> awaitSuccessor() {
    return successor;
  }

  @Override
  public Running startNode(Context context) throws IOException {
    Map<String, FileSystem> roots = new LinkedHashMap<>();
    for (Map.Entry<String, Path> folder : settings.rootsByFolderName().entrySet()) {
      roots.put(folder.getKey(), FileSystems.openRoot(folder.getValue()));
    }
    context
        .network()
        .limitBandwidth(
            new BandwidthLimit(settings.uploadBytesPerSecond()),
            new BandwidthLimit(settings.downloadBytesPerSecond()));
    AtomicBoolean hasFollowedRename = new AtomicBoolean();
    DeviceConfig config = settings.toDeviceConfig(home, () -> hasFollowedRename.set(true));
    Device device =
        Device.startDevice(
            context.environment(),
            context.network(),
            context.identity(),
            context.membership(),
            context
                .trackStores()
                .apply(SqliteStore.createCompactingFactory(home.getStateDirectory())),
            isSuspended ? Map.of() : roots,
            config);
    if (isSuspended) {
      device.suspendFolders(DiskSpace.describeFullDisk(home));
      for (Map.Entry<String, FileSystem> root : roots.entrySet()) {
        device.addFolder(root.getKey(), root.getValue(), config);
      }
    }
    pollDiskSpace(
        context.environment().scheduler(), isSuspended ? SPACE_POLL_INTERVAL : Duration.ZERO);
    new StatusPoller(context.environment(), device, Release.readVersion()).schedulePoll();
    // The warm-up would take the compiler threads from the scans.
    var _ =
        device
            .awaitFirstScans()
            .orTimeout(MAX_WARM_UP_DELAY_SECONDS, TimeUnit.SECONDS)
            .whenComplete(
                (_, _) -> Thread.ofPlatform().name("warm-up").daemon().start(CodingWarmUp::warmUp));
    Map<String, LocalApiServer.Handler> routes =
        new HashMap<>(
            DeviceRoutes.createRoutes(
                device,
                context.loop(),
                deadline -> MountTable.flushMounts(home, deadline),
                () -> DeviceSettings.readSettings(home).rootsByFolderName()));
    routes.putAll(
        PageRoutes.createRoutes(
            device,
            device.getName(),
            new GridInspector(
                context.environment(), context.network(), context.identity(), context.membership()),
            context.loop()));
    Monitor monitor =
        new Monitor(
            context.loop(),
            () -> CompletableFuture.completedFuture(NodeReports.describeDevice(device.getStatus())),
            settings.metricsAddress());
    SettingsReloader reloader =
        new SettingsReloader(
            home,
            settings,
            hasFollowedRename,
            device,
            context.loop(),
            monitor,
            this::requestRestart);
    routes.put("GET download", new DownloadRoute(device, context.loop(), home));
    routes.put(
        "POST files/open",
        request ->
            FileOpener.openPath(
                home,
                new FolderPath(request.getParameter("folder"), request.getParameter("path"))));
    routes.put("POST reload", reloader);
    routes.put("POST folder/selection", reloader::selectDirectory);
    routes.put("POST folder/selection/remove", reloader::removeSelectedPath);
    if (isSuspended) {
      routes.put(
          "POST files/free",
          _ -> {
            requestRestart();
            throw new IOException(
                "the disk is full; the folders are being opened to free space, so try again");
          });
    }
    for (String route : List.of("POST pause", "POST resume")) {
      routes.computeIfPresent(
          route,
          (_, handler) ->
              request -> {
                HomeReserve.runWithReserve(home, () -> handler.handleRequest(request));
                return new ApiMessages.Empty();
              });
    }

    return new Running(
        device,
        routes,
        monitor,
        isSuspended
            ? DiskSpace.describeFullDisk(home)
            : "device syncing folders " + String.join(", ", roots.keySet()));
  }

  /** Opens the folders even on a full disk, because a new selection or {@code free} makes room. */
  private void requestRestart() {
    successor.complete(() -> loadUnsuspended(home));
  }

  static DeviceNode loadUnsuspended(Home home) throws IOException {
    HomeReserve.releaseForIndexes(home);
    return loadNode(home, false);
  }

  private void pollDiskSpace(Scheduler scheduler, Duration delay) {
    Workers.Action poll =
        () -> {
          if (!isSuspended) {
            HomeReserve.fillReserve(home);
          } else if (!DiskSpace.isDiskFull(home)) {
            requestRestart();
          }
        };
    scheduler.scheduleTask(
        delay,
        () ->
            scheduler.observeFuture(
                Futures.ignoreIoFailure(Workers.runAction(scheduler, Lane.BULK, poll)),
                _ ->
                    pollDiskSpace(
                        scheduler, isSuspended ? SPACE_POLL_INTERVAL : RESERVE_POLL_INTERVAL)));
  }
}
