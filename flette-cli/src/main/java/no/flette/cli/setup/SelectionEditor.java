package no.flette.cli.setup;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Home;
import no.flette.cli.home.SelectionText;
import no.flette.core.PathKeys;
import no.flette.device.filter.Selection;
import no.flette.platform.fs.FileSystems;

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
    Selection added = parseArguments(root, includedPaths, excludedPaths);
    return changeSelection(
        current -> current.withPaths(added.getIncludedPaths(), added.getExcludedPaths()));
  }

  public Selection removePaths(List<String> paths) throws IOException {
    List<String> removed = parseArguments(root, paths, List.of()).getIncludedPaths();
    return changeSelection(current -> current.withoutPaths(removed));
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

  /** Like {@link #writeDirectory}, for the removal of the include or exclude {@code path}. */
  public void writeRemoval(String path) throws IOException {
    var _ =
        DeviceSettings.changeSelection(
            home, folderName, current -> current.withoutPaths(List.of(path)));
  }

  private Selection changeSelection(UnaryOperator<Selection> change) throws IOException {
    Selection changed = DeviceSettings.replaceSelection(home, folderName, change);
    new DeviceClient(home).reloadSettings();
    return changed;
  }

  /** Each argument is relative to {@code root}, or an absolute path in that working copy. */
  static List<String> relativizePaths(Path root, List<String> arguments) throws IOException {
    List<String> paths = new ArrayList<>();
    for (String argument : arguments) {
      Path path = Path.of(argument).normalize();
      Path realPath =
          path.isAbsolute() && !path.startsWith(root) ? FileSystems.canonicalizePath(path) : path;
      // A leading slash may also stand for the root, as in an ignore rule.
      if (!realPath.startsWith(root)
          && path.isAbsolute()
          && Files.exists(path)
          && !Files.exists(root.resolve(path.getRoot().relativize(path)))) {
        throw new IOException("'%s' is outside the folder's root %s".formatted(argument, root));
      }
      Path relativePath = realPath.startsWith(root) ? root.relativize(realPath) : path;
      String text = relativePath.toString().replace(File.separatorChar, '/');
      // The name of an existing directory is literal, even with a bar or a quote.
      boolean isLiteral =
          !relativePath.isAbsolute()
              && PathKeys.findProblem(PathKeys.normalizePath(text)).isEmpty()
              && Files.isDirectory(root.resolve(relativePath));
      paths.add(
          isLiteral ? SelectionText.formatPaths(List.of(PathKeys.normalizePath(text))) : text);
    }
    return paths;
  }

  /** Returns the selection that the arguments of a command name. */
  static Selection parseArguments(Path root, List<String> includedPaths, List<String> excludedPaths)
      throws IOException {
    return DeviceSettings.parseSelection(
        relativizePaths(root, includedPaths), relativizePaths(root, excludedPaths));
  }
}
