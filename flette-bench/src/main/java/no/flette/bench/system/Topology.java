package no.flette.bench.system;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a run. Every device has every folder.
 *
 * @param proxy carries all traffic of {@code proxiedDevice}; null for direct connections
 */
public record Topology(
    int serverCount,
    int deviceCount,
    List<String> folders,
    Duration retention,
    @Nullable LinkProxy proxy,
    int proxiedDevice) {
  boolean isProxied(int device) {
    return proxy != null && device == proxiedDevice;
  }
}
