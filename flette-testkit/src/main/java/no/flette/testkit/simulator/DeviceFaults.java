package no.flette.testkit.simulator;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.DeviceApi;
import no.flette.device.disk.RootMarker;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.journal.StoredJournal;
import no.flette.device.recovery.PreviousState;
import no.flette.device.recovery.ShownVersionTable;
import no.flette.grid.FolderId;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedDisk.Action;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.WatcherFaults;
import no.flette.testkit.simulator.WorkingCopyReader.ShownVersion;

/** The faults of devices, and the exemptions that each adds to the history. */
final class DeviceFaults {
  static final long FREE_DISK_BYTES = 1L << 40;

  private static final int MAX_WORKSTATION_COUNT = 6;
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
    faults.put("device disk full", () -> fillDisk(chooseStation().disk, 0));
    faults.put("watcher faults", () -> disturbWatcher(chooseStation()));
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
              loseIndexAndJournal(workstation);
              makeEntryUnreadable(workstation);
            }));
    faults.put(
        "device index and journal loss", () -> applyToIdleStation(this::loseIndexAndJournal));
    faults.put("device rollback", () -> applyToIdleStation(this::scheduleRollback));
    faults.put("device clone", () -> applyToIdleStation(this::cloneDevice));
    faults.put("damaged index", () -> applyToIdleStation(this::damageIndex));
    faults.put("restored backup", () -> applyToIdleStation(this::scheduleRestore));
    faults.put("removed root", () -> applyToIdleStation(this::removeRoot));
    faults.put("lost write access", () -> restrictAccess(chooseStation()));
  }

  SimulatedNode chooseNode() {
    return chooseStation().device.getNode();
  }

  /** Leaves at most a few kilobytes more than {@code reservedBytes}. */
  void fillDisk(SimulatedDisk disk, long reservedBytes) {
    disk.setUsableBytes(
        reservedBytes + (context.drawChance(0.5) ? 0 : context.random.nextInt(5000)));
    injector.recoverLater(() -> disk.setUsableBytes(FREE_DISK_BYTES));
  }

  private void runAtStep(WorkstationAction action) {
    Workstation workstation = chooseStation();
    workstation.supervisor.runAtStep(context.random.nextInt(1, 150), () -> action.run(workstation));
  }

  private void disturbWatcher(Workstation workstation) {
    SimulatedDisk disk = workstation.disk;
    Duration maxDelay = context.sampleDuration(0.01, 10);
    workstation.hasWatcherFaults = true;
    disk.setWatcherFaults(
        new WatcherFaults(
            DelayRange.of(Duration.ZERO, maxDelay),
            context.drawChance(0.5) ? 0.3 : 0,
            0,
            context.drawChance(0.3) ? context.random.nextInt(4) : Integer.MAX_VALUE));
    injector.recoverLater(() -> {
      disk.setWatcherFaults(WatcherFaults.NONE);
      workstation.hasWatcherFaults = false;
    });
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

  /** The user removes everything while the daemon runs, and later joins the folder anew. */
  private void removeRoot(Workstation workstation) throws IOException {
    context.history.listUnacknowledged(workstation.name).forEach(write -> write.isOptional = true);
    workstation.runStep(workstation::deleteAllEntries);
    denyAccess(workstation, () -> wipeDevice(workstation));
  }

  private void restrictAccess(Workstation workstation) throws IOException {
    context.access.restrictAccess(workstation);
    injector.recoverLater(() -> context.access.restoreAccess(workstation));
  }

  private void denyAccess(Workstation workstation, Action restoreAccess) {
    context.world.traceMessage(workstation.name + " loses access to its working copy");
    workstation.inaccessibleSequence = Long.MAX_VALUE;
    context.history.markRenamesAmbiguous(workstation.name, "");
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
              if (context.drawChance(0.5)) {
                loseIndex(workstation);
              } else {
                loseIndexAndJournal(workstation);
              }
            }
          });
    });
  }

  /** The store reports the damage at its next open. */
  private void damageIndex(Workstation workstation) throws IOException {
    recordUnlessReplayable(workstation);
    workstation.device.getNode().damageStores();
    workstation.device.getNode().crashNode();
  }

  private void loseIndex(Workstation workstation) throws IOException {
    recordUnlessReplayable(workstation);
    workstation.device.getNode().wipeStores();
  }

  private void loseIndexAndJournal(Workstation workstation) throws IOException {
    workstation.device.wipeIndexAndJournal();
    recordIndexLoss(workstation);
  }

  /** Beside a current journal, the loss of the index excuses no more than a crash. */
  private void recordUnlessReplayable(Workstation workstation) throws IOException {
    StoredJournal journal = StoredJournal.readJournal(workstation.disk);
    FolderId folderId = context.cluster.getInitialMembership().listFolders().getFirst().id();
    if (journal == null
        || !journal.describesRoot(RootMarker.readEvidence(workstation.disk, folderId))) {
      recordIndexLoss(workstation);
    } else {
      context.world.traceMessage(workstation.name + " loses its index beside a current journal");
    }
  }

  /** A save that an install has displaced must then be published, or be a reported orphan. */
  private void recordIndexLoss(Workstation workstation) throws IOException {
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
      excuseCollectedVersions(workstation, listUnrecordedFiles(workstation.disk, files));
    }
    excuseRenamedCopies(workstation, files);
    for (String target : workstation.entryActions.listUnacknowledgedRenames()) {
      workstation.editor.recordAction(EntryActions.Kind.FORGET_RENAME, target);
    }
    context.history.listUnacknowledged(workstation.name).forEach(context.history::forgetBase);
    workstation.inheritedWrites.forEach(write -> write.certainParents.clear());
    recordIndexReset(workstation, true);
  }

  /** At the target of a forgotten rename, nothing relates a conflict copy to its version. */
  private void excuseRenamedCopies(Workstation workstation, List<ShownVersion> files) {
    for (Write write : context.history.listUnacknowledged(workstation.name)) {
      RenameGraph.Rename rename = write.rename;
      files.stream()
          .filter(file -> file.role() == WorkingCopyReader.Role.CONFLICT_COPY)
          .filter(file -> rename != null && PathKeys.isWithin(file.key().path(), rename.target))
          .forEach(file -> context.republishableCopyNames.add(PathKeys.getName(file.diskPath())));
    }
  }

  /** Returns those {@code files} whose content has no row in the recovery journal. */
  private static List<ShownVersion> listUnrecordedFiles(
      SimulatedDisk disk, List<ShownVersion> files) throws IOException {
    ShownVersionTable records = PreviousState.readShownVersions(disk);
    List<ShownVersion> unrecorded = new ArrayList<>();
    for (ShownVersion file : files) {
      Snapshot snapshot = Objects.requireNonNull(WorkingCopy.readSnapshot(disk, file.diskPath()));
      if (records.findDot(file.diskPath(), snapshot) == null) {
        unrecorded.add(file);
      }
    }
    return unrecorded;
  }

  /**
   * A new index cannot recognize a collected version without a record, and publishes it again. That
   * excuses only the versions whose retention expires before the adoption ends.
   */
  private void excuseCollectedVersions(Workstation workstation, List<ShownVersion> files) {
    context.scheduleAction(
        ADOPTION_POLL_INTERVAL,
        () -> {
          files.forEach(workstation::excuseCollectedVersion);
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
    boolean wasRestricted = workstation.restrictedSequence > 0;
    injector.recoverLater(() -> {
      if (workstation.isAccessible()) {
        if (wasRestricted) {
          workstation.restrictedSequence = context.history.advanceSequence();
        }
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

  /** Restores the state, the working copy or both, in a way that leaves them inconsistent. */
  private void scheduleRestore(Workstation workstation) throws IOException {
    if (workstation.isIndexLost || !workstation.hasEstablishedIndex) {
      return;
    }
    context.world.traceMessage(workstation.name + " is backed up in parts");
    SimulatedNode node = workstation.device.getNode();
    SimulatedNode.Snapshot state = context.drawChance(0.5) ? node.takeSnapshot() : null;
    boolean includesWorkingCopy = state == null || context.drawChance(0.5);
    Action restoreWorkingCopy = includesWorkingCopy ? backUpWorkingCopy(workstation) : () -> {};
    injector.recoverLater(() -> {
      // An index beside a root without a marker looks like an unmounted disk, which stops the
      // folder.
      if (workstation.isAccessible()
          && (includesWorkingCopy
              || workstation.disk.listRecursively().keySet().stream()
                  .anyMatch(path -> path.startsWith(PathKeys.METADATA_DIRECTORY + "/root-")))) {
        workstation.finishApplications();
        if (state != null || context.drawChance(0.5)) {
          node.crashNode();
        }
        restoreWorkingCopy.run();
        recordIndexLoss(workstation);
        if (state != null) {
          context.world.traceMessage(workstation.name + " restores its state");
          node.restoreStores(state);
        } else if (workstation.device.isRunning()) {
          // Otherwise a backup without files would restart the device in a later, required wait.
          workstation.checks.startWait(false, () -> {});
        }
      }
    });
  }

  /** Returns the action that restores the backup. */
  private Action backUpWorkingCopy(Workstation workstation) throws IOException {
    SimulatedDisk.Snapshot image = workstation.disk.takeSnapshot();
    FileBackup files = new FileBackup(workstation.disk);
    List<Write> queued = context.history.listUnacknowledged(workstation.name);
    boolean isImage = context.drawChance(0.3);
    boolean isWhole = context.drawChance(0.5);
    boolean keepsTimestamps = context.drawChance(0.5);
    return () -> {
      if (isImage) {
        // The simulated disk would lose its watches without an event.
        workstation.device.getNode().crashNode();
      }
      context.world.traceMessage(
          "%s restores its working copy; image %s, whole %s, timestamps %s"
              .formatted(workstation.name, isImage, isWhole, keepsTimestamps));
      workstation.runStep(() -> {
        if (isImage) {
          workstation.disk.restoreSnapshot(image);
          return;
        }
        if (isWhole) {
          workstation.deleteAllEntries();
        }
        if (!keepsTimestamps && !isWhole) {
          // Writing the same bytes to a file is indistinguishable from a touch.
          for (String path : files.listFilePaths()) {
            workstation.editor.recordAction(EntryActions.Kind.TOUCH_FILE, path);
          }
        }
        files.restoreFiles(keepsTimestamps);
        context.ignoreActions.deleteUncoveredSecrets(workstation);
      });
      inheritWrites(workstation, queued);
      if (isImage || isWhole) {
        // The orphans of an earlier index went with the private directory.
        workstation.displacedWrites.clear();
      }
      Set<VersionKey> shown =
          WorkingCopyReader.collectKeys(workstation.reader.listVersions(_ -> true));
      for (Write write : context.history.listUnacknowledged(workstation.name)) {
        write.isOptional |= !shown.contains(write.getKey());
      }
    };
  }

  private void cloneDevice(Workstation workstation) {
    if (!workstation.isIndexLost && context.workstations.size() < MAX_WORKSTATION_COUNT) {
      Workstation clone = new Workstation(context, context.cluster.cloneDevice(workstation.device));
      inheritWrites(clone, context.history.listUnacknowledged(workstation.name));
      inheritWrites(clone, workstation.inheritedWrites);
      clone.removedDirectories.addAll(workstation.removedDirectories);
      clone.entryActions.addActions(workstation.entryActions);
      clone.unobservedSaves.inheritLoads(workstation.unobservedSaves);
      clone.restrictedSequence = workstation.restrictedSequence;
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
