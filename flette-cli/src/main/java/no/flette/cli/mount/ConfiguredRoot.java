package no.flette.cli.mount;

import java.io.IOException;
import java.nio.file.Path;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Home;
import no.flette.cli.home.NodeKind;
import org.jspecify.annotations.Nullable;

/** Tells whether the device still syncs the directory that the mount shows. Thread-safe. */
final class ConfiguredRoot {
  private final Home home;
  private final String folderName;
  private final Path root;
  private @Nullable FileStatus checkedStatus;
  private boolean isCurrent = true;

  ConfiguredRoot(Home home, String folderName, Path root) {
    this.home = home;
    this.folderName = folderName;
    this.root = root;
  }

  /** Fails once the folder is left or moved, because no daemon would publish a change. */
  synchronized void requireCurrent() throws IOException {
    FileStatus status = FileStatus.readStatus(home.getConfigFile(NodeKind.DEVICE));
    if (status == null || !status.equals(checkedStatus)) {
      try {
        isCurrent =
            root.equals(DeviceSettings.readSettings(home).rootsByFolderName().get(folderName));
      } catch (IOException _) {
        // The daemon also keeps its settings while the file is invalid.
      }
      checkedStatus = status;
    }
    if (!isCurrent) {
      throw new IOException(
          "folder '%s' is no longer synced at %s; mount it again".formatted(folderName, root));
    }
  }
}
