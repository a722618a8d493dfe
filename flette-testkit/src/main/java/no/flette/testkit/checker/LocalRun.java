package no.flette.testkit.checker;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** A whole run on one machine. */
final class LocalRun {
  private static final long START_MILLIS_PER_NODE = 400;

  private LocalRun() {}

  /**
   * Runs the workload and the healed phase. Then wipes 7 servers and awaits their repair, {@code
   * wipeRoundCount} times. Finally a new device reads the folder without 7 servers.
   */
  static Report runPlan(RunDirectory directory, int wipeRoundCount) throws IOException {
    Plan plan = directory.readPlan();
    List<String> nodes =
        Stream.concat(plan.listServers().stream(), plan.listDevices().stream()).toList();
    RunClock clock =
        new RunClock(System.currentTimeMillis() + START_MILLIS_PER_NODE * nodes.size());
    List<String> servers = plan.shuffleServers();
    try (Machine machine = new Machine(directory, directory.getRecordDirectory(), clock)) {
      machine.runNodes(nodes);
      for (String device : plan.listDevices()) {
        // The kill is recorded, because it can fail a restore that is still in progress.
        machine.getSupervisor(device).killNode();
      }
      for (int round = 0; round < wipeRoundCount; round++) {
        // The reader will lack the first 7 servers, so it depends on the repaired ones.
        Collections.rotate(servers, -Plan.TOLERATED_SERVER_COUNT);
        machine.getSupervisor(servers.getLast()).verifyGrid();
        List<String> wipedServers = servers.subList(0, Plan.TOLERATED_SERVER_COUNT);
        for (String server : wipedServers) {
          machine.getNode(server).wipeStorage();
        }
        for (String server : wipedServers) {
          machine.getNode(server).startDaemon();
        }
      }
      machine.runNodes(List.of(plan.getReader()));
    }
    return Checker.checkRecords(plan, directory.getRecordDirectory());
  }
}
