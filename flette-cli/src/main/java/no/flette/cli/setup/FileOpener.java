package no.flette.cli.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.cli.api.ApiMessages;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.desktop.DesktopOpener;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.FolderPath;
import no.flette.cli.home.Home;
import no.flette.core.PathKeys;
import no.flette.platform.Errors;

/** Opens a path of a joined folder, whether or not the working copy has it yet. */
public final class FileOpener {
  /** The absolute path of an entry of the working copy. */
  public record OpenedPath(String path) {}

  private FileOpener() {}

  /**
   * Starts the application of an entry of the working copy. Unlike {@link #fetchPath} it may run in
   * the daemon, where a {@link DeviceClient} would release the home's lock by probing it.
   */
  public static OpenedPath openPath(Home home, FolderPath target) throws IOException {
    Path file = getLocalPath(SelectionEditor.openFolder(home, target.folder()), target);
    launchApplication(file);
    return new OpenedPath(file.toString());
  }

  /**
   * Returns the local path of {@code target}, after its download if files are fetched on demand.
   */
  public static Path fetchPath(Home home, FolderPath target) throws IOException {
    SelectionEditor folder = SelectionEditor.openFolder(home, target.folder());
    if (DeviceSettings.readSettings(home)
        .cacheBytesByFolderName()
        .containsKey(folder.folderName())) {
      new DeviceClient(home)
          .sendLongRequest(
              "POST",
              "files/fetch",
              Map.of("folder", folder.folderName(), "path", target.path()),
              ApiMessages.Empty.class);
    }
    return getLocalPath(folder, target);
  }

  private static Path getLocalPath(SelectionEditor folder, FolderPath target) throws IOException {
    Path file = folder.root();
    for (String name : target.path().split("/", -1)) {
      file = resolveName(file, name).normalize();
    }
    if (!file.startsWith(folder.root()) || !Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new IOException("'%s' is not on this device".formatted(target));
    }
    return file;
  }

  /** The name on disk may be in another Unicode normalization form. */
  private static Path resolveName(Path directory, String name) throws IOException {
    Path file = directory.resolve(name);
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS) || !Files.isDirectory(directory)) {
      return file;
    }
    try (Stream<Path> children = Files.list(directory)) {
      return children
          .filter(child -> PathKeys.normalizePath(child.getFileName().toString()).equals(name))
          .findFirst()
          .orElse(file);
    }
  }

  public static void launchApplication(Path file) throws IOException {
    try {
      DesktopOpener.openPath(file);
    } catch (IOException error) {
      throw new IOException(
          "no application was started for %s: %s".formatted(file, Errors.describeError(error)),
          error);
    }
  }
}
