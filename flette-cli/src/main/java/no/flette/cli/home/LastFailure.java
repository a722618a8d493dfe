package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** Why a daemon stopped, for the user of a service whose log is out of sight. */
public final class LastFailure {
  private LastFailure() {}

  /** Never throws, because the caller is already reporting a failure. */
  public static void recordFailure(Home home, String message) {
    try {
      Files.writeString(getFile(home), message);
    } catch (IOException error) {
      LoggerFactory.getLogger(LastFailure.class).debug("the failure was not recorded", error);
    }
  }

  public static void clearFailure(Home home) throws IOException {
    Files.deleteIfExists(getFile(home));
  }

  /** Returns the failure since the daemon was last ready, if there was one. */
  public static Optional<String> findFailure(Home home) throws IOException {
    if (DiskSpace.isDiskFull(home)) {
      return Optional.of("its disk is full, so free some space");
    }
    return Files.exists(getFile(home))
        ? Optional.of("it last failed with: " + Files.readString(getFile(home)))
        : Optional.empty();
  }

  private static Path getFile(Home home) {
    return home.getRunDirectory().resolve("last-failure");
  }
}
