package no.flette.cli.daemon;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import no.flette.cli.home.DiskSpace;
import no.flette.cli.home.Home;
import no.flette.cli.home.NodeKind;
import no.flette.platform.Errors;
import no.flette.platform.fs.LinuxProcess;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a device's process alive while its disk is full. A server has its own reserve instead.
 *
 * <p>After a failed write of the index, the caches are ahead of the disk and workers may still move
 * files. Only a new process image is certain to end both, and it recovers as after a crash.
 */
final class FullDiskRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(FullDiskRecovery.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Limits the rate of restarts if writes fail although the disk reports free space. */
  private static final Duration MIN_RESTART_INTERVAL = Duration.ofSeconds(5);

  private final Home home;
  private final long startNanos = System.nanoTime();

  /** Registered while no event loop runs, so that a requested stop has nothing to wait for. */
  private final Thread stopHook = new Thread(() -> Runtime.getRuntime().halt(0));

  FullDiskRecovery(Home home) {
    this.home = home;
  }

  void waitForSpace() throws IOException {
    if (home.getNodeKind() == NodeKind.DEVICE && DiskSpace.isDiskFull(home)) {
      LOGGER.warn(DiskSpace.describeFullDisk(home));
      Runtime.getRuntime().addShutdownHook(stopHook);
      while (DiskSpace.isDiskFull(home)) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      Runtime.getRuntime().removeShutdownHook(stopHook);
    }
  }

  /** Returns only if {@code error} has another cause, or the program cannot be restarted. */
  void restartIfDiskFull(IOException error) {
    try {
      if (home.getNodeKind() == NodeKind.DEVICE
          && LinuxProcess.isSupported()
          && isCausedByFullDisk(error)) {
        // The new process image would not know of a stop signal that arrives during the delay.
        Runtime.getRuntime().addShutdownHook(stopHook);
        LOGGER.warn("restarting because the disk is full: {}", Errors.describeError(error));
        LockSupport.parkNanos(startNanos + MIN_RESTART_INTERVAL.toNanos() - System.nanoTime());
        LinuxProcess.restartProgram();
      }
    } catch (IOException restartError) {
      Runtime.getRuntime().removeShutdownHook(stopHook);
      LOGGER.error("the restart failed: {}", Errors.describeError(restartError));
    }
  }

  /** Space may be free again by now, and SQLite reports some failed writes only as I/O errors. */
  private boolean isCausedByFullDisk(IOException error) throws IOException {
    String message = Errors.describeError(error);
    return message.contains(LinuxProcess.getNoSpaceMessage())
        || message.contains("SQLITE_FULL")
        || DiskSpace.isDiskFull(home);
  }
}
