package no.flette.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import no.flette.cli.api.Errors;
import no.flette.cli.api.LocalApiServer;
import no.flette.cli.api.LoopBridge;
import no.flette.cli.home.DaemonInfo;
import no.flette.cli.home.Json;
import no.flette.platform.Futures;
import no.flette.platform.net.Address;
import org.jspecify.annotations.Nullable;

/**
 * Serves a node's metrics and health. Both are computed per request, so an idle node pays nothing.
 */
public final class Monitor {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

  /** The result of a health check. */
  public record Health(boolean isHealthy, List<String> problems) {}

  /** Metrics in the Prometheus text format. */
  public record Metrics(String text) {}

  private final LoopBridge loop;
  private final LoopBridge.Operation<CompletableFuture<Report>> source;
  private final @Nullable Address listenAddress;

  /** Shared by concurrent requests, so that they cannot fill the queue of a stalled loop. */
  private @Nullable CompletableFuture<Report> pendingReport;

  /**
   * Creates a monitor that runs {@code source} on the loop.
   *
   * @param listenAddress where to serve without a token; null for nowhere
   */
  public Monitor(
      LoopBridge loop,
      LoopBridge.Operation<CompletableFuture<Report>> source,
      @Nullable Address listenAddress) {
    this.loop = loop;
    this.source = source;
    this.listenAddress = listenAddress;
  }

  public Map<String, LocalApiServer.Handler> createRoutes() {
    return Map.of("GET health", _ -> checkHealth(), "GET metrics", _ -> new Metrics(readMetrics()));
  }

  /** Serves {@code /metrics} and {@code /health} on the listen address, if there is one. */
  public Closeable startListener() throws IOException {
    if (listenAddress == null) {
      return () -> {};
    }
    HttpServer server;
    try {
      server =
          HttpServer.create(new InetSocketAddress(listenAddress.host(), listenAddress.port()), 0);
    } catch (IOException error) {
      throw new IOException(
          "metrics_listen: cannot listen on %s: %s"
              .formatted(listenAddress, Errors.describe(error)),
          error);
    }
    server.createContext("/", this::handleExchange);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    return () -> server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      switch (exchange.getRequestURI().getPath()) {
        case "/metrics" ->
            sendResponse(
                exchange, HttpURLConnection.HTTP_OK, "text/plain; version=0.0.4", readMetrics());
        case "/health" -> {
          Health health = checkHealth();
          sendResponse(
              exchange,
              health.isHealthy() ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
              "application/json",
              Json.format(health) + "\n");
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

  private Health checkHealth() {
    List<String> problems = readReport().getProblems();
    return new Health(problems.isEmpty(), problems);
  }

  private String readMetrics() {
    long startNanos = System.nanoTime();
    Report node = readReport();
    Report process = new Report();
    process.addMetric(
        "flette_healthy", "1 if the health check passes.", node.getProblems().isEmpty() ? 1 : 0);
    process.addMetric(
        "flette_status_delay_seconds",
        "How long the event loop took to answer this scrape.",
        (System.nanoTime() - startNanos) / 1e9);
    Runtime runtime = Runtime.getRuntime();
    process.addMetric(
        "flette_heap_used_bytes",
        "Java heap in use.",
        runtime.totalMemory() - runtime.freeMemory());
    process.addMetric("flette_heap_max_bytes", "Limit of the Java heap.", runtime.maxMemory());
    process.addMetric(
        "process_start_time_seconds",
        "Unix time of the process's start.",
        DaemonInfo.getStartMillis(ProcessHandle.current()) / 1000);
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(duration ->
            process.addMetric(
                "process_cpu_seconds_total",
                "User and system CPU time.",
                duration.toMillis() / 1e3));
    return process.formatMetrics() + node.formatMetrics();
  }

  private Report readReport() {
    Report timeoutReport =
        createFailureReport(
            "the node did not answer within %d seconds".formatted(REPORT_TIMEOUT.toSeconds()));
    return requestReport()
        .exceptionally(
            error -> createFailureReport(Errors.describe(Futures.requireIoException(error))))
        .completeOnTimeout(timeoutReport, REPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private synchronized CompletableFuture<Report> requestReport() {
    if (pendingReport == null || pendingReport.isDone()) {
      pendingReport = loop.startOperation(source);
    }
    return pendingReport;
  }

  private static Report createFailureReport(String problem) {
    Report report = new Report();
    report.addProblem(problem);
    return report;
  }

  private static void sendResponse(
      HttpExchange exchange, int statusCode, String contentType, String body) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType + "; charset=utf-8");
    exchange.sendResponseHeaders(statusCode, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
  }
}
