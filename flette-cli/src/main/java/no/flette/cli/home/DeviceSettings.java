package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.filter.Selection;
import no.flette.grid.trust.Names;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.Address;
import no.flette.platform.net.BandwidthLimit;
import org.jspecify.annotations.Nullable;

/**
 * The content of a device's configuration file.
 *
 * @param rootsByFolderName absolute paths of the working copies, with symbolic links resolved
 * @param metricsAddress where metrics and health are served without a token, if anywhere
 */
public record DeviceSettings(
    Map<String, Path> rootsByFolderName,
    Map<String, Selection> selectionsByFolderName,
    LocklessTypes locklessTypes,
    long uploadBytesPerSecond,
    long downloadBytesPerSecond,
    @Nullable Address metricsAddress) {
  private static final String LOCKLESS_TYPES_KEY = "lockless_types";
  private static final List<String> KEYS =
      List.of(
          "folder.NAME",
          "include.NAME",
          "exclude.NAME",
          LOCKLESS_TYPES_KEY,
          "upload_limit",
          "download_limit",
          Addresses.METRICS_KEY);

  /** Reads the settings and rejects folder roots that overlap each other or the home's files. */
  public static DeviceSettings readSettings(Home home) throws IOException {
    Path file = home.requireConfigFile(NodeKind.DEVICE);
    ConfigFile config = ConfigFile.readFile(file, KEYS);
    Map<String, Path> roots = new LinkedHashMap<>();
    for (String name : config.getNamedValues("folder", value -> value).keySet()) {
      String key = "folder." + name;
      Path root =
          FileSystems.canonicalizePath(
              config.getValue(
                  key, value -> FolderRoots.parseRoot(home, value, config.isQuoted(key))));
      FolderRoots.checkRoot(home, roots, name, root);
      roots.put(name, root);
    }
    return new DeviceSettings(
        roots,
        readSelections(file, config, roots.keySet()),
        config.hasKey(LOCKLESS_TYPES_KEY)
            ? config.getValue(LOCKLESS_TYPES_KEY, LocklessTypes::parseList)
            : LocklessTypes.DEFAULT,
        readLimit(config, "upload_limit"),
        readLimit(config, "download_limit"),
        Addresses.readMetricsAddress(config));
  }

  /** Writes a configuration file and creates an empty working copy for each folder in the home. */
  public static void createSettings(Home home, List<String> folderNames) throws IOException {
    StringBuilder text =
        new StringBuilder(
            """
            # Flette device. Run 'flette reload' after a change.
            version = %d

            # folder.NAME = the working copy's directory, absolute or relative to this file
            """
                .formatted(ConfigFile.VERSION));
    for (String name : folderNames) {
      Path root = home.getDefaultFolderRoot(name);
      Files.createDirectories(root);
      text.append("folder.%s = \"%s\"\n".formatted(name, home.directory().relativize(root)));
    }
    Files.writeString(home.getConfigFile(NodeKind.DEVICE), text);
  }

  /** Returns {@code name} in NFC, or fails if a configuration file cannot name such a folder. */
  public static String normalizeFolderName(String name) throws IOException {
    if (name.contains("=")) {
      throw new IOException("folder name '%s' must not contain '='".formatted(name));
    }
    return Names.normalizeFolderName(name);
  }

  /** Sets the keys of a folder in the configuration file. */
  public static void writeFolder(
      Home home, String name, Path root, List<String> includedPaths, List<String> excludedPaths)
      throws IOException {
    Map<String, String> values = new LinkedHashMap<>();
    values.put("folder", root.toString());
    try {
      values.put("include", formatPaths(includedPaths));
      values.put("exclude", formatPaths(excludedPaths));
    } catch (IllegalArgumentException error) {
      throw new IOException(error.getMessage(), error);
    }
    values.values().removeIf(String::isEmpty);
    replaceValues(home, name, values);
  }

  /**
   * Returns the settings for a device that stores changed selections in {@code home}, unless its
   * user has changed them there.
   */
  public DeviceConfig toDeviceConfig(Home home) {
    Map<String, Selection> stored = new ConcurrentHashMap<>(selectionsByFolderName);
    return new DeviceConfig(
        selectionsByFolderName,
        locklessTypes,
        (name, selection) -> {
          DeviceSettings current = readSettings(home);
          Path root = current.rootsByFolderName.get(name);
          Selection actual = current.selectionsByFolderName.getOrDefault(name, Selection.ALL);
          Selection expected = stored.getOrDefault(name, Selection.ALL);
          if (root != null
              && actual.getIncludedPaths().equals(expected.getIncludedPaths())
              && actual.getExcludedPaths().equals(expected.getExcludedPaths())) {
            writeFolder(
                home, name, root, selection.getIncludedPaths(), selection.getExcludedPaths());
            stored.put(name, selection);
          }
        });
  }

  /** Removes the keys of a folder from the configuration file. */
  public static void removeFolder(Home home, String name) throws IOException {
    replaceValues(home, name, Map.of());
  }

  private static void replaceValues(Home home, String name, Map<String, String> values)
      throws IOException {
    ConfigFile config = ConfigFile.readFile(home.getConfigFile(NodeKind.DEVICE), KEYS);
    HomeReserve.runWithReserve(home, () -> config.replaceNamedValues(name, values));
  }

  /** Returns these settings with only the folders in {@code folderNames}. */
  public DeviceSettings retainFolders(Set<String> folderNames) {
    Map<String, Path> roots = new LinkedHashMap<>(rootsByFolderName);
    Map<String, Selection> selections = new LinkedHashMap<>(selectionsByFolderName);
    roots.keySet().retainAll(folderNames);
    selections.keySet().retainAll(folderNames);
    return new DeviceSettings(
        roots,
        selections,
        locklessTypes,
        uploadBytesPerSecond,
        downloadBytesPerSecond,
        metricsAddress);
  }

  private static String formatPaths(List<String> paths) {
    return paths.stream()
        .flatMap(path -> parsePaths(path).stream())
        .collect(Collectors.joining(" | "));
  }

  private static Map<String, Selection> readSelections(
      Path file, ConfigFile config, Set<String> folderNames) throws IOException {
    Map<String, List<String>> included =
        config.getNamedValues("include", DeviceSettings::parsePaths);
    Map<String, List<String>> excluded =
        config.getNamedValues("exclude", DeviceSettings::parsePaths);
    Map<String, Selection> selections = new LinkedHashMap<>();
    for (String name :
        Stream.concat(included.keySet().stream(), excluded.keySet().stream()).toList()) {
      if (!folderNames.contains(name)) {
        throw new IOException(
            "%s: there is a selection for '%s', but no key 'folder.%s'"
                .formatted(file, name, name));
      }
      selections.put(
          name,
          new Selection(
              included.getOrDefault(name, List.of()), excluded.getOrDefault(name, List.of())));
    }
    return selections;
  }

  /** Paths are separated by '|', which is rare in names because Windows forbids it. */
  public static List<String> parsePaths(String value) {
    return Stream.of(value.split("\\|"))
        .map(text ->
            PathKeys.normalizePath(text.replace('\\', '/').replaceAll("^[\\h\"/]+|[\\h\"/]+$", "")))
        .map(path -> {
          PathKeys.findProblem(path)
              .ifPresent(problem -> {
                throw new IllegalArgumentException(
                    "invalid path '%s': %s".formatted(path, problem));
              });
          return path;
        })
        .toList();
  }

  private static long readLimit(ConfigFile config, String key) throws IOException {
    return config.hasKey(key)
        ? config.getValue(key, Rates::parseBytesPerSecond)
        : BandwidthLimit.UNLIMITED_RATE;
  }
}
