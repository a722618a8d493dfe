package no.flette.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import no.flette.cli.home.Json;
import no.flette.platform.Errors;
import no.flette.platform.net.Address;

/** Serves {@code /metrics} and {@code /health} over HTTP, without a token. */
final class MonitorListener {
  private MonitorListener() {}

  static Closeable startListener(Monitor monitor, Address listenAddress) throws IOException {
    HttpServer server;
    try {
      server =
          HttpServer.create(new InetSocketAddress(listenAddress.host(), listenAddress.port()), 0);
    } catch (IOException error) {
      throw new IOException(
          "metrics_listen: cannot listen on %s: %s"
              .formatted(listenAddress, Errors.describeError(error)),
          error);
    }
    server.createContext("/", exchange -> handleExchange(monitor, exchange));
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    return () -> server.stop(0);
  }

  private static void handleExchange(Monitor monitor, HttpExchange exchange) throws IOException {
    try (exchange) {
      switch (exchange.getRequestURI().getPath()) {
        case "/metrics" ->
            sendResponse(
                exchange,
                HttpURLConnection.HTTP_OK,
                "text/plain; version=0.0.4",
                monitor.readMetrics());
        case "/health" -> {
          Monitor.Health health = monitor.checkHealth();
          sendResponse(
              exchange,
              health.isHealthy() ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
              "application/json",
              Json.formatValue(health) + "\n");
        }
        default ->
            sendResponse(
                exchange,
                HttpURLConnection.HTTP_NOT_FOUND,
                "text/plain",
                "use /metrics or /health\n");
      }
    }
  }

  private static void sendResponse(
      HttpExchange exchange, int statusCode, String contentType, String body) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType + "; charset=utf-8");
    exchange.sendResponseHeaders(statusCode, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
  }
}
