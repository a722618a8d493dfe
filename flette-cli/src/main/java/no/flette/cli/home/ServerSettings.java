package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.platform.net.Address;

/**
 * The content of a server's configuration file.
 *
 * @param listenAddress what the server binds; peers connect to its address in the membership
 * @param repairAfter how long a peer is unreachable before its shares are rebuilt
 */
public record ServerSettings(Address listenAddress, Duration repairAfter) {
  private static final Pattern ADDRESS = Pattern.compile("(\\S+):([1-9][0-9]{0,4})");
  private static final int MAX_PORT = 65_535;

  public static ServerSettings read(Home home) throws IOException {
    ConfigFile file =
        ConfigFile.read(home.requireConfigFile(NodeKind.SERVER), List.of("listen", "repair_after"));
    return new ServerSettings(
        file.getValue("listen", ServerSettings::parseAddress),
        file.getValue("repair_after", Durations::parse));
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

  private static Address parseAddress(String text) {
    Matcher matcher = ADDRESS.matcher(text);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
      throw new IllegalArgumentException(
          "'%s' is not HOST:PORT with a port from 1 to %d".formatted(text, MAX_PORT));
    }
    return new Address(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }
}
