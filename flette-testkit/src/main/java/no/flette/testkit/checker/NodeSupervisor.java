package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import no.flette.cli.api.Deadline;
import no.flette.cli.home.Directories;
import no.flette.server.config.ServerConfig;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.DirectorySize;
import org.jspecify.annotations.Nullable;

/** Keeps one daemon running, applies its planned faults and records when it is down. */
final class NodeSupervisor {
  private static final long HEARTBEAT_INTERVAL_MILLIS = 1000;
  private static final long MIN_CLOCK_JUMP_MILLIS = 1000;
  private static final long MEASUREMENT_INTERVAL_MILLIS = 5000;
  private static final long REFILL_INTERVAL_MILLIS = 500;
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(15);

  /** Three quarters of a server's reserve: enough for deletes and checkpoints, but for no save. */
  private static final long FULL_SERVER_FREE_BYTES = ServerConfig.DEFAULT.reservedBytes() / 4 * 3;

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
    recordOutage(Fault.Kind.KILL);
    node.killDaemon();
  }

  /** The outage lasts until the next {@link #startNode}. */
  void recordOutage(Fault.Kind kind) throws IOException {
    record.appendEvent(new Event.NodeDown(clock.getMillis(), kind));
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

  /**
   * Applies the node's faults that have not ended yet, opens the returned latch, and then only
   * supervises the node.
   *
   * @param userFaults null for a server
   */
  CountDownLatch startTasks(TaskGroup tasks, @Nullable UserFaults userFaults) {
    CountDownLatch faultsEnded = new CountDownLatch(1);
    if (userFaults == null) {
      tasks.startLoop(node + " volumes", MEASUREMENT_INTERVAL_MILLIS, this::recordVolumes);
      plan.faults().stream()
          .filter(fault -> fault.kind() == Fault.Kind.FULL_GRID)
          .forEach(fault -> tasks.startTask(node + " full grid", () -> fillServer(fault)));
    }
    tasks.startTask(
        node + " faults",
        () -> {
          for (Fault fault : plan.faults()) {
            if (fault.kind().isRecordedByNode()
                && fault.nodes().contains(node.getName())
                && fault.endMillis() > clock.getMillis()) {
              superviseUntil(fault.startMillis());
              if (userFaults != null && fault.kind().isCausedByUser()) {
                userFaults.applyFault(fault);
              } else {
                applyFault(fault);
              }
            }
          }
          faultsEnded.countDown();
          superviseUntil(Long.MAX_VALUE);
        });
    return faultsEnded;
  }

  private void recordVolumes() throws IOException {
    long volumeBytes = DirectorySize.sumFileSizes(node.getStorageDirectory().resolve("volumes"));
    record.appendEvent(new Event.VolumesMeasured(clock.getMillis(), volumeBytes));
  }

  void superviseUntil(long timeMillis) throws IOException, InterruptedException {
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

  private void fillServer(Fault fault) throws IOException, InterruptedException {
    Path file = node.getHome().directory().resolve("grid-filler");
    clock.sleepUntil(fault.startMillis());
    while (clock.getMillis() < fault.endMillis()) {
      DiskFiller.allocateFile(file, FULL_SERVER_FREE_BYTES);
      Thread.sleep(REFILL_INTERVAL_MILLIS);
    }
    Files.deleteIfExists(file);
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
    recordOutage(fault.kind());
    switch (fault.kind()) {
      case SUSPEND -> node.suspendProcess();
      case PAUSE -> ((ClusterDevice) node).getClient().setPaused(true);
      case WIPE -> node.wipeStorage();
      case DAMAGE -> {
        node.killDaemon();
        StorageFaults.damageStore(
            node.getStorageDirectory(), new SplittableRandom(fault.startMillis()));
      }
      case FULL_DISK -> fillDiskUntil(fault.endMillis());
      default -> node.killDaemon();
    }
    long offlineMillis = clock.getMillis();
    clock.sleepUntil(fault.endMillis());
    if (fault.kind() != Fault.Kind.FULL_DISK) {
      record.appendEvent(new Event.NodeOffline(offlineMillis, clock.getMillis()));
    }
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
    StorageFaults.copyTree(storage, backup, false);
    startNode();
    superviseUntil(restoreMillis);
    recordOutage(Fault.Kind.ROLLBACK);
    node.wipeStorage();
    Files.move(backup, storage);
    startNode();
  }
}
