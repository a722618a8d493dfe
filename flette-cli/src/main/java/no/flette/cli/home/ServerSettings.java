package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import no.flette.platform.net.Address;
import no.flette.server.config.ServerConfig;
import org.jspecify.annotations.Nullable;

/**
 * The content of a server's configuration file.
 *
 * @param listenAddress what the server binds; peers connect to its address in the membership
 * @param repairAfter how long a peer is unreachable before its shares are rebuilt
 * @param scrubInterval the time between the starts of two passes that read every stored share
 * @param metricsAddress where metrics and health are served without a token, if anywhere
 */
public record ServerSettings(
    Address listenAddress,
    Duration repairAfter,
    Duration scrubInterval,
    @Nullable Address metricsAddress) {
  private static final String SCRUB_KEY = "scrub_interval";

  public ServerSettings(Address listenAddress, Duration repairAfter) {
    this(listenAddress, repairAfter, ServerConfig.DEFAULT.scrubInterval(), null);
  }

  public static ServerSettings readSettings(Home home) throws IOException {
    ConfigFile file =
        ConfigFile.readFile(
            home.requireConfigFile(NodeKind.SERVER),
            List.of("listen", "repair_after", SCRUB_KEY, Addresses.METRICS_KEY));
    return new ServerSettings(
        file.getValue("listen", Addresses::parseAddress),
        file.getValue("repair_after", Durations::parseDuration),
        file.hasKey(SCRUB_KEY)
            ? file.getValue(SCRUB_KEY, Durations::parseDuration)
            : ServerConfig.DEFAULT.scrubInterval(),
        Addresses.readMetricsAddress(file));
  }

  public void writeSettings(Home home) throws IOException {
    Files.writeString(
        home.getConfigFile(NodeKind.SERVER),
        """
        # Flette storage server. Restart it after a change.
        version = %d

        # HOST:PORT to bind. 0.0.0.0 is every interface. Peers use the address in the membership.
        listen = %s

        # How long another server is unreachable before its shares are rebuilt (s, m, h or d).
        repair_after = %s

        # How often the server reads all its shares to find damage.
        %sscrub_interval = %s

        # PORT on loopback, or HOST:PORT, that serves /metrics and /health without a token.
        %s
        """
            .formatted(
                ConfigFile.VERSION,
                listenAddress,
                Durations.formatDuration(repairAfter),
                scrubInterval.equals(ServerConfig.DEFAULT.scrubInterval()) ? "# " : "",
                Durations.formatDuration(scrubInterval),
                metricsAddress == null
                    ? "# metrics_listen = 9740"
                    : "metrics_listen = " + metricsAddress));
  }
}
