package no.flette.bench.system;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a run. Every device has every folder.
 *
 * @param proxy carries all traffic of {@code proxiedDevice}; null for direct connections
 * @param network has a namespace for each node; null if all nodes use loopback
 */
public record Topology(
    int serverCount,
    int deviceCount,
    List<String> folders,
    Duration retention,
    @Nullable LinkProxy proxy,
    int proxiedDevice,
    @Nullable SwitchedNetwork network) {
  /** Creates a topology on loopback. */
  public Topology(
      int serverCount,
      int deviceCount,
      List<String> folders,
      Duration retention,
      @Nullable LinkProxy proxy,
      int proxiedDevice) {
    this(serverCount, deviceCount, folders, retention, proxy, proxiedDevice, null);
  }

  String getDeviceHost(int device) {
    return network == null ? "127.0.0.1" : network.getDevice(device).getAddress();
  }

  List<String> listServerHosts() {
    return network == null
        ? List.of("localhost")
        : network.getServers().stream().map(Namespace::getAddress).toList();
  }

  boolean isProxied(int device) {
    return proxy != null && device == proxiedDevice;
  }
}
