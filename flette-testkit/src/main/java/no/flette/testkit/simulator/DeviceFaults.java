package no.flette.testkit.simulator;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.device.DeviceApi;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedDisk.Action;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.WatcherFaults;
import no.flette.testkit.simulator.WorkingCopyReader.ShownVersion;

/** The faults of devices, and the exemptions that each adds to the history. */
final class DeviceFaults {
  private static final int MAX_WORKSTATION_COUNT = 6;
  private static final long FREE_DISK_BYTES = 1L << 40;
  private static final Duration ADOPTION_POLL_INTERVAL = Duration.ofMillis(100);

  private interface StationAction {
    void run(Workstation station) throws IOException;
  }

  private final RunContext context;
  private final FaultInjector injector;

  DeviceFaults(RunContext context, FaultInjector injector) {
    this.context = context;
    this.injector = injector;
  }

  void addFaults(Map<String, Action> faults) {
    faults.put("device power loss", () -> chooseStation().losePower());
    faults.put("device crash at a step", () -> runAtStep(s -> s.device.getNode().crash()));
    faults.put("device power loss at a step", () -> runAtStep(Workstation::losePower));
    faults.put("device disk full", () -> fillDisk(chooseStation().disk));
    faults.put("watcher faults", () -> disturbWatcher(chooseStation().disk));
    faults.put("device pause command", () -> pauseTraffic(chooseStation()));
    faults.put("unreadable entry", () -> applyToIdleStation(this::makeEntryUnreadable));
    faults.put("unmounted root", () -> applyToIdleStation(this::unmountRoot));
    faults.put("device wipe", () -> applyToIdleStation(this::wipeDevice));

    faults.put("device index loss", () -> applyToIdleStation(this::loseIndex));
    faults.put("device index loss in an install", () -> loseIndexInInstall(chooseStation()));
    faults.put(
        "device index loss with an unreadable entry",
        () ->
            applyToIdleStation(station -> {
              loseIndex(station);
              makeEntryUnreadable(station);
            }));
    faults.put("device rollback", () -> applyToIdleStation(this::scheduleRollback));
    faults.put("device clone", () -> applyToIdleStation(this::cloneDevice));
  }

  SimulatedNode chooseNode() {
    return chooseStation().device.getNode();
  }

  void fillDisk(SimulatedDisk disk) {
    disk.setUsableBytes(context.drawChance(0.5) ? 0 : context.random.nextInt(5000));
    injector.recoverLater(() -> disk.setUsableBytes(FREE_DISK_BYTES));
  }

  private void runAtStep(StationAction action) {
    Workstation station = chooseStation();
    station.supervisor.runAtStep(context.random.nextInt(1, 150), () -> action.run(station));
  }

  private void disturbWatcher(SimulatedDisk disk) {
    disk.setWatcherFaults(
        new WatcherFaults(
            DelayRange.of(Duration.ZERO, context.sampleDuration(0.01, 10)),
            context.drawChance(0.5) ? 0.3 : 0,
            0,
            context.drawChance(0.3) ? context.random.nextInt(4) : Integer.MAX_VALUE));
    injector.recoverLater(() -> disk.setWatcherFaults(WatcherFaults.NONE));
  }

  /** The setting survives restarts and restores, so the healed phase resumes every device. */
  private void pauseTraffic(Workstation station) {
    station.setTrafficPaused(true);
    injector.recoverLater(() -> station.setTrafficPaused(false));
  }

  private void makeEntryUnreadable(Workstation station) throws IOException {
    List<String> paths = List.copyOf(station.device.listEntries().keySet());
    String path = paths.isEmpty() || context.drawChance(0.2) ? "" : context.chooseElement(paths);
    context.world.trace(station.name + " cannot read '" + path + "'");
    station.disk.makeUnreadable(path);
    denyAccess(station, station.disk::makeAllReadable);
  }

  /**
   * A device whose index has no file yet cannot tell the mount point from a new working copy. It
   * stops when the real root returns, and the user follows its advice to remove the index.
   */
  private void unmountRoot(Workstation station) {
    Runnable reattach = station.disk.detachRoot();
    station.hasEstablishedIndex = false;
    denyAccess(
        station,
        () -> {
          boolean isMountPointAdopted = !station.disk.listRecursively().isEmpty();
          reattach.run();
          if (isMountPointAdopted) {
            loseIndex(station);
          }
        });
  }

  private void denyAccess(Workstation station, Action restoreAccess) {
    context.world.trace(station.name + " loses access to its working copy");
    station.inaccessibleSequence = Long.MAX_VALUE;
    injector.recoverLater(() -> {
      context.world.trace(station.name + " regains access to its working copy");
      restoreAccess.run();
      station.inaccessibleSequence = context.history.advanceSequence();
    });
  }

  private void wipeDevice(Workstation station) {
    context.history.listUnacknowledged(station.name).forEach(write -> write.isOptional = true);
    recordIndexReset(station, false);
    station.device.getNode().wipe();
  }

  /** A user races with the swap of an install, and the index is lost a few steps later. */
  private void loseIndexInInstall(Workstation station) {
    station.supervisor.runBeforeReplace(() -> {
      station.user.changeAccessedPath();
      station.supervisor.runAtStep(
          context.random.nextInt(2, 30),
          () -> {
            if (station.isAccessible()) {
              station.finishApplications();
              loseIndex(station);
            }
          });
    });
  }

  /** A save that an install has displaced must then be published, or be a reported orphan. */
  private void loseIndex(Workstation station) throws IOException {
    List<ShownVersion> files = station.reader.listVersions(_ -> true);
    Set<VersionKey> shown = WorkingCopyReader.collectKeys(files);
    for (Write write : context.history.listUnacknowledged(station.name)) {
      if (write.possibleChildren.isEmpty() && !shown.contains(write.getKey())) {
        if (!write.isOptional
            && !write.isDelete()
            && context.history.findVersions(write.getKey()).size() == 1) {
          station.displacedWrites.add(write);
        }
        write.isOptional = true;
      }
    }
    if (context.scenario.hasShortRetention()) {
      excuseCollectedVersions(station, files);
    }
    context.history.listUnacknowledged(station.name).forEach(context.history::forgetBase);
    station.inheritedWrites.forEach(write -> write.certainParents.clear());
    recordIndexReset(station, true);
    station.device.getNode().wipeStores();
  }

  /**
   * A new index cannot recognize a collected version, and publishes it again. That excuses only the
   * versions whose retention expires before the adoption ends.
   */
  private void excuseCollectedVersions(Workstation station, List<ShownVersion> files) {
    context.schedule(
        ADOPTION_POLL_INTERVAL,
        () -> {
          for (ShownVersion file : files) {
            for (Write version : context.history.findVersions(file.key())) {
              if (context.history.mayBeCollected(version, context.scenario.retention())) {
                version.isRepeatable = true;
                context.expiredDiskPaths.add(file.diskPath());
              }
            }
          }
          if (!station.device.isRunning() || isAdoptionPending(station)) {
            excuseCollectedVersions(station, files);
          }
        });
  }

  /**
   * A folder that is not open yet, or is adopting, reports a problem. Unread paths are matched
   * later.
   */
  private static boolean isAdoptionPending(Workstation station) {
    DeviceApi.FolderStatus status = station.device.getFolderStatus();
    return status.problems().stream().anyMatch(problem -> !problem.contains("orphans-"))
        || (station.isIndexLost && station.inaccessibleSequence > station.indexResetSequence);
  }

  private void scheduleRollback(Workstation station) {
    if (station.isIndexLost) {
      return;
    }
    context.world.trace(station.name + " is backed up");
    SimulatedNode.Snapshot snapshot = station.device.getNode().takeSnapshot();
    long snapshotSequence = context.history.advanceSequence();
    List<Write> queued = context.history.listUnacknowledged(station.name);
    injector.recoverLater(() -> {
      if (station.isAccessible()) {
        station.finishApplications();
        inheritWrites(station, queued);
        for (Write write : context.history.listUnacknowledged(station.name)) {
          write.isOptional |= write.completedSequence > snapshotSequence;
        }
        recordIndexReset(station, false);
        station.device.getNode().restoreSnapshot(snapshot);
      }
    });
  }

  private void cloneDevice(Workstation station) {
    if (!station.isIndexLost && context.workstations.size() < MAX_WORKSTATION_COUNT) {
      Workstation clone = new Workstation(context, context.cluster.cloneDevice(station.device));
      inheritWrites(clone, context.history.listUnacknowledged(station.name));
      inheritWrites(clone, station.inheritedWrites);
      clone.supervisor.setHeld(false);
    }
  }

  private static void inheritWrites(Workstation station, List<Write> queued) {
    queued.forEach(write -> write.isRepeatable = true);
    station.inheritedWrites.addAll(queued);
  }

  private void recordIndexReset(Workstation station, boolean isIndexLost) {
    context.world.trace(station.name + " gets another index; lost " + isIndexLost);
    station.indexResetSequence = context.history.advanceSequence();
    station.isIndexLost = isIndexLost;
    if (!isIndexLost) {
      station.displacedWrites.clear();
    }
    station.hasEstablishedIndex = false;
  }

  private void applyToIdleStation(StationAction action) throws IOException {
    Workstation station = chooseStation();
    if (station.isAccessible()) {
      station.finishApplications();
      action.run(station);
    }
  }

  private Workstation chooseStation() {
    return context.chooseElement(context.workstations);
  }
}
