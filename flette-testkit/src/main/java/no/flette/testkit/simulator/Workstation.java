package no.flette.testkit.simulator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.DeviceApi;
import no.flette.device.work.BlockedPath;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.WorkingCopyReader.ShownVersion;

/** One device's machine during a run, and the state that its user and its faults share. */
final class Workstation {
  final SimulatedDevice device;
  final String name;
  final SimulatedDisk disk;
  final Supervisor supervisor;
  final WorkingCopyReader reader;
  final RecordedEditor editor;
  final ApplicationSaves saves;
  final DeviceChecks checks;
  final SimulatedUser user;
  final UnobservedSaves unobservedSaves;

  /**
   * By path, when an application last held the file open for writing; the maximum while it does.
   */
  final Map<String, Long> writeHandleSequences = new HashMap<>();

  /**
   * The writes that were still queued in the image that this machine was cloned or restored from.
   */
  final List<Write> inheritedWrites = new ArrayList<>();

  /** By path, when the device last published a record. */
  final Map<String, Long> publishedSequences = new HashMap<>();

  /** The saves that were not in the working copy when the index was lost. */
  final List<Write> displacedWrites = new ArrayList<>();

  /** The directories that a user has deleted or renamed on this disk. */
  final Set<String> removedDirectories = new HashSet<>();

  /** The withheld files that the user has released. */
  final Set<String> releasedPaths = new HashSet<>();

  /** The deleted directories whose inode and birth time a new one can have. */
  final Set<String> ambiguousDirectories = new HashSet<>();

  final EntryActions entryActions = new EntryActions();

  /** When the device lost write access; 0 once it has synced after learning of the next grant. */
  long restrictedSequence;

  /** When the user last changed anything. */
  long lastActionSequence;

  /** When the index was last wiped or restored. The device has forgotten older commits. */
  long indexResetSequence;

  /** When the working copy was last inaccessible; the maximum while it is. */
  long inaccessibleSequence;

  /** Whether the index was lost and the device has not caught up since. */
  boolean isIndexLost;

  /** Whether a wait has completed on the current index, which no crash may then discard. */
  boolean hasEstablishedIndex;

  /** When the last wait was called that has acknowledged all earlier writes. */
  long acknowledgedSequence;

  boolean isResolving;
  boolean hasWatcherFaults;
  boolean hasCoarseTimestamps;

  /** The former selections, until a wait shows that a scan under the present one is durable. */
  final Set<SelectedPaths> formerSelections = new HashSet<>();

  /** Whether the running process has scanned under the present selection, and read every change. */
  private boolean hasScanned;

  private boolean isObserving;
  private SelectedPaths selection = SelectedPaths.ALL;
  private long lastUnsyncedSequence;

  private final RunContext context;

  /** By path, when an application last had the document open; the maximum while it does. */
  private final Map<String, Long> busySequences = new HashMap<>();

  private final List<Continuation> continuations = new ArrayList<>();

  private static final class Continuation {
    final SimulatedDisk.Action action;

    Continuation(SimulatedDisk.Action action) {
      this.action = action;
    }
  }

  Workstation(RunContext context, SimulatedDevice device) {
    this.context = context;
    this.device = device;
    name = device.toString();
    disk = device.getDisk();
    supervisor = new Supervisor(context, device);
    reader =
        new WorkingCopyReader(
            device, context.history, context.contents, context.republishableCopyNames);
    editor = new RecordedEditor(context, this);
    saves = new ApplicationSaves(context, this);
    checks = new DeviceChecks(context, this);
    user = new SimulatedUser(context, this);
    device.getNode().addExitListener(() -> isResolving = false);
    device.getNode().addExitListener(this::recordLostEvents);
    device.getNode().addExitListener(this::recordLostSources);
    device.getNode().addExitListener(this::forgetScan);
    device.getNode().addExitListener(() -> isObserving = false);
    unobservedSaves =
        new UnobservedSaves(
            context.history, device.getNode().getFileSystemProfile() != FileSystemProfile.LINUX);
    device.getNode().addExitListener(() -> unobservedSaves.recordExit(acknowledgedSequence));
    context.workstations.add(this);
  }

  /** Returns whether the daemon runs, and has no stop left to catch up with. */
  boolean isObserving() {
    isObserving |=
        !editor.isRacing() && device.isRunning() && device.getProgram().awaitFirstScans().isDone();
    return isObserving;
  }

  boolean isAccessible() {
    return inaccessibleSequence != Long.MAX_VALUE;
  }

  /** Once they are collected, a clone's records look like those that followed a disk image. */
  boolean hasClone() {
    return context.workstations.stream()
        .anyMatch(other ->
            !other.equals(this) && other.device.getDeviceName().equals(device.getDeviceName()));
  }

  boolean isSelective() {
    return !selection.equals(SelectedPaths.ALL);
  }

  /** Returns whether the device keeps {@code path} under each name that it may have. */
  boolean isSelected(String path) {
    return isSelected(path, selection);
  }

  /** A restored or cloned device can have any earlier action queued, until a wait completes. */
  EntryActions selectQueuedActions() {
    return entryActions.selectQueuedActions(indexResetSequence);
  }

  /** Returns whether the present or a recent selection omits {@code path} under any name. */
  boolean mayBeUnselected(String path) {
    return !isSelected(path)
        || !formerSelections.stream().allMatch(former -> isSelected(path, former));
  }

  private boolean isSelected(String path, SelectedPaths paths) {
    return paths.equals(SelectedPaths.ALL)
        || context.history.renames.listConnectedPaths(path).stream().allMatch(paths::containsPath);
  }

  /**
   * Returns whether the device must neither update nor remove {@code path}, and reports that. Its
   * files are checked once the device selects everything.
   */
  boolean isOutsideUnmatchedInclude(String path) {
    return selection.isIncluded()
        && !selection.containsPath(path)
        && device.getFolderStatus().problems().stream()
            .anyMatch(problem -> problem.contains("matches the included path"));
  }

  /** Restarts the daemon with {@code newSelection}, as the command does. */
  void changeSelection(SelectedPaths newSelection) {
    if (!newSelection.equals(selection)) {
      context.world.traceMessage(name + " selects " + newSelection);
      formerSelections.add(selection);
      selection = newSelection;
      editor.recordUnselectedMoves();
      excuseHiddenDeletes();
      device.setConfig(selection.toConfig());
      device.getNode().crashNode();
    }
  }

  /**
   * Removing a file is no delete while it is excluded, ignored or read-only. A device that has not
   * scanned in between cannot know whether a file went before or after that began.
   */
  void excuseHiddenDeletes() {
    for (Write write : context.history.listUnacknowledged(name)) {
      if (write.isDelete()
          && (restrictedSequence > 0
              || !isSelected(write.path)
              || !(hasScanned
                  || formerSelections.stream().allMatch(former -> isSelected(write.path, former)))
              || context.ignoreActions.mayBeIgnored(write.path))) {
        context.history.markOptional(write);
      }
    }
  }

  /**
   * Ends the effect of the former selections if the first scan is complete. Call between events.
   */
  void observeFirstScan() {
    if (!hasScanned
        && !formerSelections.isEmpty()
        && device.isRunning()
        && device.getProgram().awaitFirstScans().isDone()) {
      DeviceApi.FolderStatus status = device.getFolderStatus();
      hasScanned =
          status.queuedCount() + status.downloadCount() + status.blockedCount() == 0
              && status.problems().isEmpty();
    }
  }

  /** A crash can undo what the scan has written to the index. */
  private void forgetScan() {
    hasScanned = false;
    if (!formerSelections.isEmpty()) {
      excuseHiddenDeletes();
    }
  }

  /** Records that the device may have no watcher events for its unacknowledged renames. */
  void recordLostEvents() {
    if (!hasInodeNumbers()) {
      for (Write write : context.history.listUnacknowledged(name)) {
        if (write.rename != null) {
          write.rename.isUntraceable = true;
        }
      }
    }
  }

  private void recordLostSources() {
    for (Write write : context.history.listUnacknowledged(name)) {
      if (write.rename != null
          && !write.rename.isDirectory
          && RenameRules.renamesUnrecordedSave(write)) {
        write.rename.isUntraceable = true;
      }
    }
  }

  boolean hasInodeNumbers() {
    return disk.listRecursively().values().stream().anyMatch(stat -> stat.inode() != 0);
  }

  boolean isBusy(String path) {
    return wasBusySince(path, Long.MAX_VALUE - 1);
  }

  boolean wasBusySince(String path, long sequence) {
    return busySequences.entrySet().stream()
        .anyMatch(busy -> busy.getValue() > sequence && Oracle.areRelated(busy.getKey(), path));
  }

  boolean wasOpenSince(String path, long sequence) {
    return writeHandleSequences.getOrDefault(path, 0L) > sequence;
  }

  void setBusy(String path, boolean isBusy) {
    context.history.markRenamesAmbiguous(name, path);
    busySequences.put(path, isBusy ? Long.MAX_VALUE : context.history.advanceSequence());
  }

  boolean hasRunningApplications() {
    return !continuations.isEmpty();
  }

  /** Runs one step of an application that syncs what it saves. */
  void runStep(SimulatedDisk.Action action) throws IOException {
    lastActionSequence = context.history.advanceSequence();
    disk.runWithUnlimitedSpace(() -> disk.runDurably(action));
    if (hasWatcherFaults || !device.isRunning()) {
      recordLostEvents();
    }
  }

  /** Runs a save without a sync. Once the device has acknowledged it, it must be durable anyway. */
  void runUnsyncedStep(SimulatedDisk.Action action) throws IOException {
    lastActionSequence = context.history.advanceSequence();
    disk.runWithUnlimitedSpace(action);
    lastUnsyncedSequence = context.history.advanceSequence();
  }

  /** Runs the next step of an application after at most {@code maxSeconds}. */
  void continueLater(double maxSeconds, SimulatedDisk.Action action) {
    Continuation continuation = new Continuation(action);
    continuations.add(continuation);
    context.scheduleAction(
        context.sampleDuration(0.0001, maxSeconds),
        () -> {
          if (continuations.remove(continuation)) {
            runStep(action);
          }
        });
  }

  /** Completes all saves and closes all documents, so that any torn file is the product's fault. */
  void finishApplications() throws IOException {
    while (!continuations.isEmpty()) {
      runStep(continuations.removeFirst().action);
    }
  }

  /** Runs {@code action} on the device's event loop, if the device is running. */
  void runOnDevice(SimulatedDisk.Action action) {
    if (device.isRunning()) {
      device.getEnvironment().scheduler().execute(() -> RunContext.runAction(action));
    }
  }

  List<BlockedPath> listWithheldPaths() {
    return device.getFolderStatus().blocked().stream()
        .filter(blocked -> blocked.kind() == BlockedPath.Kind.WITHHELD)
        .toList();
  }

  /** Releases the withheld files, after checking that each may be withheld. */
  void publishWithheldFiles() {
    runOnDevice(() -> {
      List<BlockedPath> withheld = listWithheldPaths();
      withheld.forEach(checks::checkWithheldPath);
      if (!withheld.isEmpty()) {
        context.world.traceMessage(name + " releases its withheld files");
        List<String> paths = withheld.stream().map(BlockedPath::path).toList();
        releasedPaths.addAll(paths);
        reader.listVersions(_ -> true).stream()
            .filter(file -> paths.contains(file.diskPath()))
            .forEach(this::excuseCollectedVersion);
        device
            .getEnvironment()
            .scheduler()
            .observeFuture(
                device.getProgram().releaseWithheldFiles(SimulatedCluster.FOLDER, true), _ -> {});
      }
    });
  }

  /** Lets a device publish {@code file} again if the grid may have collected its version. */
  void excuseCollectedVersion(ShownVersion file) {
    for (Write version : context.history.findVersions(file.key())) {
      if (context.history.mayBeCollected(version, context.scenario.retention())) {
        version.isRepeatable = true;
        context.republishableCopyNames.add(PathKeys.getName(file.diskPath()));
      }
    }
  }

  void setTrafficPaused(boolean isPaused) {
    runOnDevice(() -> {
      if (device.getProgram().getStatus().isPaused() != isPaused) {
        context.world.traceMessage(name + " sets paused to " + isPaused);
        device
            .getEnvironment()
            .scheduler()
            .observeFuture(device.getProgram().setPaused(isPaused), _ -> {});
      }
    });
  }

  /** Empties the root, including the private directory. */
  void deleteAllEntries() throws IOException {
    for (var entry : disk.listDirectory("")) {
      disk.deleteRecursively(entry.name());
    }
  }

  void printState() {
    context.world.printTrace(name + (device.isRunning() ? ": " + device.getFolderStatus() : ""));
    disk.listRecursively()
        .forEach((path, stat) -> {
          if (stat.size() > 0 || !SimulatedDevice.isPrivatePath(path)) {
            context.world.printTrace("  " + path + " " + stat.type() + " " + stat.size());
          }
        });
  }

  void losePower() throws IOException {
    finishApplications();
    if (lastUnsyncedSequence > acknowledgedSequence) {
      // No device can protect a save that it has not captured yet.
      disk.syncAll();
      lastUnsyncedSequence = 0;
    }
    device.getNode().losePower();
  }
}
