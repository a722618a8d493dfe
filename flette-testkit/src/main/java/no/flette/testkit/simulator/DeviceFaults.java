package no.flette.testkit.simulator;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.core.PathKeys;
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

  private interface WorkstationAction {
    void run(Workstation workstation) throws IOException;
  }

  private final RunContext context;
  private final FaultInjector injector;

  DeviceFaults(RunContext context, FaultInjector injector) {
    this.context = context;
    this.injector = injector;
  }

  void addFaults(Map<String, Action> faults) {
    faults.put("device power loss", () -> chooseStation().losePower());
    faults.put("device crash at a step", () -> runAtStep(s -> s.device.getNode().crashNode()));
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
            applyToIdleStation(workstation -> {
              loseIndex(workstation);
              makeEntryUnreadable(workstation);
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

  private void runAtStep(WorkstationAction action) {
    Workstation workstation = chooseStation();
    workstation.supervisor.runAtStep(context.random.nextInt(1, 150), () -> action.run(workstation));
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
  private void pauseTraffic(Workstation workstation) {
    workstation.setTrafficPaused(true);
    injector.recoverLater(() -> workstation.setTrafficPaused(false));
  }

  private void makeEntryUnreadable(Workstation workstation) throws IOException {
    List<String> paths = List.copyOf(workstation.device.listEntries().keySet());
    String path = paths.isEmpty() || context.drawChance(0.2) ? "" : context.chooseElement(paths);
    context.world.traceMessage(workstation.name + " cannot read '" + path + "'");
    workstation.disk.makeUnreadable(path);
    denyAccess(workstation, workstation.disk::makeAllReadable);
  }

  /**
   * A device whose index has no file yet cannot tell the mount point from a new working copy. It
   * stops when the real root returns, and the user follows its advice to remove the index.
   */
  private void unmountRoot(Workstation workstation) {
    Runnable reattach = workstation.disk.detachRoot();
    workstation.hasEstablishedIndex = false;
    denyAccess(
        workstation,
        () -> {
          boolean isMountPointAdopted = !workstation.disk.listRecursively().isEmpty();
          reattach.run();
          if (isMountPointAdopted) {
            loseIndex(workstation);
          }
        });
  }

  private void denyAccess(Workstation workstation, Action restoreAccess) {
    context.world.traceMessage(workstation.name + " loses access to its working copy");
    workstation.inaccessibleSequence = Long.MAX_VALUE;
    injector.recoverLater(() -> {
      context.world.traceMessage(workstation.name + " regains access to its working copy");
      restoreAccess.run();
      workstation.inaccessibleSequence = context.history.advanceSequence();
    });
  }

  private void wipeDevice(Workstation workstation) {
    context.history.listUnacknowledged(workstation.name).forEach(write -> write.isOptional = true);
    recordIndexReset(workstation, false);
    workstation.device.getNode().wipeDisks();
  }

  /** A user races with the swap of an install, and the index is lost a few steps later. */
  private void loseIndexInInstall(Workstation workstation) {
    workstation.supervisor.runBeforeReplace(() -> {
      workstation.user.changeAccessedPath();
      workstation.supervisor.runAtStep(
          context.random.nextInt(2, 30),
          () -> {
            if (workstation.isAccessible()) {
              workstation.finishApplications();
              loseIndex(workstation);
            }
          });
    });
  }

  /** A save that an install has displaced must then be published, or be a reported orphan. */
  private void loseIndex(Workstation workstation) throws IOException {
    List<ShownVersion> files = workstation.reader.listVersions(_ -> true);
    Set<VersionKey> shown = WorkingCopyReader.collectKeys(files);
    for (Write write : context.history.listUnacknowledged(workstation.name)) {
      if (write.possibleChildren.isEmpty() && !shown.contains(write.getKey())) {
        if (!write.isOptional
            && !write.isDelete()
            && context.history.findVersions(write.getKey()).size() == 1) {
          workstation.displacedWrites.add(write);
        }
        write.isOptional = true;
      }
    }
    if (context.scenario.hasShortRetention()) {
      excuseCollectedVersions(workstation, files);
    }
    context.history.listUnacknowledged(workstation.name).forEach(context.history::forgetBase);
    workstation.inheritedWrites.forEach(write -> write.certainParents.clear());
    recordIndexReset(workstation, true);
    workstation.device.getNode().wipeStores();
  }

  /**
   * A new index cannot recognize a collected version, and publishes it again. That excuses only the
   * versions whose retention expires before the adoption ends.
   */
  private void excuseCollectedVersions(Workstation workstation, List<ShownVersion> files) {
    context.scheduleAction(
        ADOPTION_POLL_INTERVAL,
        () -> {
          for (ShownVersion file : files) {
            for (Write version : context.history.findVersions(file.key())) {
              if (context.history.mayBeCollected(version, context.scenario.retention())) {
                version.isRepeatable = true;
                context.republishableCopyNames.add(PathKeys.getName(file.diskPath()));
              }
            }
          }
          if (!workstation.device.isRunning() || isAdoptionPending(workstation)) {
            excuseCollectedVersions(workstation, files);
          }
        });
  }

  /**
   * A folder that is not open yet, or is adopting, reports a problem. Unread paths are matched
   * later.
   */
  private static boolean isAdoptionPending(Workstation workstation) {
    DeviceApi.FolderStatus status = workstation.device.getFolderStatus();
    return status.problems().stream().anyMatch(problem -> !problem.contains("orphans-"))
        || (workstation.isIndexLost
            && workstation.inaccessibleSequence > workstation.indexResetSequence);
  }

  private void scheduleRollback(Workstation workstation) {
    if (workstation.isIndexLost) {
      return;
    }
    context.world.traceMessage(workstation.name + " is backed up");
    SimulatedNode.Snapshot snapshot = workstation.device.getNode().takeSnapshot();
    long snapshotSequence = context.history.advanceSequence();
    List<Write> queued = context.history.listUnacknowledged(workstation.name);
    injector.recoverLater(() -> {
      if (workstation.isAccessible()) {
        workstation.finishApplications();
        inheritWrites(workstation, queued);
        for (Write write : context.history.listUnacknowledged(workstation.name)) {
          write.isOptional |= write.completedSequence > snapshotSequence;
        }
        recordIndexReset(workstation, false);
        workstation.device.getNode().restoreSnapshot(snapshot);
      }
    });
  }

  private void cloneDevice(Workstation workstation) {
    if (!workstation.isIndexLost && context.workstations.size() < MAX_WORKSTATION_COUNT) {
      Workstation clone = new Workstation(context, context.cluster.cloneDevice(workstation.device));
      inheritWrites(clone, context.history.listUnacknowledged(workstation.name));
      inheritWrites(clone, workstation.inheritedWrites);
      clone.supervisor.setHeld(false);
    }
  }

  private static void inheritWrites(Workstation workstation, List<Write> queued) {
    queued.forEach(write -> write.isRepeatable = true);
    workstation.inheritedWrites.addAll(queued);
  }

  private void recordIndexReset(Workstation workstation, boolean isIndexLost) {
    context.world.traceMessage(workstation.name + " gets another index; lost " + isIndexLost);
    workstation.indexResetSequence = context.history.advanceSequence();
    workstation.isIndexLost = isIndexLost;
    if (!isIndexLost) {
      workstation.displacedWrites.clear();
    }
    workstation.hasEstablishedIndex = false;
  }

  private void applyToIdleStation(WorkstationAction action) throws IOException {
    Workstation workstation = chooseStation();
    if (workstation.isAccessible()) {
      workstation.finishApplications();
      action.run(workstation);
    }
  }

  private Workstation chooseStation() {
    return context.chooseElement(context.workstations);
  }
}
