package no.flette.cli.monitor;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import no.flette.cli.api.LocalApiServer;
import no.flette.cli.api.LoopBridge;
import no.flette.cli.home.DaemonInfo;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.net.Address;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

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

  private Closeable listener = () -> {};
  private @Nullable String listenerProblem;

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

  /**
   * Serves the metrics and the health without a token, if there is a listen address. A failure to
   * bind it makes the node unhealthy, and does not stop it.
   */
  public synchronized Closeable startListener() {
    if (listenAddress != null) {
      bindListener(listenAddress);
    }
    return this::stopListener;
  }

  /** Repeats a failed bind of the listen address, and returns its error if it fails again. */
  public synchronized Optional<String> retryListener() {
    if (listenAddress != null && listenerProblem != null) {
      bindListener(listenAddress);
    }
    return Optional.ofNullable(listenerProblem);
  }

  private void bindListener(Address address) {
    try {
      listener = MonitorListener.startListener(this, address);
      listenerProblem = null;
    } catch (IOException error) {
      listenerProblem = Errors.describeError(error);
      LoggerFactory.getLogger(Monitor.class).error("{}", listenerProblem);
    }
  }

  private synchronized void stopListener() throws IOException {
    listenerProblem = null;
    listener.close();
  }

  private synchronized List<String> listProblems(Report report) {
    return Stream.concat(report.getProblems().stream(), Stream.ofNullable(listenerProblem))
        .toList();
  }

  Health checkHealth() {
    List<String> problems = listProblems(readReport());
    return new Health(problems.isEmpty(), problems);
  }

  String readMetrics() {
    long startNanos = System.nanoTime();
    Report node = readReport();
    Report process = new Report();
    process.addMetric(
        "flette_healthy", "1 if the health check passes.", listProblems(node).isEmpty() ? 1 : 0);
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
