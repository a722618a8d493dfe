package no.flette.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import no.flette.cli.home.Addresses;
import no.flette.cli.home.DeviceSettings;
import no.flette.grid.trust.Names;
import no.flette.platform.net.Address;

/** What {@code cluster init} creates. The constructor's messages name the command's options. */
public record ClusterSpec(
    int serverCount,
    int deviceCount,
    List<String> folderNames,
    int foldersPerDevice,
    int basePort,
    List<String> serverHosts,
    List<String> serverSites,
    Duration retention,
    Duration repairAfter) {
  public static final int DEFAULT_SERVER_COUNT = 12;
  public static final int DEFAULT_DEVICE_COUNT = 3;
  public static final List<String> DEFAULT_FOLDER_NAMES = List.of("a");
  public static final List<String> DEFAULT_SERVER_HOSTS = List.of("127.0.0.1");
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(30);
  public static final Duration DEFAULT_REPAIR_AFTER = Duration.ofHours(1);
  static final int MAX_SERVER_COUNT = 255;
  private static final int MIN_SERVER_COUNT = 10;
  private static final int MAX_DEVICE_COUNT = 10_000;

  public ClusterSpec {
    folderNames = folderNames.stream().map(ClusterSpec::parseFolderName).toList();
    serverHosts = serverHosts.stream().map(String::strip).toList();
    serverSites = serverSites.stream().map(ClusterSpec::parseSiteName).toList();
    checkRange("--servers", serverCount, MIN_SERVER_COUNT, MAX_SERVER_COUNT);
    checkRange("--devices", deviceCount, 0, MAX_DEVICE_COUNT);
    checkHosts(serverHosts);
    checkRange("--folders-per-device", foldersPerDevice, 1, folderNames.size());
    checkRange("--base-port", basePort, 1, Addresses.MAX_PORT - serverCount + 1);
    checkDistinctNames("--folders", folderNames);
    checkDistinctNames("--server-sites", serverSites.stream().distinct().toList());
  }

  /** Returns a cluster on free loopback ports in which every device has every folder. */
  public static ClusterSpec createLocal(int serverCount, int deviceCount, List<String> folderNames)
      throws IOException {
    return new ClusterSpec(
        serverCount,
        deviceCount,
        folderNames,
        folderNames.size(),
        FreePorts.findRange(serverCount),
        DEFAULT_SERVER_HOSTS,
        List.of(),
        DEFAULT_RETENTION,
        DEFAULT_REPAIR_AFTER);
  }

  public Address getServerAddress(int serverIndex) {
    return new Address(serverHosts.get(serverIndex % serverHosts.size()), basePort + serverIndex);
  }

  public List<Integer> listServersAtSite(String site) {
    return IntStream.range(0, serverCount)
        .filter(index -> serverSites.get(index % serverSites.size()).equals(site))
        .boxed()
        .toList();
  }

  public List<String> listFolderNames(int deviceIndex) {
    return IntStream.range(deviceIndex, deviceIndex + foldersPerDevice)
        .mapToObj(index -> folderNames.get(index % folderNames.size()))
        .toList();
  }

  private static void checkRange(String option, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d, found %d".formatted(option, minimum, maximum, value));
    }
  }

  private static String parseFolderName(String text) {
    try {
      return DeviceSettings.normalizeFolderName(text.strip());
    } catch (IOException error) {
      throw new IllegalArgumentException("--folders: " + error.getMessage(), error);
    }
  }

  private static String parseSiteName(String text) {
    try {
      return Names.normalizeSiteName(text.strip());
    } catch (IOException error) {
      throw new IllegalArgumentException("--server-sites: " + error.getMessage(), error);
    }
  }

  private static void checkDistinctNames(String option, List<String> names) {
    if (names.stream().map(name -> name.toLowerCase(Locale.ROOT)).distinct().count()
        < names.size()) {
      throw new IllegalArgumentException(
          option + " must differ in more than letter case, found " + names);
    }
  }

  private static void checkHosts(List<String> hosts) {
    if (hosts.isEmpty() || !hosts.stream().allMatch(Addresses.HOST.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "--server-hosts must be host names or IP addresses without ports, found " + hosts);
    }
  }
}
