package no.flette.cli.home;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.platform.net.Address;
import org.jspecify.annotations.Nullable;

/** The text form of addresses in options and configuration files. */
public final class Addresses {
  public static final int MAX_PORT = 65_535;

  /** A host name, or an IPv4 or IPv6 address. */
  public static final Pattern HOST =
      Pattern.compile("[\\w.-]{1,253}|(?:\\p{XDigit}*:){2,7}[\\p{XDigit}.]*");

  private static final Pattern ADDRESS =
      Pattern.compile("\\[?(" + HOST.pattern() + ")]?:([1-9][0-9]{0,4})");

  static final String METRICS_KEY = "metrics_listen";

  private Addresses() {}

  /** Returns the address of the metrics listener, if it has one. A bare port is on loopback. */
  static @Nullable Address readMetricsAddress(ConfigFile config) throws IOException {
    return config.hasKey(METRICS_KEY)
        ? config.getValue(
            METRICS_KEY, text -> parseAddress(text.matches("[0-9]+") ? "127.0.0.1:" + text : text))
        : null;
  }

  /**
   * Parses {@code HOST:PORT}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static Address parseAddress(String text) {
    Matcher matcher = ADDRESS.matcher(text);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
      throw new IllegalArgumentException(
          "'%s' is not HOST:PORT with a port from 1 to %d".formatted(text, MAX_PORT));
    }
    return new Address(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  /**
   * Returns what a server that peers reach at {@code address} binds. Unless that is loopback, it is
   * every interface: on the host itself, its name may resolve to an address that it does not own.
   */
  public static Address getListenAddress(Address address) {
    boolean isLoopback = address.host().matches("localhost|127(\\.\\d+){3}|::1");
    return isLoopback ? address : new Address("0.0.0.0", address.port());
  }
}
