package no.flette.cli.daemon;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import no.flette.cli.api.DeviceRoutes;
import no.flette.cli.api.LocalApiServer;
import no.flette.cli.api.PageRoutes;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Home;
import no.flette.cli.monitor.Monitor;
import no.flette.cli.monitor.NodeReports;
import no.flette.device.Device;
import no.flette.device.DeviceConfig;
import no.flette.grid.coding.CodingWarmUp;
import no.flette.grid.inspect.GridInspector;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.BandwidthLimit;
import no.flette.platform.store.SqliteStore;

/** Runs a {@link Device} in a home. */
public record DeviceNode(
    Home home, DeviceSettings settings, CompletableFuture<Node.Loader> successor) implements Node {
  private static final int MAX_WARM_UP_DELAY_SECONDS = 10;

  public static DeviceNode loadNode(Home home) throws IOException {
    return new DeviceNode(home, DeviceSettings.readSettings(home), new CompletableFuture<>());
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
    Device device =
        Device.startDevice(
            context.environment(),
            context.network(),
            context.identity(),
            context.membership(),
            SqliteStore.createCompactingFactory(home.getStateDirectory()),
            roots,
            new DeviceConfig(settings.selectionsByFolderName()));
    // The warm-up would take the compiler threads from the scans.
    var _ =
        device
            .awaitFirstScans()
            .orTimeout(MAX_WARM_UP_DELAY_SECONDS, TimeUnit.SECONDS)
            .whenComplete(
                (_, _) -> Thread.ofPlatform().name("warm-up").daemon().start(CodingWarmUp::warmUp));
    Map<String, LocalApiServer.Handler> routes =
        new HashMap<>(DeviceRoutes.createRoutes(device, context.loop()));
    routes.putAll(
        PageRoutes.createRoutes(
            device,
            device.getName(),
            new GridInspector(
                context.environment(), context.network(), context.identity(), context.membership()),
            context.loop()));
    routes.put(
        "POST reload",
        new SettingsReloader(
            home,
            settings,
            device,
            context.loop(),
            () -> successor.complete(() -> loadNode(home))));
    Monitor monitor =
        new Monitor(
            context.loop(),
            () -> CompletableFuture.completedFuture(NodeReports.describeDevice(device.getStatus())),
            settings.metricsAddress());
    return new Running(
        device, routes, monitor, "device syncing folders " + String.join(", ", roots.keySet()));
  }
}
