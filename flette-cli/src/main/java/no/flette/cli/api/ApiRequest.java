package no.flette.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.cli.home.Json;

/** One authorized request to the local API. Its arguments are query parameters. */
public final class ApiRequest {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private final HttpExchange exchange;
  private boolean hasSentAttachment;

  ApiRequest(HttpExchange exchange) {
    this.exchange = exchange;
  }

  /** Returns the decoded value of a required query parameter. */
  public String getParameter(String name) throws IOException {
    return findParameter(name)
        .orElseThrow(() -> new IOException("the query parameter '%s' is missing".formatted(name)));
  }

  /** Returns a required query parameter that is a whole number of at least 0. */
  public long getNumber(String name) throws IOException {
    String value = getParameter(name);
    if (!value.matches("[0-9]{1,18}")) {
      throw new IOException("%s '%s' is not a number".formatted(name, value));
    }
    return Long.parseLong(value);
  }

  /** Returns a Boolean query parameter, which is false if it is absent. */
  public boolean getFlag(String name) throws IOException {
    String value = findParameter(name).orElse("false");
    if (!value.equals("true") && !value.equals("false")) {
      throw new IOException("%s '%s' is neither true nor false".formatted(name, value));
    }
    return value.equals("true");
  }

  /** Returns the decoded value of an optional query parameter. */
  public Optional<String> findParameter(String name) {
    String query = exchange.getRequestURI().getRawQuery();
    for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
      if (parameter.startsWith(name + "=")) {
        return Optional.of(URLDecoder.decode(parameter.substring(name.length() + 1), UTF_8));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the value of {@code future}, or cancels it once {@code timeout} has passed or the
   * client has disconnected. It finds the latter by sending whitespace ahead of the JSON response,
   * which commits that to status 200.
   */
  <T> Optional<T> awaitResult(CompletableFuture<T> future, Duration timeout) throws IOException {
    Deadline deadline = new Deadline(timeout);
    try {
      while (!LoopBridge.awaitFuture(
          future, Collections.min(List.of(deadline.getRemaining(), HEARTBEAT_INTERVAL)))) {
        if (deadline.getRemaining().isZero()) {
          return Optional.empty();
        }
        writeResponse(HttpURLConnection.HTTP_OK, " ");
      }
      return Optional.of(future.resultNow());
    } finally {
      future.cancel(false);
    }
  }

  void sendResponse(int statusCode, Object body) throws IOException {
    if (!hasSentAttachment) {
      writeResponse(statusCode, Json.formatValue(body));
    }
  }

  /**
   * Sends {@code file} as the whole response, with headers that keep a browser from rendering it.
   * After a failure the body is shorter than its declared length, and no error text follows it.
   */
  void sendAttachment(Path file) throws IOException {
    long size = Files.size(file);
    exchange.getResponseHeaders().set("Content-Type", "application/octet-stream");
    exchange.getResponseHeaders().set("Content-Disposition", "attachment");
    exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'none'; sandbox");
    hasSentAttachment = true;
    exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, size == 0 ? -1 : size);
    Files.copy(file, exchange.getResponseBody());
  }

  private void writeResponse(int statusCode, String text) throws IOException {
    if (exchange.getResponseCode() < 0) {
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(statusCode, 0);
    }
    exchange.getResponseBody().write(text.getBytes(UTF_8));
    exchange.getResponseBody().flush();
  }
}
