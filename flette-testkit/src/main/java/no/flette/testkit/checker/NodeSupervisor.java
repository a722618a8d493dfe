package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.cli.home.Directories;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.CommandResult;

/** Keeps one daemon running, applies its planned faults and records when it is down. */
final class NodeSupervisor {
  private static final long HEARTBEAT_INTERVAL_MILLIS = 1000;
  private static final long MIN_CLOCK_JUMP_MILLIS = 1000;
  private static final long REFILL_INTERVAL_MILLIS = 500;
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(15);

  private final Plan plan;
  private final ClusterNode node;
  private final RecordFile record;
  private final RunClock clock;
  private final DiskFiller filler;
  private long skewMillis;

  NodeSupervisor(
      Plan plan, ClusterNode node, RecordFile record, RunClock clock, DiskFiller filler) {
    this.filler = filler;
    this.plan = plan;
    this.node = node;
    this.record = record;
    this.clock = clock;
  }

  void startNode() throws IOException {
    node.startDaemon();
    if (node instanceof ClusterDevice device) {
      // A pause survives a power loss.
      device.getClient().setPaused(false);
    }
    record.appendEvent(new Event.NodeUp(clock.getMillis()));
  }

  void killNode() throws IOException {
    record.appendEvent(new Event.NodeDown(clock.getMillis(), Fault.Kind.KILL));
    node.killDaemon();
  }

  /** Repeats {@code flette grid verify} in the node's home until it succeeds, or a timeout. */
  void verifyGrid() throws IOException {
    Deadline deadline = new Deadline(REPAIR_TIMEOUT);
    CommandResult result;
    do {
      result = node.runFlette("grid", "verify");
    } while (result.exitCode() != 0 && !deadline.getRemaining().isZero());
    record.appendEvent(
        new Event.GridVerified(
            clock.getMillis(), result.exitCode() == 0, result.output() + result.errorOutput()));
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
      record.appendEvent(new Event.Heartbeat(clock.getMillis()));
      recordClockJump();
      if (recordCrash()) {
        startNode();
      }
    } while (clock.getMillis() < timeMillis);
  }

  /** Returns whether the daemon had exited by itself. It can then be started again. */
  private boolean recordCrash() throws IOException {
    try {
      node.checkNotCrashed();
      return false;
    } catch (IOException crash) {
      record.appendEvent(
          new Event.NodeCrashed(clock.getMillis(), String.valueOf(crash.getMessage())));
      node.killDaemon();
      return true;
    }
  }

  private void recordClockJump() throws IOException {
    long newSkewMillis = clock.measureSkewMillis();
    if (Math.abs(newSkewMillis - skewMillis) >= MIN_CLOCK_JUMP_MILLIS) {
      skewMillis = newSkewMillis;
      record.appendEvent(new Event.ClockJumped(clock.getMillis(), skewMillis));
    }
  }

  private void fillDiskUntil(long timeMillis) throws IOException, InterruptedException {
    while (clock.getMillis() < timeMillis) {
      filler.fillDisk();
      Thread.sleep(REFILL_INTERVAL_MILLIS);
      if (recordCrash()) {
        // Like a service manager, this restarts the daemon although the disk is still full.
        node.spawnProcess();
      }
    }
    filler.freeDisk();
    try {
      node.startDaemon();
    } catch (IOException _) {
      // This start began on the full disk.
      recordCrash();
    }
  }

  private void applyFault(Fault fault) throws IOException, InterruptedException {
    if (fault.kind() == Fault.Kind.ROLLBACK) {
      rollBackStorage(fault.endMillis());
      return;
    }
    record.appendEvent(new Event.NodeDown(clock.getMillis(), fault.kind()));
    switch (fault.kind()) {
      case SUSPEND -> node.suspendProcess();
      case PAUSE -> ((ClusterDevice) node).getClient().setPaused(true);
      case WIPE -> node.wipeStorage();
      case FULL_DISK -> fillDiskUntil(fault.endMillis());
      default -> node.killDaemon();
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
    killNode();
    Directories.deleteRecursively(backup);
    try (Stream<Path> entries = Files.walk(storage)) {
      for (Path entry : entries.toList()) {
        Files.copy(entry, backup.resolve(storage.relativize(entry)));
      }
    }
    startNode();
    superviseUntil(restoreMillis);
    record.appendEvent(new Event.NodeDown(clock.getMillis(), Fault.Kind.ROLLBACK));
    node.wipeStorage();
    Files.move(backup, storage);
    startNode();
  }
}
