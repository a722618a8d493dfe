package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import no.flette.platform.net.Address;

/**
 * The content of a server's configuration file.
 *
 * @param listenAddress what the server binds; peers connect to its address in the membership
 * @param repairAfter how long a peer is unreachable before its shares are rebuilt
 */
public record ServerSettings(Address listenAddress, Duration repairAfter) {
  public static ServerSettings read(Home home) throws IOException {
    ConfigFile file =
        ConfigFile.read(home.requireConfigFile(NodeKind.SERVER), List.of("listen", "repair_after"));
    return new ServerSettings(
        file.getValue("listen", Addresses::parse), file.getValue("repair_after", Durations::parse));
  }

  public void write(Home home) throws IOException {
    Files.writeString(
        home.getConfigFile(NodeKind.SERVER),
        """
        # Flette storage server. Restart it after a change.
        version = %d

        # HOST:PORT to bind. 0.0.0.0 is every interface. Peers use the address in the membership.
        listen = %s

        # How long another server is unreachable before its shares are rebuilt (s, m, h or d).
        repair_after = %s
        """
            .formatted(ConfigFile.VERSION, listenAddress, Durations.format(repairAfter)));
  }
}
