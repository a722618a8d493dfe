package no.flette.cli.monitor;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import no.flette.cli.api.LocalApiServer;
import no.flette.cli.api.LoopBridge;
import no.flette.cli.home.DaemonInfo;
import no.flette.platform.Errors;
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

  /** Serves the metrics and the health without a token, if there is a listen address. */
  public Closeable startListener() throws IOException {
    return listenAddress == null ? () -> {} : MonitorListener.startListener(this, listenAddress);
  }

  Health checkHealth() {
    List<String> problems = readReport().getProblems();
    return new Health(problems.isEmpty(), problems);
  }

  String readMetrics() {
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
            error -> createFailureReport(Errors.describeError(Futures.requireIoException(error))))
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
}
