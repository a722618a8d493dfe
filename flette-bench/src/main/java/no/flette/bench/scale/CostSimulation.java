package no.flette.bench.scale;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.bench.row.Figures;
import no.flette.bench.scale.Workload.Save;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;

/**
 * Plays the saves of a plan in virtual time, without imports, and counts the messages of one phase.
 * Computation takes no time here, so latencies show only round trips and timeouts.
 */
final class CostSimulation {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration P5_LIMIT = Duration.ofSeconds(60);

  /** What happens to 7 servers, half-way through the measured saves. */
  enum Failure {
    NONE,
    KILL,
    SUSPEND,
    /** Every second device loses its links to them, while the others keep writing to them. */
    PARTITION
  }

  private record FileKey(int folder, String path) {}

  private final Plan plan;
  private final Workload workload;
  private final SimulatedFirm firm;
  private final SimulatedWorld world;
  private final Map<FileKey, List<Save>> versionsByFile = new HashMap<>();
  private final List<Double> latencyMillis = new ArrayList<>();
  private int pendingCount;

  CostSimulation(Plan plan) throws IOException {
    this.plan = plan;
    workload = new Workload(plan, new Round(1, plan.deviceCount(), Round.Fault.KILL));
    firm = new SimulatedFirm(plan);
    world = firm.getWorld();
  }

  List<String> measureCosts(Failure failure) throws IOException {
    long warmUpMicros = Phase.WARM_UP.getEndMicros(plan);
    Duration duration = Duration.ofMillis(plan.phaseMillis());
    List<Save> saves =
        workload.listSaves().stream()
            .filter(save -> save.timeMicros() < warmUpMicros + plan.phaseMillis() * 1000)
            .toList();
    for (Save save : saves) {
      world.scheduleTask(
          Duration.of(save.timeMicros(), ChronoUnit.MICROS),
          () -> writeSave(save, save.timeMicros() >= warmUpMicros));
    }
    world.runFor(Duration.of(warmUpMicros, ChronoUnit.MICROS));
    TrafficCounter counter = new TrafficCounter();
    world.getNetwork().addFrameObserver(counter);
    world.scheduleTask(duration.dividedBy(2), () -> failServers(failure));
    world.runFor(duration);
    int saveCount = (int) saves.stream().filter(save -> save.timeMicros() >= warmUpMicros).count();
    List<String> lines =
        new ArrayList<>(counter.formatLines(plan, saveCount, plan.phaseMillis() / 1e3));
    if (!world.runUntil(() -> pendingCount == 0, P5_LIMIT)) {
      throw new IOException(pendingCount + " saves have not arrived after " + P5_LIMIT);
    }
    Figures figures =
        new Figures()
            .addFigure("saves", saveCount)
            .addFigure("p50_ms", Figures.computePercentile(latencyMillis, 50))
            .addFigure("p99_ms", Figures.computePercentile(latencyMillis, 99))
            .addFigure("max_ms", Figures.computePercentile(latencyMillis, 100));
    lines.addFirst(
        "S8 simulated, %d devices, %d servers, %s: %s seed=%d"
            .formatted(plan.deviceCount(), plan.serverCount(), failure, figures, plan.seed()));
    return lines;
  }

  private void failServers(Failure failure) {
    for (int number : workload.listFailedServers()) {
      SimulatedNode server = firm.getServer(number);
      switch (failure) {
        case NONE -> {}
        case KILL -> server.crashNode();
        case SUSPEND -> server.setPaused(true);
        case PARTITION -> {
          for (int device = 1; device < plan.deviceCount(); device += 2) {
            world.getNetwork().partitionNodes(firm.getDevice(device), server);
          }
        }
      }
    }
  }

  /** The folders start empty, so the first save of a file creates it, in the root directory. */
  private void writeSave(Save save, boolean isMeasured) {
    FileKey file = new FileKey(save.folder(), save.file().path().replace('/', '-'));
    int writer = workload.getWriter(save);
    try {
      firm.getDisk(writer, save.folder()).writeFile(file.path(), save.file().generateBytes());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    List<Save> versions = versionsByFile.computeIfAbsent(file, _ -> new ArrayList<>());
    versions.add(save);
    if (isMeasured) {
      pendingCount++;
      List<Integer> readers = new ArrayList<>(workload.listDevices(save.folder()));
      pollReaders(file, versions, versions.size() - 1, readers, world.getNanos());
    }
  }

  private void pollReaders(
      FileKey file, List<Save> versions, int versionIndex, List<Integer> readers, long startNanos) {
    while (!readers.isEmpty()
        && hasAnyVersion(
            readers.getLast(), file, versions.subList(versionIndex, versions.size()))) {
      readers.removeLast();
    }
    if (readers.isEmpty()) {
      latencyMillis.add((world.getNanos() - startNanos) / 1e6);
      pendingCount--;
    } else {
      world.scheduleTask(
          POLL_INTERVAL, () -> pollReaders(file, versions, versionIndex, readers, startNanos));
    }
  }

  private boolean hasAnyVersion(int device, FileKey file, List<Save> versions) {
    SimulatedDisk disk = firm.getDisk(device, file.folder());
    try {
      FileStat stat = disk.statPath(file.path());
      for (Save version : versions) {
        if (stat != null
            && stat.size() == version.file().size()
            && Arrays.equals(disk.readFile(file.path()), version.file().generateBytes())) {
          return true;
        }
      }
      return false;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
