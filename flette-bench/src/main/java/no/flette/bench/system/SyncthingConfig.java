package no.flette.bench.system;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The configuration of a Syncthing cluster: its fastest known settings that keep fsync, with static
 * addresses and every feature that contacts another host turned off.
 *
 * @param formatVersion the version attribute that this binary writes, so that no migration runs
 * @param basePort device {@code i} syncs on {@code basePort + 2i} and serves its API on the next
 */
record SyncthingConfig(
    Topology topology,
    List<String> deviceIds,
    String formatVersion,
    int workerCount,
    int basePort,
    String apiKey) {
  int getSyncPort(int device) {
    return basePort + 2 * device;
  }

  int getApiPort(int device) {
    return getSyncPort(device) + 1;
  }

  /** Returns a device's config.xml. Folder paths are relative to the working directory. */
  String formatXml(int device) {
    String members =
        deviceIds.stream().map("<device id=\"%s\"/>"::formatted).collect(Collectors.joining());
    StringBuilder elements = new StringBuilder();
    for (String folder : topology.folders()) {
      elements.append(
          """
          <folder id="%1$s" path="folders/%1$s" type="sendreceive" rescanIntervalS="3600"
              fsWatcherEnabled="true" fsWatcherDelayS="0.01" autoNormalize="true">
            %2$s
            <copiers>%3$d</copiers>
            <hashers>%3$d</hashers>
            <pullerDelayS>0</pullerDelayS>
            <pullerMaxPendingKiB>262144</pullerMaxPendingKiB>
            <maxConcurrentWrites>64</maxConcurrentWrites>
            <caseSensitiveFS>true</caseSensitiveFS>
            <disableFsync>false</disableFsync>
            <maxConflicts>10</maxConflicts>
          </folder>
          """
              .formatted(folder, members, workerCount));
    }
    for (int peer = 0; peer < deviceIds.size(); peer++) {
      elements.append(
          "<device id=\"%s\" compression=\"metadata\"><address>%s</address></device>%n"
              .formatted(deviceIds.get(peer), getPeerAddress(device, peer)));
    }
    String host = topology.getDeviceHost(device);
    return """
    <configuration version="%s">
      %s
      <gui enabled="true" tls="false">
        <address>%s:%d</address>
        <apikey>%s</apikey>
      </gui>
      <options>
        <listenAddress>tcp://%s:%d</listenAddress>
        <globalAnnounceEnabled>false</globalAnnounceEnabled>
        <localAnnounceEnabled>false</localAnnounceEnabled>
        <announceLANAddresses>false</announceLANAddresses>
        <relaysEnabled>false</relaysEnabled>
        <natEnabled>false</natEnabled>
        <stunKeepaliveStartS>0</stunKeepaliveStartS>
        <urAccepted>-1</urAccepted>
        <crashReportingEnabled>false</crashReportingEnabled>
        <autoUpgradeIntervalH>0</autoUpgradeIntervalH>
        <startBrowser>false</startBrowser>
        <reconnectionIntervalS>5</reconnectionIntervalS>
        <setLowPriority>false</setLowPriority>
      </options>
    </configuration>
    """
        .formatted(
            formatVersion, elements, host, getApiPort(device), apiKey, host, getSyncPort(device));
  }

  /** Without discovery, "dynamic" is never dialed, so no connection bypasses the proxy. */
  private String getPeerAddress(int device, int peer) {
    if (topology.isProxied(peer)) {
      return "dynamic";
    }
    return "tcp://%s:%d"
        .formatted(
            topology.isProxied(device) ? LinkProxy.HOST : topology.getDeviceHost(peer),
            getSyncPort(peer));
  }
}
