package no.flette.cli.home;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a running daemon publishes in its home.
 *
 * @param startMillis the process's start time as the operating system reports it
 * @param api absent until the node is approved and ready
 */
public record DaemonInfo(
    int version, long processId, long startMillis, boolean isReady, @Nullable ApiEndpoint api) {
  static final int VERSION = 1;

  /** The loopback port of the local API and the bearer token that it requires. */
  public record ApiEndpoint(int port, String token) {}

  /** Returns the start time of {@code process} in epoch milliseconds, or 0 if it has exited. */
  public static long getStartMillis(ProcessHandle process) {
    return process.info().startInstant().map(Instant::toEpochMilli).orElse(0L);
  }
}
