package no.flette.bench.aged;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import no.flette.bench.row.Figures;
import no.flette.testkit.process.ClusterNode;

/** Measures what some running nodes use from now on. */
final class UsageMeter {
  private static final Pattern COUNTER = Pattern.compile("(\\w+): (\\d+)");
  private static final String CPU_MILLIS = "cpu_millis";
  private static final String DISK_OPERATIONS = "disk_operations";

  private final Grid grid;
  private final List<? extends ClusterNode> nodes;
  private final Map<String, Long> startCounters;
  private final long startNanos = System.nanoTime();

  UsageMeter(Grid grid, List<? extends ClusterNode> nodes) throws IOException {
    this.grid = grid;
    this.nodes = nodes;
    this.startCounters = readCounters();
  }

  double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  double readCpuMillis() throws IOException {
    return readIncrease(CPU_MILLIS);
  }

  /** Adds the nodes' total use divided by {@code unitCount}. System calls include sockets'. */
  Figures addUnitCosts(Figures figures, String prefix, long unitCount) throws IOException {
    figures
        .addFigure(prefix + "_cpu_ms", readCpuMillis() / unitCount)
        .addFigure(prefix + "_read_calls", readIncrease("syscr") / unitCount)
        .addFigure(prefix + "_read_kb", readIncrease("rchar") / 1e3 / unitCount)
        .addFigure(prefix + "_written_kb", readIncrease("wchar") / 1e3 / unitCount);
    double operationCount = readIncrease(DISK_OPERATIONS);
    return operationCount == 0
        ? figures
        : figures.addFigure(prefix + "_disk_operations", operationCount / unitCount);
  }

  private double readIncrease(String name) throws IOException {
    return readCounters().getOrDefault(name, 0L) - startCounters.getOrDefault(name, 0L);
  }

  private Map<String, Long> readCounters() throws IOException {
    Map<String, Long> counters = new HashMap<>();
    for (ClusterNode node : nodes) {
      COUNTER
          .matcher(Files.readString(Path.of("/proc/" + node.getProcessId(), "io")))
          .results()
          .forEach(
              match -> counters.merge(match.group(1), Long.parseLong(match.group(2)), Long::sum));
      Duration cpuTime =
          ProcessHandle.of(node.getProcessId())
              .flatMap(process -> process.info().totalCpuDuration())
              .orElseThrow();
      counters.merge(CPU_MILLIS, cpuTime.toMillis(), Long::sum);
      counters.merge(DISK_OPERATIONS, grid.getDisks().countOperations(node), Long::sum);
    }
    return counters;
  }
}
