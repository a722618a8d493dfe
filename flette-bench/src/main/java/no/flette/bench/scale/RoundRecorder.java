package no.flette.bench.scale;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import no.flette.bench.scale.HostRecord.Usage;
import no.flette.cli.cluster.NodeProcess;
import no.flette.testkit.process.CommandResult;

/** Runs one host's part of a round on daemons that are running and in sync. */
final class RoundRecorder {
  private final Host host;
  private final Plan plan;
  private final Workload workload;
  private final Round round;
  private final SharedClock clock;
  private final List<Usage> usages = new ArrayList<>();

  private RoundRecorder(Host host, Workload workload, SharedClock clock) {
    this.host = host;
    this.plan = host.plan();
    this.workload = workload;
    this.round = workload.getRound();
    this.clock = clock;
  }

  static HostRecord recordRound(Host host, Round round, Instant startTime)
      throws IOException, InterruptedException {
    String referenceHost = host.plan().getDeviceHost(0);
    InetSocketAddress reference = new InetSocketAddress(referenceHost, host.plan().getProbePort());
    try (SharedClock clock =
        new SharedClock(startTime, reference, referenceHost.equals(host.name()))) {
      return new RoundRecorder(host, new Workload(host.plan(), round), clock).runTasks();
    }
  }

  private HostRecord runTasks() throws IOException, InterruptedException {
    List<DeviceDriver> drivers =
        host.listDevices(round.onlineCount()).stream()
            .map(device -> new DeviceDriver(host, workload, clock, device))
            .toList();
    List<Task> tasks =
        new ArrayList<>(List.of(this::checkClock, this::sampleUsage, this::failServers));
    LinkProbe linkProbe = new LinkProbe(host, round, clock);
    tasks.addAll(linkProbe.listTasks());
    drivers.forEach(driver -> tasks.addAll(driver.listTasks()));
    if (clock.getMicros() > Phase.WARM_UP.getEndMicros(plan) / 2) {
      throw new IOException("--start-time passed %d ms ago".formatted(clock.getMicros() / 1000));
    }
    List<String> failures = new ArrayList<>(Task.runConcurrently(tasks));
    if (round.fault() == Round.Fault.KILL) {
      Host.startNodes(listFailedServers());
    }
    List<Task> checks = new ArrayList<>();
    drivers.forEach(driver -> checks.add(driver::verifyDevice));
    failures.addAll(Task.runConcurrently(checks));
    for (NodeProcess node : host.listNodes(round.onlineCount())) {
      if (node.findProcess().isEmpty()) {
        failures.add(node.getName() + " has exited; see " + node.home().getLogFile());
      }
    }
    return new HostRecord(
        host.name(),
        round,
        clock.getOffsetMicros(),
        clock.getMaxErrorMicros(),
        linkProbe.getMegabitsPerSecond(),
        failures,
        drivers.stream().map(DeviceDriver::toRecord).toList(),
        usages);
  }

  private void checkClock() throws IOException, InterruptedException {
    clock.sleepUntil(Phase.WARM_UP.getEndMicros(plan));
    if (!clock.isSynchronized()) {
      throw new IOException(
          "%s does not answer on UDP port %d"
              .formatted(plan.getDeviceHost(0), plan.getProbePort()));
    }
  }

  private void sampleUsage() throws IOException, InterruptedException {
    Map<ProcessHandle, Long> lastCpuMillis = new HashMap<>();
    for (Phase phase : plan.scenario().listPhases()) {
      // The next phase begins by stopping or starting daemons.
      clock.sleepUntil(phase.getEndMicros(plan) - Phase.getStepMicros(plan) / 10);
      for (NodeProcess node : host.listNodes(round.onlineCount())) {
        Optional<ProcessHandle> process = node.findProcess();
        if (process.isPresent()) {
          long cpuMillis = process.get().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
          long previousMillis = lastCpuMillis.getOrDefault(process.get(), 0L);
          lastCpuMillis.put(process.get(), cpuMillis);
          if (phase != Phase.WARM_UP) {
            usages.add(
                new Usage(
                    node.getName(),
                    phase,
                    cpuMillis - previousMillis,
                    readResidentKib(process.get())));
          }
        }
      }
    }
  }

  private void failServers() throws IOException, InterruptedException {
    clock.sleepUntil(Phase.FAULT.getEventMicros(plan));
    if (round.fault() == Round.Fault.KILL) {
      host.stopNodes(listFailedServers());
    } else {
      signalFailedServers("STOP");
      clock.sleepUntil(plan.getRoundMicros() + Phase.getStepMicros(plan));
      signalFailedServers("CONT");
    }
  }

  private void signalFailedServers(String signal) throws IOException {
    for (NodeProcess server : listFailedServers()) {
      String command = "kill -s " + signal + " " + Host.requireProcess(server).pid();
      CommandResult.runCommand(new ProcessBuilder("sh", "-c", command)).requireSuccess();
    }
  }

  private List<NodeProcess> listFailedServers() {
    return host.listServers().stream()
        .filter(workload.listFailedServers()::contains)
        .map(host::getServer)
        .toList();
  }

  private static long readResidentKib(ProcessHandle process) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
