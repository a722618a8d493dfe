package no.flette.bench.scale;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import no.flette.bench.row.Figures;
import no.flette.bench.scale.Deliveries.Sample;
import no.flette.bench.scale.HostRecord.DeviceRecord;
import no.flette.bench.scale.HostRecord.Usage;
import no.flette.bench.scale.Workload.Transfer;

/** Joins the records of all hosts into the figures of a round. */
final class RoundReport {
  private static final double P5_LIMIT_MILLIS = 60_000;

  private final Workload workload;
  private final Plan plan;
  private final List<HostRecord> hosts;
  private final Map<Integer, DeviceRecord> devices = new HashMap<>();
  private final Deliveries deliveries;

  /** Fails if a save is missing on any reader. */
  RoundReport(Workload workload, List<HostRecord> hosts) throws IOException {
    this.workload = workload;
    this.plan = workload.getPlan();
    this.hosts = hosts;
    hosts.forEach(host -> host.devices().forEach(device -> devices.put(device.device(), device)));
    try {
      deliveries = new Deliveries(workload, this::getDevice);
    } catch (IOException error) {
      throw new IOException(error.getMessage() + "; " + listHostFailures(), error);
    }
  }

  /** Fails if a host's verification failed, or a save missed P5. */
  void requireValid() throws IOException {
    List<String> failures = new ArrayList<>(listHostFailures());
    Sample slowest = deliveries.getSlowestSample();
    if (slowest.getSlowestMillis() > P5_LIMIT_MILLIS) {
      failures.add(
          "P5 is missed: %s took %.0f ms".formatted(slowest.save(), slowest.getSlowestMillis()));
    }
    if (!failures.isEmpty()) {
      throw new IOException(String.join("\n", failures));
    }
  }

  Deliveries getDeliveries() {
    return deliveries;
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    Round round = workload.getRound();
    lines.add(
        "%s round %d, %d devices, %s: %s seed=%d"
            .formatted(
                plan.scenario(),
                round.number(),
                round.onlineCount(),
                round.fault(),
                summarizeRun(),
                plan.seed()));
    List<Phase> phases = plan.scenario().listPhases();
    for (Phase phase : phases.subList(1, phases.size())) {
      lines.add("  " + phase.name().toLowerCase(Locale.ROOT) + ": " + summarizeLatency(phase));
      lines.add("    servers: " + summarizeUsage(phase, node -> node.startsWith("s")));
      lines.add("    devices: " + summarizeUsage(phase, node -> node.matches("d(?!000$).*")));
      lines.add("    device 0: " + summarizeUsage(phase, "d000"::equals));
    }
    if (plan.scenario() == Scenario.F1) {
      long faultMicros = Phase.FAULT.getEventMicros(plan);
      lines.add("  returning devices: " + summarizeSamples(deliveries.listReturningSamples()));
      lines.add(
          "  before the faults: "
              + summarizeSamples(
                  deliveries.listSamples(Phase.STEADY.getStartMicros(plan), faultMicros)));
      lines.add(
          "  during the faults: "
              + summarizeSamples(deliveries.listSamples(faultMicros, plan.getRoundMicros())));
    }
    return lines;
  }

  /** Returns the percentile of the latency to the slowest reader. */
  double computeLatencyMillis(Phase phase, int percent) {
    return Figures.computePercentile(
        listSamples(phase).stream().map(Sample::getSlowestMillis).toList(), percent);
  }

  private List<String> listHostFailures() {
    return hosts.stream()
        .flatMap(host -> host.failures().stream().map(failure -> host.host() + ": " + failure))
        .toList();
  }

  /**
   * An import's samples end with the import. The next phase can delay the last steady saves, so
   * those belong to no phase, although P5 applies to them.
   */
  private List<Sample> listSamples(Phase phase) {
    long endMicros =
        switch (phase) {
          case IMPORT, FAULT ->
              Math.min(
                  phase.getEndMicros(plan), deliveries.getEndMicros(workload.getImport(phase)));
          case STEADY -> phase.getEndMicros(plan) - Phase.getStepMicros(plan) / 2;
          case WARM_UP, RECONNECT, RETURN -> phase.getEndMicros(plan);
        };
    return deliveries.listSamples(phase.getStartMicros(plan), endMicros);
  }

  private Figures summarizeRun() {
    List<Double> linkMegabits = hosts.stream().map(HostRecord::linkMegabits).toList();
    return new Figures()
        .addFigure("files", plan.folderCount() * (double) plan.filesPerFolder())
        .addFigure("hosts", hosts.size())
        .addFigure("link_min_mbit", Collections.min(linkMegabits))
        .addFigure("link_p50_mbit", Figures.computeMedian(linkMegabits))
        .addFigure(
            "max_write_delay_ms",
            workload.listSaves().stream()
                    .mapToDouble(save ->
                        getDevice(workload.getWriter(save))
                                .closeMicros()
                                .getOrDefault(save.index(), 0L)
                            - (double) save.timeMicros())
                    .max()
                    .orElse(0)
                / 1e3)
        .addFigure(
            "max_clock_offset_ms",
            hosts.stream().mapToDouble(host -> Math.abs(host.clockOffsetMicros())).max().orElse(0)
                / 1e3)
        .addFigure(
            "max_clock_error_ms",
            hosts.stream().mapToDouble(HostRecord::clockErrorMicros).max().orElse(0) / 1e3);
  }

  private static Figures summarizeSamples(List<Sample> samples) {
    Figures figures = new Figures().addFigure("saves", samples.size());
    if (samples.isEmpty()) {
      return figures;
    }
    List<Double> slowestMillis = samples.stream().map(Sample::getSlowestMillis).toList();
    List<Double> readerMillis =
        samples.stream().flatMap(sample -> sample.millisByReader().values().stream()).toList();
    return figures
        .addFigure("p50_ms", Figures.computePercentile(slowestMillis, 50))
        .addFigure("p99_ms", Figures.computePercentile(slowestMillis, 99))
        .addFigure("max_ms", Collections.max(slowestMillis))
        .addFigure("any_reader_p50_ms", Figures.computePercentile(readerMillis, 50))
        .addFigure("any_reader_p99_ms", Figures.computePercentile(readerMillis, 99));
  }

  private Figures summarizeLatency(Phase phase) {
    Figures figures = summarizeSamples(listSamples(phase));
    long startMicros = phase.getStartMicros(plan);
    if (phase == Phase.RECONNECT || phase == Phase.RETURN) {
      long syncedMicros =
          devices.values().stream().mapToLong(DeviceRecord::reconnectMicros).max().orElseThrow();
      long resumeMicros = phase == Phase.RETURN ? startMicros : phase.getEventMicros(plan);
      figures.addFigure("all_synced_s", (syncedMicros - resumeMicros) / 1e6);
    } else if (Workload.IMPORT_PHASES.contains(phase)) {
      Transfer transfer = workload.getImport(phase);
      figures
          .addFigure("import_s", (deliveries.getEndMicros(transfer) - startMicros) / 1e6)
          .addFigure(
              "import_mb", transfer.files().stream().mapToLong(GeneratedFile::size).sum() / 1e6);
    }
    for (Transfer save : workload.listLargeSaves()) {
      if (save.timeMicros() >= startMicros && save.timeMicros() < phase.getEndMicros(plan)) {
        figures.addFigure(
            "large_save_s", (deliveries.getEndMicros(save) - save.timeMicros()) / 1e6);
      }
    }
    return figures;
  }

  private Figures summarizeUsage(Phase phase, Predicate<String> isSelected) {
    List<Usage> usages =
        hosts.stream()
            .flatMap(host -> host.usages().stream())
            .filter(usage -> usage.phase() == phase && isSelected.test(usage.node()))
            .toList();
    if (usages.isEmpty()) {
      return new Figures();
    }
    double phaseMillis = (phase.getEndMicros(plan) - phase.getStartMicros(plan)) / 1e3;
    List<Double> cpuPercents =
        usages.stream().map(usage -> 100 * usage.cpuMillis() / phaseMillis).toList();
    List<Double> residentMib = usages.stream().map(usage -> usage.residentKib() / 1024.0).toList();
    Figures figures =
        new Figures()
            .addFigure("cpu_p50_percent", Figures.computePercentile(cpuPercents, 50))
            .addFigure("cpu_max_percent", Collections.max(cpuPercents))
            .addFigure("rss_p50_mib", Figures.computePercentile(residentMib, 50))
            .addFigure("rss_max_mib", Collections.max(residentMib));
    return phase == Phase.STEADY
        ? figures.addFigure(
            "total_cpu_per_save_ms",
            usages.stream().mapToLong(Usage::cpuMillis).sum()
                / (phaseMillis / 1e3 * plan.savesPerSecond()))
        : figures;
  }

  private DeviceRecord getDevice(int device) {
    return Objects.requireNonNull(devices.get(device), "no record of device " + device);
  }
}
