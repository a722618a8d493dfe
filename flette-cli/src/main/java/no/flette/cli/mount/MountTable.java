package no.flette.cli.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static no.flette.cli.mount.ErrnoException.callLibc;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import no.flette.cli.home.Home;
import no.flette.platform.os.OperatingSystem;

/**
 * Finds a home's mounts by their source names. It makes no call to a mount, since a process that is
 * killed during a call to its own mount waits for the answer forever.
 */
public final class MountTable {
  private MountTable() {}

  /** Writes the pages that applications have changed through a mapping to the working copies. */
  public static void flushMounts(Home home) throws IOException {
    if (OperatingSystem.CURRENT != OperatingSystem.LINUX) {
      return;
    }
    for (String mountPoint : listMountPoints(getSourcePrefix(home))) {
      try {
        int descriptor = callLibc("open", mountPoint, OpenFiles.O_CLOEXEC);
        try {
          callLibc("syncfs", descriptor);
        } finally {
          callLibc("close", descriptor);
        }
      } catch (ErrnoException _) {
        // A mount that has ended can write nothing, and its applications get the error.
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
