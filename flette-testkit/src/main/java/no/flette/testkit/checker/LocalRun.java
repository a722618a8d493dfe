package no.flette.testkit.checker;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.testkit.process.ClusterNode;

/** A whole run on one machine. */
final class LocalRun {
  private static final long START_MILLIS_PER_NODE = 400;
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(15);

  private LocalRun() {}

  /**
   * Runs the workload and the healed phase. Then wipes 7 servers and awaits their repair, {@code
   * wipeRoundCount} times. Finally a new device reads the folder while 7 servers are down.
   */
  static Report runPlan(RunDirectory directory, int wipeRoundCount) throws IOException {
    Plan plan = directory.readPlan();
    List<String> nodes =
        Stream.concat(plan.listServers().stream(), plan.listDevices().stream()).toList();
    RunClock clock =
        new RunClock(System.currentTimeMillis() + START_MILLIS_PER_NODE * nodes.size());
    List<String> servers = new ArrayList<>(plan.listServers());
    Collections.shuffle(servers, new Random(plan.seed()));
    List<String> repairProblems = new ArrayList<>();
    try (Machine machine = new Machine(directory, directory.getRecordDirectory(), clock)) {
      machine.runNodes(nodes);
      for (String device : plan.listDevices()) {
        machine.getNode(device).kill();
      }
      // The faults have wiped servers too, so their repair must finish before 7 more are lost.
      repairProblems.addAll(waitForRepair(machine.getNode(servers.getFirst())));
      for (int round = 0; round < wipeRoundCount; round++) {
        for (String server : servers.subList(0, Plan.TOLERATED_SERVER_COUNT)) {
          machine.getNode(server).wipeStorage();
        }
        for (String server : servers) {
          machine.getNode(server).start();
        }
        repairProblems.addAll(waitForRepair(machine.getNode(servers.getFirst())));
        Collections.rotate(servers, -Plan.TOLERATED_SERVER_COUNT);
      }
      for (String server : servers.subList(0, Plan.TOLERATED_SERVER_COUNT)) {
        machine.getNode(server).kill();
      }
      machine.runNodes(List.of(plan.getReader()));
    }
    Report report = Checker.checkRecords(plan, directory.getRecordDirectory());
    repairProblems.forEach(problem -> report.addViolation(Promise.P1, problem));
    return report;
  }

  /** Repeats {@code flette grid verify} until it succeeds. Returns its output after a timeout. */
  private static List<String> waitForRepair(ClusterNode server) throws IOException {
    Deadline deadline = new Deadline(REPAIR_TIMEOUT);
    while (true) {
      var result = server.runFlette("grid", "verify");
      if (result.exitCode() == 0) {
        return List.of();
      }
      if (deadline.getRemaining().isZero()) {
        return List.of("repair did not finish: " + result.output() + result.errorOutput());
      }
    }
  }
}
