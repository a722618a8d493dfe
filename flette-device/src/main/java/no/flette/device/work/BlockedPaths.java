package no.flette.device.work;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.device.DeviceApi.BlockedPath;
import org.jspecify.annotations.Nullable;

/** The blocked paths of a queue. They are kept apart, so that a status query scans no queue. */
public final class BlockedPaths {
  private final Map<String, String> reasonsByPath = new LinkedHashMap<>();

  /** Blocks {@code path}, or unblocks it if {@code reason} is null. */
  public void setReason(String path, @Nullable String reason) {
    reasonsByPath.compute(path, (_, _) -> reason);
  }

  public @Nullable String findReason(String path) {
    return reasonsByPath.get(path);
  }

  public boolean contains(String path) {
    return reasonsByPath.containsKey(path);
  }

  public int getCount() {
    return reasonsByPath.size();
  }

  public Stream<BlockedPath> streamPaths() {
    return reasonsByPath.entrySet().stream()
        .map(entry -> new BlockedPath(entry.getKey(), entry.getValue()));
  }
}
