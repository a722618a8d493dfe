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
import no.flette.bench.scale.HostRecord.DeviceRecord;
import no.flette.bench.scale.HostRecord.Usage;
import no.flette.bench.scale.Workload.Save;

/** Joins the records of all hosts into the figures of a round. */
final class RoundReport {
  private static final double P5_LIMIT_MILLIS = 60_000;

  /** A save's latency on each of its readers. */
  private record Sample(Save save, List<Double> readerMillis) {
    double getSlowestMillis() {
      return Collections.max(readerMillis);
    }
  }

  private final Workload workload;
  private final Plan plan;
  private final List<HostRecord> hosts;
  private final Map<Integer, DeviceRecord> devices = new HashMap<>();
  private final List<Sample> samples = new ArrayList<>();

  /** Fails if a save is missing on any reader, or misses P5. */
  RoundReport(Workload workload, List<HostRecord> hosts) throws IOException {
    this.workload = workload;
    this.plan = workload.getPlan();
    this.hosts = hosts;
    hosts.forEach(host -> host.devices().forEach(device -> devices.put(device.device(), device)));
    for (Save save : workload.listSaves()) {
      Sample sample = createSample(save);
      if (sample.getSlowestMillis() > P5_LIMIT_MILLIS) {
        throw new IOException(
            "P5 is missed: %s took %.0f ms".formatted(save, sample.getSlowestMillis()));
      }
      samples.add(sample);
    }
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    Round round = workload.getRound();
    lines.add(
        "S8 round %d, %d devices, %s: %s seed=%d"
            .formatted(
                round.number(), round.onlineCount(), round.fault(), summarizeRun(), plan.seed()));
    for (Phase phase : List.of(Phase.STEADY, Phase.RECONNECT, Phase.IMPORT, Phase.FAULT)) {
      lines.add("  " + phase.name().toLowerCase(Locale.ROOT) + ": " + summarizeLatency(phase));
      lines.add("    servers: " + summarizeUsage(phase, node -> node.startsWith("s")));
      lines.add("    devices: " + summarizeUsage(phase, node -> node.matches("d(?!000$).*")));
      lines.add("    device 0: " + summarizeUsage(phase, "d000"::equals));
    }
    return lines;
  }

  /** Returns the percentile of the latency to the slowest reader. */
  double computeLatencyMillis(Phase phase, int percent) {
    return Figures.computePercentile(
        listSamples(phase).stream().map(Sample::getSlowestMillis).toList(), percent);
  }

  /** A save made while the devices are paused is timed from when they resume. */
  private Sample createSample(Save save) throws IOException {
    int writer = workload.getWriter(save);
    long startMicros = requireTime(getDevice(writer).closeMicros(), save, writer);
    if (startMicros >= Phase.RECONNECT.getStartMicros(plan)) {
      startMicros = Math.max(startMicros, Phase.RECONNECT.getEventMicros(plan));
    }
    List<Double> readerMillis = new ArrayList<>();
    for (int reader : workload.listDevices(save.folder())) {
      if (reader != writer) {
        long arrivalMicros = requireTime(getDevice(reader).arrivalMicros(), save, reader);
        readerMillis.add((arrivalMicros - startMicros) / 1e3);
      }
    }
    return new Sample(save, readerMillis);
  }

  /**
   * An import's samples end with the import. The pause can delay the saves of the step before it,
   * so those belong to no phase, although P5 applies to them.
   */
  private List<Sample> listSamples(Phase phase) {
    long endMicros =
        switch (phase) {
          case IMPORT, FAULT -> Math.min(phase.getEndMicros(plan), getImportEndMicros(phase));
          case STEADY -> phase.getEndMicros(plan) - Phase.getStepMicros(plan) / 2;
          case WARM_UP, RECONNECT -> phase.getEndMicros(plan);
        };
    return samples.stream()
        .filter(sample -> sample.save().timeMicros() >= phase.getStartMicros(plan))
        .filter(sample -> sample.save().timeMicros() < endMicros)
        .toList();
  }

  private Figures summarizeRun() {
    return new Figures()
        .addFigure("files", plan.folderCount() * (double) plan.filesPerFolder())
        .addFigure("hosts", hosts.size())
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

  private Figures summarizeLatency(Phase phase) {
    List<Sample> selected = listSamples(phase);
    Figures figures = new Figures().addFigure("saves", selected.size());
    if (selected.isEmpty()) {
      return figures;
    }
    List<Double> deliveries =
        selected.stream().flatMap(sample -> sample.readerMillis().stream()).toList();
    figures
        .addFigure("p50_ms", computeLatencyMillis(phase, 50))
        .addFigure("p99_ms", computeLatencyMillis(phase, 99))
        .addFigure("max_ms", computeLatencyMillis(phase, 100))
        .addFigure("any_reader_p50_ms", Figures.computePercentile(deliveries, 50))
        .addFigure("any_reader_p99_ms", Figures.computePercentile(deliveries, 99));
    if (phase == Phase.RECONNECT) {
      long syncedMicros =
          devices.values().stream().mapToLong(DeviceRecord::reconnectMicros).max().orElseThrow();
      figures.addFigure("all_synced_s", (syncedMicros - phase.getEventMicros(plan)) / 1e6);
    } else if (Workload.IMPORT_PHASES.contains(phase)) {
      figures.addFigure("import_s", (getImportEndMicros(phase) - phase.getStartMicros(plan)) / 1e6);
    }
    return figures;
  }

  private Figures summarizeUsage(Phase phase, Predicate<String> isSelected) {
    List<Usage> usages =
        hosts.stream()
            .flatMap(host -> host.usages().stream())
            .filter(usage -> usage.phase() == phase && isSelected.test(usage.node()))
            .toList();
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

  private long getImportEndMicros(Phase phase) {
    return workload.listDevices(workload.getImportFolder(phase)).stream()
        .mapToLong(device -> Objects.requireNonNull(getDevice(device).importMicros().get(phase)))
        .max()
        .orElseThrow();
  }

  private DeviceRecord getDevice(int device) {
    return Objects.requireNonNull(devices.get(device), "no record of device " + device);
  }

  private static long requireTime(Map<Integer, Long> microsByIndex, Save save, int device)
      throws IOException {
    Long micros = microsByIndex.get(save.index());
    if (micros == null) {
      throw new IOException("device %d has no record of %s".formatted(device, save));
    }
    return micros;
  }
}
