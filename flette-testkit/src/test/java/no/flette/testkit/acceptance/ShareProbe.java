package no.flette.testkit.acceptance;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.testkit.process.ClusterNode;

/** Detects from the outside which servers have stored a share of one large, new file. */
final class ShareProbe {
  private final Map<ClusterNode, Long> initialBytesByServer = new LinkedHashMap<>();

  ShareProbe(List<ClusterNode> servers) throws IOException {
    for (ClusterNode server : servers) {
      initialBytesByServer.put(server, countNonZeroBytes(server));
    }
  }

  /** Counts the servers that have grown by a third of {@code incompressibleBytes}. */
  int countHolders(long incompressibleBytes) throws IOException {
    // One in 256 bytes of a share is zero.
    long minGrowth = incompressibleBytes / 3 * 99 / 100;
    int holderCount = 0;
    for (Map.Entry<ClusterNode, Long> server : initialBytesByServer.entrySet()) {
      if (countNonZeroBytes(server.getKey()) - server.getValue() >= minGrowth) {
        holderCount++;
      }
    }
    return holderCount;
  }

  /** Ignores zeros, so that preallocated space does not count, and the index, which can shrink. */
  private static long countNonZeroBytes(ClusterNode server) throws IOException {
    long count = 0;
    byte[] buffer = new byte[1 << 16];
    try (Stream<Path> paths = Files.list(server.getStorageDirectory().resolve("volumes"))) {
      for (Path file : paths.toList()) {
        try (InputStream input = Files.newInputStream(file)) {
          for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
            for (int index = 0; index < length; index++) {
              count += buffer[index] == 0 ? 0 : 1;
            }
          }
        }
      }
    }
    return count;
  }
}
