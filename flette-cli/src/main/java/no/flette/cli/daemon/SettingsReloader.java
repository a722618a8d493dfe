package no.flette.cli.daemon;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.cli.api.ApiMessages;
import no.flette.cli.api.ApiRequest;
import no.flette.cli.api.LocalApiServer;
import no.flette.cli.api.LoopBridge;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Home;
import no.flette.cli.monitor.Monitor;
import no.flette.cli.setup.SelectionEditor;
import no.flette.device.Device;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;

/**
 * Applies a changed configuration file to a running device. A new folder is opened beside the
 * others. Any other change restarts the node inside its process, because folders share transfers
 * that cannot be cancelled one by one.
 */
final class SettingsReloader implements LocalApiServer.Handler {
  private final Home home;
  private final Device device;
  private final LoopBridge loop;
  private final Monitor monitor;
  private final Runnable requestRestart;

  /** Whether a selection of the device differs from {@link #applied}. */
  private final AtomicBoolean hasFollowedRename;

  private DeviceSettings applied;

  SettingsReloader(
      Home home,
      DeviceSettings applied,
      AtomicBoolean hasFollowedRename,
      Device device,
      LoopBridge loop,
      Monitor monitor,
      Runnable requestRestart) {
    this.monitor = monitor;
    this.home = home;
    this.applied = applied;
    this.hasFollowedRename = hasFollowedRename;
    this.device = device;
    this.loop = loop;
    this.requestRestart = requestRestart;
  }

  /** Turns the syncing of one directory on or off. */
  synchronized ApiMessages.ReloadResult selectDirectory(ApiRequest request) throws IOException {
    SelectionEditor.openFolder(home, request.getParameter("folder"))
        .writeDirectory(request.getParameter("path"), request.getFlag("synced"));
    return handleRequest(request);
  }

  synchronized ApiMessages.ReloadResult removeSelectedPath(ApiRequest request) throws IOException {
    SelectionEditor.openFolder(home, request.getParameter("folder"))
        .writeRemoval(request.getParameter("path"));
    return handleRequest(request);
  }

  @Override
  public synchronized ApiMessages.ReloadResult handleRequest(ApiRequest request)
      throws IOException {
    DeviceSettings settings = DeviceSettings.readSettings(home);
    if (hasFollowedRename.get()
        || !settings.retainFolders(applied.rootsByFolderName().keySet()).equals(applied)) {
      requestRestart.run();
      return new ApiMessages.ReloadResult(false, null);
    }
    Set<String> folderNames = new HashSet<>(applied.rootsByFolderName().keySet());
    for (Map.Entry<String, Path> folder : settings.rootsByFolderName().entrySet()) {
      if (folderNames.add(folder.getKey())) {
        FileSystem root = FileSystems.openRoot(folder.getValue());
        loop.runOperation(() -> {
          device.addFolder(
              folder.getKey(),
              root,
              settings.toDeviceConfig(home, () -> hasFollowedRename.set(true)));
          return root;
        });
        applied = settings.retainFolders(folderNames);
      }
    }
    return new ApiMessages.ReloadResult(true, monitor.retryListener().orElse(null));
  }
}
