package no.flette.cli.daemon;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import no.flette.cli.api.DeviceRoutes;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Home;
import no.flette.device.Device;
import no.flette.device.DeviceConfig;
import no.flette.grid.coding.CodingWarmUp;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.store.SqliteStore;

/** Runs a {@link Device} in a home. */
public record DeviceNode(Home home, DeviceSettings settings) implements Node {
  public static DeviceNode load(Home home) throws IOException {
    return new DeviceNode(home, DeviceSettings.read(home));
  }

  @Override
  public Running start(Context context) throws IOException {
    Map<String, FileSystem> roots = new LinkedHashMap<>();
    for (Map.Entry<String, Path> folder : settings.rootsByFolderName().entrySet()) {
      roots.put(folder.getKey(), FileSystems.open(folder.getValue()));
    }
    context.network().limitBandwidth(settings.uploadLimit(), settings.downloadLimit());
    Device device =
        Device.start(
            context.environment(),
            context.network(),
            context.identity(),
            context.membership(),
            SqliteStore.createFactory(home.getStateDirectory()),
            roots,
            new DeviceConfig(settings.selectionsByFolderName()));
    Thread.ofPlatform().name("warm-up").daemon().start(CodingWarmUp::warmUp);
    return new Running(
        device,
        DeviceRoutes.create(device, context.loop()),
        "device syncing folders " + String.join(", ", roots.keySet()));
  }
}
