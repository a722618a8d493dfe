package no.flette.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLDecoder;
import no.flette.cli.home.Json;

/** One authorized request to the local API. Its arguments are query parameters. */
public final class ApiRequest {
  private final HttpExchange exchange;

  ApiRequest(HttpExchange exchange) {
    this.exchange = exchange;
  }

  /** Returns the decoded value of a required query parameter. */
  public String getParameter(String name) throws IOException {
    String query = exchange.getRequestURI().getRawQuery();
    for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
      if (parameter.startsWith(name + "=")) {
        return URLDecoder.decode(parameter.substring(name.length() + 1), UTF_8);
      }
    }
    throw new IOException("the query parameter '%s' is missing".formatted(name));
  }

  /**
   * Sends whitespace ahead of the JSON response, which commits it to status 200.
   *
   * @throws IOException if the client has disconnected
   */
  public void sendHeartbeat() throws IOException {
    writeResponse(HttpURLConnection.HTTP_OK, " ");
  }

  void sendResponse(int statusCode, Object body) throws IOException {
    writeResponse(statusCode, Json.format(body));
  }

  private void writeResponse(int statusCode, String text) throws IOException {
    if (exchange.getResponseCode() < 0) {
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
      exchange.sendResponseHeaders(statusCode, 0);
    }
    exchange.getResponseBody().write(text.getBytes(UTF_8));
    exchange.getResponseBody().flush();
  }
}
