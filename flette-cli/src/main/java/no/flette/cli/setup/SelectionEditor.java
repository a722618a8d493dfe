package no.flette.cli.setup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Home;
import no.flette.cli.home.SelectionText;
import no.flette.device.filter.Selection;

/** Changes the selection of a joined folder, whether or not the device's daemon runs. */
public record SelectionEditor(Home home, String folderName, Path root, Selection selection) {
  public static SelectionEditor openFolder(Home home, String folderName) throws IOException {
    String name = DeviceSettings.normalizeFolderName(folderName);
    DeviceSettings settings = DeviceSettings.readSettings(home);
    Path root = settings.rootsByFolderName().get(name);
    if (root == null) {
      throw new IOException(
          "folder '%s' is not joined; the joined folders are %s"
              .formatted(name, settings.rootsByFolderName().keySet()));
    }
    return new SelectionEditor(
        home, name, root, settings.selectionsByFolderName().getOrDefault(name, Selection.ALL));
  }

  public Selection addPaths(List<String> includedPaths, List<String> excludedPaths)
      throws IOException {
    return changeSelection(
        current -> current.withPaths(parsePaths(includedPaths), parsePaths(excludedPaths)));
  }

  public Selection removePaths(List<String> paths) throws IOException {
    return changeSelection(current -> current.withoutPaths(parsePaths(paths)));
  }

  public Selection clearSelection() throws IOException {
    return changeSelection(_ -> Selection.ALL);
  }

  /** Only writes the configuration, because the caller is the daemon. */
  public void writeDirectory(String directory, boolean isSynced) throws IOException {
    var _ =
        DeviceSettings.changeSelection(
            home, folderName, current -> current.withDirectory(directory, isSynced));
  }

  private Selection changeSelection(UnaryOperator<Selection> change) throws IOException {
    Selection changed = DeviceSettings.changeSelection(home, folderName, change);
    new DeviceClient(home).reloadSettings();
    return changed;
  }

  /** Each argument is relative to the root, or an absolute path in the working copy. */
  private List<String> parsePaths(List<String> arguments) {
    return arguments.stream()
        .map(Path::of)
        .map(path -> path.startsWith(root) ? root.relativize(path) : path.normalize())
        .flatMap(path -> SelectionText.parsePaths(path.toString()).stream())
        .toList();
  }
}
