package no.flette.testkit.simulator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.PathKeys;
import no.flette.device.BlockedPathsException;
import no.flette.device.DeviceApi;
import no.flette.device.work.BlockedPath;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.Violation.Invariant;
import no.flette.testkit.simulator.WorkingCopyReader.Role;
import no.flette.testkit.simulator.WorkingCopyReader.ShownVersion;

/** Collects what one device claims and shows, and submits it to the oracle. */
final class DeviceChecks {
  private final RunContext context;
  private final Workstation workstation;

  DeviceChecks(RunContext context, Workstation workstation) {
    this.context = context;
    this.workstation = workstation;
  }

  /** Calls {@code awaitSynced} or {@code awaitAcknowledged}, and checks the claim on completion. */
  void startWait(boolean isSynced, Runnable onCompletion) {
    workstation.runOnDevice(() -> {
      long callSequence = context.history.advanceSequence();
      String label = workstation.name + (isSynced ? " awaitSynced@" : " awaitAcknowledged@");
      context.world.traceMessage(label + callSequence + " starts");
      boolean hasWriteAccess = context.access.hasWriteAccess(workstation);
      DeviceApi api = workstation.device.getProgram();
      CompletableFuture<Void> wait = isSynced ? api.awaitSynced() : api.awaitAcknowledged();
      Consumer<List<BlockedPath>> complete =
          unreadable -> {
            context.world.traceMessage(
                label + callSequence + " completes; unreadable " + unreadable);
            RunContext.runAction(() -> completeWait(callSequence, isSynced, unreadable));
          };
      workstation
          .device
          .getEnvironment()
          .scheduler()
          .observeFuture(
              wait,
              _ -> {
                complete.accept(List.of());
                if (isSynced && hasWriteAccess && workstation.restrictedSequence < callSequence) {
                  workstation.restrictedSequence = 0;
                }
                onCompletion.run();
              },
              error -> {
                if (error instanceof BlockedPathsException failure) {
                  complete.accept(failure.getPaths());
                } else {
                  context.world.traceMessage(label + callSequence + " fails: " + error);
                }
              });
    });
  }

  /** Runs the checks that hold at every instant. */
  void checkSafety() throws IOException {
    if (!workstation.isAccessible()) {
      return;
    }
    workstation.observeFirstScan();
    // Listing the versions checks that a user saved each of them.
    listIdleVersions();
    List<Integer> contentIds = workstation.reader.listAllContentIds();
    context.oracle.checkLocalBytesKept(
        workstation.name,
        context.wire.getLastPublishedSequence(workstation.name),
        key ->
            contentIds.contains(key.contentId())
                || isKnownElsewhere(key)
                || isPublishedByClone(key));
    if (workstation.device.isRunning()) {
      if (workstation.hasEstablishedIndex && workstation.device.isAdopting()) {
        throw new Violation(
            Invariant.P2_REPLACED, workstation.name + " discarded the bases in its index");
      }
      workstation.listWithheldPaths().forEach(this::checkWithheldPath);
      for (DeviceApi.Conflict conflict : workstation.device.listConflicts()) {
        context.oracle.checkConflictIsConcurrent(workstation.name, identifyBySize(conflict));
      }
    }
  }

  /** Waits until this new device shows everything acknowledged. */
  void awaitAcknowledgedVersions(SimulatedDisk.Action safetyCheck) throws IOException {
    context.waitUntilPasses(
        () -> context.oracle.checkAcknowledgedReadable(workstation.name, listShownKeys()),
        safetyCheck);
  }

  /**
   * A device may withhold a file that was ignored until its rule was lost, and one that predates a
   * join and is older than the history.
   */
  void checkWithheldPath(BlockedPath withheld) {
    if (!(withheld.reason().contains(IgnoreActions.FILE_NAME)
        ? context.ignoreActions.mayBeUncovered(withheld.path())
        : context.scenario.hasShortRetention())) {
      throw new Violation(Invariant.P6_INTACT, workstation.name + " withholds " + withheld);
    }
  }

  void checkIdle() {
    if (!workstation.device.isRunning()) {
      throw new Violation(Invariant.P5_VISIBLE, workstation.name + " is not running");
    }
    DeviceApi.FolderStatus status = workstation.device.getFolderStatus();
    if (status.queuedCount() + status.downloadCount() + status.blockedCount() > 0) {
      throw new Violation(Invariant.P5_VISIBLE, workstation.name + " is not idle: " + status);
    }
  }

  /** Checks a device that has nothing left to do, and returns what all devices must agree on. */
  Set<String> checkConverged() throws IOException {
    checkIdle();
    List<ShownVersion> shown = new ArrayList<>(listIdleVersions());
    Set<VersionKey> keys = WorkingCopyReader.collectKeys(shown);
    context.oracle.checkConverged(workstation.name, keys, workstation::isSelected);
    if (!workstation.isSelective()) {
      checkOrphans(workstation.device.getFolderStatus(), keys);
    }
    Set<String> summary = new TreeSet<>();
    shown.replaceAll(file -> isRepublishedCopy(file) ? file.toOrdinaryFile() : file);
    checkConflictFlags(shown);
    for (ShownVersion version : shown) {
      VersionKey published = new VersionKey(version.publishedPath(), version.key().contentId());
      if ((!summary.add(published.toString()) || version.role() == Role.INCOMING_COPY)
          && !workstation.isOutsideUnmatchedInclude(version.publishedPath())) {
        throw new Violation(Invariant.P2_REPLACED, workstation.name + " has surplus " + version);
      }
    }
    for (Map.Entry<String, FileStat> entry : workstation.device.listEntries().entrySet()) {
      String prefix = entry.getKey() + "/";
      if (entry.getValue().type() == FileStat.Type.DIRECTORY
          && context.applicationPaths.stream().noneMatch(path -> path.startsWith(prefix))) {
        summary.add(prefix);
      }
    }
    return summary;
  }

  private Set<VersionKey> listShownKeys() throws IOException {
    return WorkingCopyReader.collectKeys(workstation.reader.listVersions(_ -> true));
  }

  /** A wait does not cover a file that a later change of the ignore rules releases. */
  private boolean mayHaveReleasedFile(long callSequence) {
    return workstation.publishedSequences.entrySet().stream()
        .anyMatch(published ->
            published.getValue() > callSequence
                && context.ignoreActions.mayBeIgnored(published.getKey()));
  }

  private void completeWait(long callSequence, boolean isSynced, List<BlockedPath> unreadable)
      throws IOException {
    if (workstation.inaccessibleSequence > callSequence) {
      // A wait reports what the device cannot read as blocked, and does not cover it.
      return;
    }
    workstation.hasEstablishedIndex = true;
    workstation.formerSelections.clear();
    // Commits sent after the call can hold later changes only if the user made some, or if they
    // have a path that the wait names as not saved.
    long coveredSequence =
        workstation.lastActionSequence > callSequence
                || workstation.isResolving
                || mayHaveReleasedFile(callSequence)
                || unreadable.stream()
                    .anyMatch(b ->
                        workstation.publishedSequences.getOrDefault(b.path(), 0L) > callSequence)
            ? callSequence
            : Long.MAX_VALUE;
    context.wire.checkAcknowledged(
        workstation.name, workstation.indexResetSequence, coveredSequence);
    // A formerly ignored file fails no wait. Only a write that predates the index may be withheld.
    List<String> withheldPaths =
        workstation.device.getProgram().listWithheldPaths(SimulatedCluster.FOLDER);
    context.acknowledgedCount +=
        context.history.acknowledgeOperations(
            workstation.name,
            write ->
                write.completedSequence < callSequence
                    && !((write.isRepeatable || write.precedesIndex)
                        && withheldPaths.contains(write.path))
                    && !workstation.wasOpenSince(write.path, callSequence)
                    && !context.ignoreActions.mayBeIgnored(write.path)
                    && unreadable.stream()
                        .noneMatch(b -> b.path().isEmpty() || write.mayBeQueuedAt(b.path())));
    if (context.history.listUnacknowledged(workstation.name).isEmpty()) {
      workstation.acknowledgedSequence = Math.max(workstation.acknowledgedSequence, callSequence);
    }
    if (unreadable.isEmpty()) {
      workstation.entryActions.acknowledgeActions(
          callSequence, context.ignoreActions::mayBeIgnored);
    }
    if (isSynced
        && unreadable.isEmpty()
        && workstation.device.getFolderStatus().blockedCount() == 0) {
      context.oracle.checkSynced(
          workstation.name,
          WorkingCopyReader.collectKeys(listIdleVersions()),
          callSequence,
          path ->
              workstation.wasBusySince(path, callSequence)
                  || !workstation.isSelected(path)
                  || context.ignoreActions.mayBeIgnored(path));
      workstation.isIndexLost = false;
    }
  }

  /** Returns whether {@code file} has the name of a copy, but is an ordinary file. */
  boolean isRepublishedCopy(ShownVersion file) {
    return !file.diskPath().equals(file.key().path())
        && context.republishableCopyNames.contains(PathKeys.getName(file.diskPath()))
        && workstation.device.listConflicts().stream()
            .filter(conflict -> conflict.path().equals(file.publishedPath()))
            .flatMap(conflict -> conflict.versions().stream())
            .noneMatch(version -> version.file().equals(file.diskPath()));
  }

  /** Every orphan is reported, and a displaced save is either published or an orphan. */
  private void checkOrphans(DeviceApi.FolderStatus status, Set<VersionKey> shown)
      throws IOException {
    Set<Integer> contentIds = new HashSet<>();
    for (String path : workstation.device.listOrphanPaths()) {
      String directoryName = path.split("/", -1)[1];
      if (status.problems().stream().noneMatch(problem -> problem.contains(directoryName))) {
        throw new Violation(Invariant.P6_INTACT, workstation.name + " does not report " + path);
      }
      contentIds.add(workstation.reader.identifyContent(path));
    }
    for (Write write : workstation.displacedWrites) {
      if (!contentIds.contains(write.contentId) && !context.oracle.isAccountedFor(write, shown)) {
        throw new Violation(Invariant.P6_INTACT, workstation.name + " dropped displaced " + write);
      }
    }
  }

  private boolean isPublishedByClone(VersionKey key) {
    return context.workstations.stream()
        .anyMatch(clone ->
            clone.inheritedWrites.stream()
                .anyMatch(write ->
                    write.getKey().equals(key)
                        && clone.publishedSequences.getOrDefault(key.path(), 0L) > write.sequence));
  }

  /** A rename or a resolve reuses a content that another write may have put on the grid. */
  private boolean isKnownElsewhere(VersionKey key) {
    return context.history.getWrites().stream().filter(w -> w.contentId == key.contentId()).count()
        > 1;
  }

  private List<ShownVersion> listIdleVersions() throws IOException {
    return workstation.reader.listVersions(
        path -> !workstation.wasOpenSince(path, Long.MAX_VALUE - 1));
  }

  private void checkConflictFlags(List<ShownVersion> shown) throws IOException {
    Set<String> expected = new TreeSet<>();
    for (ShownVersion version : shown) {
      if (version.role() == Role.CONFLICT_COPY && workstation.isSelected(version.publishedPath())) {
        expected.add(version.publishedPath());
        if (workstation.disk.statPath(version.publishedPath()) == null) {
          throw new Violation(
              Invariant.P3_CONCURRENT_KEPT, workstation.name + " has only a copy: " + version);
        }
      }
    }
    Set<String> flagged = new TreeSet<>();
    workstation.device.listConflicts().forEach(conflict -> flagged.add(conflict.path()));
    // A conflict outside the selection is listed, but has no files.
    flagged.removeIf(path -> !workstation.isSelected(path));
    if (!flagged.equals(expected)) {
      throw new Violation(
          Invariant.P3_CONCURRENT_KEPT,
          workstation.name + " flags " + flagged + " but has conflict copies of " + expected);
    }
  }

  /** The files may lag behind the listing, so a sibling is identified by a size that is unique. */
  private List<VersionKey> identifyBySize(DeviceApi.Conflict conflict) {
    List<VersionKey> keys = new ArrayList<>();
    for (DeviceApi.ConflictVersion version : conflict.versions()) {
      List<Write> candidates =
          context.history.getWrites().stream()
              .filter(write -> context.contents.getBytes(write.contentId).length == version.size())
              .filter(write -> context.history.renames.canAppearAt(write, conflict.path()))
              .toList();
      if (candidates.size() == 1 && version.size() > 0) {
        keys.add(new VersionKey(conflict.path(), candidates.getFirst().contentId));
      }
    }
    return keys;
  }
}
