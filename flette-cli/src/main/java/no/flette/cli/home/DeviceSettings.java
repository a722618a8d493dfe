package no.flette.cli.home;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.filter.Selection;
import no.flette.grid.trust.Names;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.Address;
import no.flette.platform.net.BandwidthLimit;
import org.jspecify.annotations.Nullable;

/**
 * The content of a device's configuration file.
 *
 * @param rootsByFolderName absolute paths of the working copies, with symbolic links resolved
 * @param cacheBytesByFolderName the folders whose files are fetched on demand
 * @param metricsAddress where metrics and health are served without a token, if anywhere
 */
public record DeviceSettings(
    Map<String, Path> rootsByFolderName,
    Map<String, Selection> selectionsByFolderName,
    Map<String, Long> cacheBytesByFolderName,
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
          "cache.NAME",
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
        readCacheSizes(file, config, roots.keySet()),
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

  /** Returns the selection with these paths, each as a user types it. */
  public static Selection parseSelection(List<String> includedPaths, List<String> excludedPaths)
      throws IOException {
    UnaryOperator<List<String>> parse =
        paths -> paths.stream().flatMap(path -> SelectionText.parsePaths(path).stream()).toList();
    try {
      return new Selection(parse.apply(includedPaths), parse.apply(excludedPaths));
    } catch (IllegalArgumentException error) {
      throw new IOException(error.getMessage(), error);
    }
  }

  /** Sets the keys of a folder in the configuration file. */
  public static void writeFolder(
      Home home, String name, Path root, List<String> includedPaths, List<String> excludedPaths)
      throws IOException {
    writeFolder(home, name, root, parseSelection(includedPaths, excludedPaths), "");
  }

  /** The same, with files on demand unless {@code cacheSize} is empty. */
  public static void writeFolder(
      Home home, String name, Path root, Selection selection, String cacheSize) throws IOException {
    Map<String, String> values = new LinkedHashMap<>();
    values.put("folder", root.toString());
    values.put("include", SelectionText.formatPaths(selection.getIncludedPaths()));
    values.put("exclude", SelectionText.formatPaths(selection.getExcludedPaths()));
    values.put("cache", cacheSize);
    runLocked(home, () -> replaceValues(home, name, values));
  }

  /** Turns files on demand on for a joined folder, or off if {@code cacheSize} is empty. */
  public static void writeCacheSize(Home home, String name, String cacheSize) throws IOException {
    runLocked(home, () -> replaceValues(home, name, Map.of("cache", cacheSize)));
  }

  /**
   * Applies {@code change} to the stored selection of a folder, and returns the result. Only the
   * keys that change are written. {@code change} refuses by IllegalArgumentException.
   */
  public static Selection changeSelection(Home home, String name, UnaryOperator<Selection> change)
      throws IOException {
    return changeSelection(home, name, change, false);
  }

  /** Like {@link #changeSelection}, for a command whose daemon may not be running. */
  public static Selection replaceSelection(Home home, String name, UnaryOperator<Selection> change)
      throws IOException {
    return changeSelection(home, name, change, true);
  }

  private static Selection changeSelection(
      Home home, String name, UnaryOperator<Selection> change, boolean keepsFormerSelection)
      throws IOException {
    Selection[] changed = {Selection.ALL};
    runLocked(
        home,
        () -> {
          DeviceSettings settings = readSettings(home);
          if (!settings.rootsByFolderName.containsKey(name)) {
            throw new IOException("folder '%s' is not joined".formatted(name));
          }
          Selection stored = settings.selectionsByFolderName.getOrDefault(name, Selection.ALL);
          Map<String, String> values = new LinkedHashMap<>();
          try {
            changed[0] = change.apply(stored);
            if (!changed[0].getIncludedPaths().equals(stored.getIncludedPaths())) {
              values.put("include", SelectionText.formatPaths(changed[0].getIncludedPaths()));
            }
            if (!changed[0].getExcludedPaths().equals(stored.getExcludedPaths())) {
              values.put("exclude", SelectionText.formatPaths(changed[0].getExcludedPaths()));
            }
          } catch (IllegalArgumentException error) {
            throw new IOException(error.getMessage(), error);
          }
          if (!values.isEmpty()) {
            if (keepsFormerSelection) {
              FormerSelectionFiles.saveSelection(
                  home, name, Objects.requireNonNull(settings.rootsByFolderName.get(name)), stored);
            }
            replaceValues(home, name, values);
          }
        });
    return changed[0];
  }

  /**
   * Returns the settings for a device that stores changed selections in {@code home}, unless its
   * user has changed them there.
   *
   * @param onSelectionChange runs when the device's selection departs from these settings
   */
  public DeviceConfig toDeviceConfig(Home home, Runnable onSelectionChange) throws IOException {
    Map<String, Selection> stored = new ConcurrentHashMap<>(selectionsByFolderName);
    return new DeviceConfig(
            selectionsByFolderName,
            locklessTypes,
            (name, selection) -> {
              onSelectionChange.run();
              Selection expected = stored.getOrDefault(name, Selection.ALL);
              if (changeSelection(
                      home, name, actual -> actual.equals(expected) ? selection : actual)
                  .equals(selection)) {
                stored.put(name, selection);
              }
            })
        .withCacheBytes(cacheBytesByFolderName)
        .withFormerSelections(FormerSelectionFiles.loadSelections(home));
  }

  /** Removes the keys of a folder from the configuration file. */
  public static void removeFolder(Home home, String name) throws IOException {
    runLocked(
        home,
        () ->
            replaceValues(
                home, name, Map.of("folder", "", "include", "", "exclude", "", "cache", "")));
  }

  /** Excludes every other writer of the configuration file, in this process and in others. */
  private static synchronized void runLocked(Home home, Workers.Action action) throws IOException {
    HomeReserve.runWithReserve(
        home,
        () -> {
          Files.createDirectories(home.getRunDirectory());
          try (FileChannel channel =
              FileChannel.open(
                  home.getRunDirectory().resolve("config-lock"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE)) {
            var _ = channel.lock();
            action.run();
          }
        });
  }

  private static void replaceValues(Home home, String name, Map<String, String> values)
      throws IOException {
    ConfigFile.readFile(home.getConfigFile(NodeKind.DEVICE), KEYS).replaceNamedValues(name, values);
  }

  /** Returns these settings with only the folders in {@code folderNames}. */
  public DeviceSettings retainFolders(Set<String> folderNames) {
    Map<String, Path> roots = new LinkedHashMap<>(rootsByFolderName);
    Map<String, Selection> selections = new LinkedHashMap<>(selectionsByFolderName);
    roots.keySet().retainAll(folderNames);
    selections.keySet().retainAll(folderNames);
    Map<String, Long> cacheBytes = new LinkedHashMap<>(cacheBytesByFolderName);
    cacheBytes.keySet().retainAll(folderNames);
    return new DeviceSettings(
        roots,
        selections,
        cacheBytes,
        locklessTypes,
        uploadBytesPerSecond,
        downloadBytesPerSecond,
        metricsAddress);
  }

  private static Map<String, Selection> readSelections(
      Path file, ConfigFile config, Set<String> folderNames) throws IOException {
    Map<String, List<String>> included =
        config.getNamedValues("include", SelectionText::parsePaths);
    Map<String, List<String>> excluded =
        config.getNamedValues("exclude", SelectionText::parsePaths);
    Map<String, Selection> selections = new LinkedHashMap<>();
    for (String name :
        Stream.concat(included.keySet().stream(), excluded.keySet().stream()).toList()) {
      requireFolder(file, "selection", name, folderNames);
      selections.put(
          name,
          new Selection(
              included.getOrDefault(name, List.of()), excluded.getOrDefault(name, List.of())));
    }
    return selections;
  }

  private static Map<String, Long> readCacheSizes(
      Path file, ConfigFile config, Set<String> folderNames) throws IOException {
    Map<String, Long> sizes = config.getNamedValues("cache", Sizes::parseBytes);
    for (String name : sizes.keySet()) {
      requireFolder(file, "cache", name, folderNames);
    }
    return sizes;
  }

  private static void requireFolder(Path file, String setting, String name, Set<String> folderNames)
      throws IOException {
    if (!folderNames.contains(name)) {
      throw new IOException(
          "%s: there is a %s for '%s', but no key 'folder.%s'%s"
              .formatted(file, setting, name, name, Names.describeSimilarName(name, folderNames)));
    }
  }

  private static long readLimit(ConfigFile config, String key) throws IOException {
    return config.hasKey(key)
        ? config.getValue(key, Rates::parseBytesPerSecond)
        : BandwidthLimit.UNLIMITED_RATE;
  }
}
