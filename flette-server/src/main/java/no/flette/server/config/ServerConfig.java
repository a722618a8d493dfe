package no.flette.server.config;

import java.time.Duration;

/**
 * The settings of one server. Its number and address come from the membership.
 *
 * @param repairAfter how long a peer is unreachable before its shares are rebuilt on substitutes
 * @param scrubInterval the time between the starts of two passes that verify every stored share
 * @param backgroundBytesPerSecond the limit on rebuilt bytes, and separately on scrubbed bytes
 * @param reservedBytes the free space below which writes are refused; it reserves space for the
 *     index
 * @param isRebalancing whether the server reports its capacity and starts or grants moves
 */
public record ServerConfig(
    Duration repairAfter,
    Duration scrubInterval,
    long backgroundBytesPerSecond,
    long reservedBytes,
    boolean isRebalancing) {
  public static final ServerConfig DEFAULT =
      new ServerConfig(
          Duration.ofHours(1), Duration.ofDays(7), 16 << 20, 256 << 20, /* isRebalancing= */ true);

  public ServerConfig {
    if (!repairAfter.isPositive() || !scrubInterval.isPositive() || backgroundBytesPerSecond <= 0) {
      throw new IllegalArgumentException(
          "repairAfter (%s), scrubInterval (%s) and backgroundBytesPerSecond (%d) must be positive"
              .formatted(repairAfter, scrubInterval, backgroundBytesPerSecond));
    }
  }

  public ServerConfig withRepairAfter(Duration value) {
    return new ServerConfig(
        value, scrubInterval, backgroundBytesPerSecond, reservedBytes, isRebalancing);
  }

  public ServerConfig withScrubInterval(Duration value) {
    return new ServerConfig(
        repairAfter, value, backgroundBytesPerSecond, reservedBytes, isRebalancing);
  }

  public ServerConfig withReservedBytes(long value) {
    return new ServerConfig(
        repairAfter, scrubInterval, backgroundBytesPerSecond, value, isRebalancing);
  }

  public ServerConfig withRebalancing(boolean value) {
    return new ServerConfig(
        repairAfter, scrubInterval, backgroundBytesPerSecond, reservedBytes, value);
  }
}
