package no.flette.bench.row;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.bench.system.SyncSystem;
import no.flette.bench.workload.Trial;

/** Measures the CPU time that each node of a trial uses from now on. */
public final class CpuMeter {
  private final Trial trial;
  private final SyncSystem system;
  private final Map<Long, Double> startSecondsByProcessId = new HashMap<>();

  public CpuMeter(Trial trial) {
    this.trial = trial;
    this.system = trial.getSystem();
    for (List<Long> processIds :
        List.of(listProcessIds(trial.listDevices()), system.listServerProcessIds())) {
      processIds.forEach(id -> startSecondsByProcessId.put(id, readCpuSeconds(id)));
    }
  }

  double getDeviceSeconds(int device) {
    return sumSeconds(listProcessIds(List.of(device)));
  }

  Figures addCpuFigures(Figures figures) {
    return addCpuFigures(figures, Trial.WRITER);
  }

  /** Adds the CPU time of {@code writer}, of all other devices and of all running servers. */
  public Figures addCpuFigures(Figures figures, int writer) {
    return figures
        .addFigure("writer_cpu_s", getDeviceSeconds(writer))
        .addFigure("readers_cpu_s", sumSeconds(listProcessIds(trial.listOtherDevices(writer))))
        .addFigure("servers_cpu_s", sumSeconds(system.listServerProcessIds()));
  }

  private List<Long> listProcessIds(List<Integer> devices) {
    return devices.stream().map(system::getDeviceProcessId).toList();
  }

  private double sumSeconds(List<Long> processIds) {
    return processIds.stream()
        .mapToDouble(id -> readCpuSeconds(id) - startSecondsByProcessId.getOrDefault(id, 0.0))
        .sum();
  }

  public static double readCpuSeconds(long processId) {
    Duration duration =
        ProcessHandle.of(processId)
            .flatMap(process -> process.info().totalCpuDuration())
            .orElse(Duration.ZERO);
    return duration.toMillis() / 1e3;
  }
}
