package no.flette.cli.api;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.util.List;
import java.util.Optional;

/** Keeps other web sites that are open in the user's browser away from a loopback server. */
final class BrowserPolicy {
  /** Trusted Types with no policy make the browser reject any string that is parsed as markup. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private BrowserPolicy() {}

  static void setResponseHeaders(Headers headers) {
    headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    headers.set("Cross-Origin-Opener-Policy", "same-origin");
    headers.set("Cross-Origin-Resource-Policy", "same-origin");
    headers.set("Referrer-Policy", "no-referrer");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cache-Control", "no-store");
  }

  /** A site that rebinds its DNS name to 127.0.0.1 still sends its own name as the Host. */
  static Optional<String> findHostViolation(HttpExchange exchange) {
    String expectedHost = getHost(exchange);
    return List.of(expectedHost).equals(exchange.getRequestHeaders().get("Host"))
        ? Optional.empty()
        : Optional.of("the Host header must be " + expectedHost);
  }

  /** Browsers set both headers themselves. Other clients send neither. */
  static Optional<String> findOriginViolation(HttpExchange exchange) {
    Headers headers = exchange.getRequestHeaders();
    return isAbsentOrEqual(headers, "Origin", "http://" + getHost(exchange))
            && isAbsentOrEqual(headers, "Sec-Fetch-Site", "same-origin")
        ? Optional.empty()
        : Optional.of("cross-origin requests are refused");
  }

  private static boolean isAbsentOrEqual(Headers headers, String name, String expectedValue) {
    return !headers.containsKey(name) || List.of(expectedValue).equals(headers.get(name));
  }

  private static String getHost(HttpExchange exchange) {
    return LocalApiServer.HOST + ":" + exchange.getLocalAddress().getPort();
  }
}
