package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import no.flette.cli.home.Directories;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;

/** Keeps one daemon running, applies its planned faults and records when it is down. */
final class NodeSupervisor {
  private static final long HEARTBEAT_INTERVAL_MILLIS = 1000;

  private final Plan plan;
  private final ClusterNode node;
  private final RecordFile record;
  private final RunClock clock;

  NodeSupervisor(Plan plan, ClusterNode node, RecordFile record, RunClock clock) {
    this.plan = plan;
    this.node = node;
    this.record = record;
    this.clock = clock;
  }

  void startNode() throws IOException {
    node.start();
    if (node instanceof ClusterDevice device) {
      // A pause survives a power loss.
      device.getClient().setPaused(false);
    }
    record.append(new Event.NodeUp(clock.getMillis()));
  }

  /** Applies the node's faults that have not ended yet, and then only supervises it. */
  void startTasks(TaskGroup tasks) {
    tasks.startTask(
        node + " faults",
        () -> {
          for (Fault fault : plan.faults()) {
            if (fault.kind() != Fault.Kind.PARTITION
                && fault.nodes().contains(node.getName())
                && fault.endMillis() > clock.getMillis()) {
              superviseUntil(fault.startMillis());
              applyFault(fault);
            }
          }
          superviseUntil(Long.MAX_VALUE);
        });
  }

  private void superviseUntil(long timeMillis) throws IOException, InterruptedException {
    do {
      clock.sleepUntil(Math.min(timeMillis, clock.getMillis() + HEARTBEAT_INTERVAL_MILLIS));
      record.append(new Event.Heartbeat(clock.getMillis()));
      try {
        node.checkNotCrashed();
      } catch (IOException crash) {
        record.append(new Event.NodeCrashed(clock.getMillis(), String.valueOf(crash.getMessage())));
        node.kill();
        startNode();
      }
    } while (clock.getMillis() < timeMillis);
  }

  private void applyFault(Fault fault) throws IOException, InterruptedException {
    if (fault.kind() == Fault.Kind.ROLLBACK) {
      rollBackStorage(fault.endMillis());
      return;
    }
    record.append(new Event.NodeDown(clock.getMillis(), fault.kind()));
    switch (fault.kind()) {
      case SUSPEND -> node.suspendProcess();
      case PAUSE -> ((ClusterDevice) node).getClient().setPaused(true);
      case WIPE -> node.wipeStorage();
      default -> node.kill();
    }
    clock.sleepUntil(fault.endMillis());
    if (fault.kind() == Fault.Kind.SUSPEND) {
      node.continueProcess();
    }
    startNode();
  }

  private void rollBackStorage(long restoreMillis) throws IOException, InterruptedException {
    Path storage = node.getStorageDirectory();
    Path backup = storage.resolveSibling("backup");
    record.append(new Event.NodeDown(clock.getMillis(), Fault.Kind.KILL));
    node.kill();
    Directories.deleteRecursively(backup);
    try (Stream<Path> entries = Files.walk(storage)) {
      for (Path entry : entries.toList()) {
        Files.copy(entry, backup.resolve(storage.relativize(entry)));
      }
    }
    startNode();
    superviseUntil(restoreMillis);
    record.append(new Event.NodeDown(clock.getMillis(), Fault.Kind.ROLLBACK));
    node.wipeStorage();
    Files.move(backup, storage);
    startNode();
  }
}
