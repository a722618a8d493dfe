package no.flette.device.work;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The blocked paths of a queue. They are kept apart, so that a status query scans no queue. */
public final class BlockedPaths {
  private final Map<String, String> reasonsByPath = new LinkedHashMap<>();
  private long recoveryCount;

  /** Blocks {@code path}, or unblocks it if {@code reason} is null. */
  public void setReason(String path, @Nullable String reason) {
    if (reason != null) {
      reasonsByPath.put(path, reason);
    } else if (reasonsByPath.remove(path) != null) {
      recoveryCount++;
    }
  }

  /** Returns how many times a blocked path has been unblocked. */
  public long getRecoveryCount() {
    return recoveryCount;
  }

  public @Nullable String findReason(String path) {
    return reasonsByPath.get(path);
  }

  public boolean containsPath(String path) {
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
