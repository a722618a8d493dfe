package no.flette.cli.mount;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import no.flette.cli.api.Deadline;
import no.flette.cli.home.Home;
import no.flette.platform.os.OperatingSystem;

/**
 * Finds a home's mounts by their source names. It makes no call to a mount, since a process that is
 * killed during a call to its own mount waits for the answer forever.
 */
public final class MountTable {
  /** A wait with the timeout 0 still checks its condition once. */
  private static final Duration MIN_FLUSH_TIMEOUT = Duration.ofSeconds(1);

  private MountTable() {}

  /**
   * Writes the pages that applications have changed through a mapping to the working copies. A
   * child process makes the call, which blocks without a limit while a mount is suspended.
   */
  public static void flushMounts(Home home, Deadline deadline) throws IOException {
    if (OperatingSystem.CURRENT != OperatingSystem.LINUX) {
      return;
    }
    for (String mountPoint : listMountPoints(getSourcePrefix(home))) {
      // It fails for a mount that has ended, whose applications get the error.
      Process sync =
          new ProcessBuilder("sync", "-f", mountPoint)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
      if (!deadline.pollUntil(() -> !sync.isAlive())
          && !new Deadline(MIN_FLUSH_TIMEOUT).pollUntil(() -> !sync.isAlive())) {
        sync.destroyForcibly();
        throw new IOException("the mount at %s does not answer".formatted(mountPoint));
      }
    }
  }

  static String createSourceName(Home home) throws IOException {
    return getSourcePrefix(home) + UUID.randomUUID();
  }

  static List<String> listMountPoints(String sourcePrefix) throws IOException {
    return new String(Files.readAllBytes(Path.of("/proc/self/mounts")), UTF_8)
        .lines()
        .filter(line -> line.startsWith(sourcePrefix))
        // Spaces and backslashes are written as octal escapes.
        .map(line -> line.split(" ", -1)[1].translateEscapes())
        .toList();
  }

  private static String getSourcePrefix(Home home) throws IOException {
    return "flette-%08x-".formatted(home.directory().toRealPath().hashCode());
  }
}
