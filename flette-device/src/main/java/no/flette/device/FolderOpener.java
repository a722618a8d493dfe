package no.flette.device;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.device.disk.DisplacedName;
import no.flette.device.disk.MarkerNames;
import no.flette.device.disk.Orphans;
import no.flette.device.disk.PrivateArea;
import no.flette.device.disk.RestoredBackupException;
import no.flette.device.disk.RootEvidence;
import no.flette.device.disk.RootMarker;
import no.flette.device.disk.SharedFileSystem;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.filter.IgnoreStateFile;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IgnoreTable;
import no.flette.device.index.IndexMetadata;
import no.flette.device.index.SpooledFile;
import no.flette.device.recovery.MarkerRotation;
import no.flette.device.recovery.RestoreCompletion;
import no.flette.device.recovery.SpoolLog;
import no.flette.grid.trust.FolderAccess;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import org.slf4j.LoggerFactory;

/** Ties a folder's index to its root before anything is scanned or installed. */
final class FolderOpener {
  private final Environment environment;
  private final Scheduler scheduler;
  private final FileSystem root;
  private final FolderAccess folder;
  private final FolderIndex index;
  private final IndexMetadata metadata;

  FolderOpener(Environment environment, FileSystem root, FolderAccess folder, FolderIndex index) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.root = root;
    this.folder = folder;
    this.index = index;
    this.metadata = index.getMetadata();
  }

  /**
   * Verifies and rotates the root marker, and resets an index that does not describe the root.
   * Fails, changing nothing, if the root is not there.
   *
   * @param onDelay receives the reason if the opening has to wait
   */
  CompletableFuture<WorkingCopy> openWorkingCopy(Consumer<String> onDelay) {
    return readEvidence()
        .thenCompose(evidence -> {
          Optional<String> sign = evidence.findRestoreSign(metadata);
          if (sign.isEmpty() || metadata.getRootMarkers().isEmpty()) {
            return attachRoot(evidence, sign.isPresent());
          }
          LoggerFactory.getLogger(FolderOpener.class)
              .warn(
                  "folder {}: rebuilding the index after a restore: {}", folder.name(), sign.get());
          if (evidence.isNewerThan(metadata)) {
            return attachRoot(evidence, true);
          }
          onDelay.accept("a backup was restored; syncing resumes when its files stop changing");
          return RestoreCompletion.awaitCompletion(environment, root)
              .thenCompose(_ -> readEvidence())
              .thenCompose(restored ->
                  attachRoot(
                      restored, restored.identity() != null || !restored.markerNames().isEmpty()));
        });
  }

  /**
   * An interrupted run can leave a volatile rename. The index is about to forget the name before
   * that rename, so a power loss must not bring it back.
   */
  private CompletableFuture<RootEvidence> readEvidence() {
    return scheduler.offloadWork(
        Lane.INTERACTIVE,
        () -> {
          RootEvidence evidence = RootMarker.readEvidence(root, folder.id());
          if (!evidence.markerNames().isEmpty()) {
            root.syncPaths(List.of(PathKeys.METADATA_DIRECTORY));
          }
          return evidence;
        });
  }

  private CompletableFuture<WorkingCopy> attachRoot(RootEvidence evidence, boolean isRestored) {
    // An index that has recorded no file cannot take an empty root for a delete.
    if (!isRestored
        && evidence.markerNames().isEmpty()
        && !index.listEntriesAfter("", 1).isEmpty()) {
      return CompletableFuture.failedFuture(RootMarker.createMissingError());
    }
    if (!isRestored && !evidence.markerNames().isEmpty()) {
      return rotateMarker(evidence, true, List.of());
    }
    return scheduler
        .offloadWork(Lane.INTERACTIVE, () -> SpoolLog.readFiles(root))
        .thenCompose(loggedFiles -> rotateMarker(evidence, false, loggedFiles));
  }

  /** Resets the index unless {@code isKnown}, and then gives the root a new marker. */
  private CompletableFuture<WorkingCopy> rotateMarker(
      RootEvidence evidence, boolean isKnown, List<SpooledFile> loggedFiles) {
    String newName =
        MarkerNames.createName(
            folder.id(),
            Stream.concat(evidence.markerNames().stream(), metadata.getRootMarkers().stream())
                .toList(),
            environment.random());
    List<String> delayedPaths =
        index.getJournal().listDelayed().stream().map(SpooledFile::spoolPath).toList();
    if (!isKnown) {

      boolean isCurrentCopy = index.hasOriginalStore() && evidence.isCurrentCopyOf(metadata);
      boolean isRootIntact =
          metadata.getRootMarkers().isEmpty()
              ? evidence.markerNames().size() == 1
              : evidence.isNewerThan(metadata);
      // A file that was saved during the failed attempts does not predate the rebuild.
      boolean isRetry =
          metadata.isRebuilding()
              && metadata.getRootIdentity() == null
              && !metadata.getRootMarkers().isEmpty();
      long startMillis =
          isRetry ? metadata.getRebuildStartMillis() : environment.clock().getWallMillis();
      boolean isJoin =
          isRetry
              ? metadata.isJoin()
              : metadata.getRootMarkers().isEmpty() && evidence.markerNames().isEmpty();
      List<SpooledFile> saves =
          isRetry || isCurrentCopy
              ? index.getJournal().listSpooled()
              : listUnpublishedSaves(evidence);
      if (saves.isEmpty() && isRootIntact) {
        saves = renumberFiles(loggedFiles);
      }
      index.resetIndex();
      metadata.startRebuild(isRootIntact, isCurrentCopy, isJoin, startMillis);
      adoptFiles(saves);
    }
    // A crash may leave either name on disk, so the index accepts both until the rename is durable.
    metadata.setRootMarkers(
        isKnown ? List.of(evidence.markerNames().getFirst(), newName) : List.of(newName));
    Set<String> usedPaths = new HashSet<>();
    index
        .getJournal()
        .listIntents()
        .forEach(intent ->
            Collections.addAll(usedPaths, intent.stagedPath(), DisplacedName.formatPath(intent)));
    index.getJournal().listSpooled().forEach(file -> usedPaths.add(file.spoolPath()));
    index
        .getJournal()
        .streamRetainedPages()
        .flatMap(List::stream)
        .forEach(file -> usedPaths.add(file.privatePath()));
    return index
        .getTransactions()
        .syncStore(Lane.INTERACTIVE)
        .thenCompose(_ -> restoreIgnoreState())
        .thenCompose(_ ->
            scheduler.offloadWork(
                Lane.INTERACTIVE,
                () -> {
                  Set<String> knownPaths = new HashSet<>(usedPaths);
                  knownPaths.addAll(delayedPaths);
                  if (!isKnown) {
                    // The delayed copies are of files that the restore wrote, and are deleted.
                    Orphans.preservePrivateArea(root, knownPaths, environment.random());
                  }
                  RootMarker marker =
                      new RootMarker(
                          root, folder.id(), evidence, isKnown, newName, this::stopDevice);
                  PrivateArea.prepareDirectories(root, isKnown ? knownPaths : usedPaths);
                  return SharedFileSystem.wrapWorkingCopy(
                      new WorkingCopy(root, environment.clock(), marker));
                }))
        .thenApply(workingCopy -> {
          RootMarker marker = workingCopy.marker();
          metadata.setRootMarkers(List.of(newName));
          metadata.setChangeCount(marker.getDurableChangeCount());
          metadata.setRootIdentity(marker.getIdentity());
          metadata.setMarkerBirthNanos(marker.getBirthNanos());
          new MarkerRotation(scheduler, index, marker).startRotations();
          return workingCopy;
        });
  }

  /** An index that was lost has neither the withheld paths nor the rules that were in force. */
  private CompletableFuture<Void> restoreIgnoreState() {
    IgnoreTable table = index.getIgnoreTable();
    if (!table.isEmpty() || !metadata.isRebuilding()) {
      return CompletableFuture.completedFuture(null);
    }
    return scheduler
        .offloadWork(Lane.INTERACTIVE, () -> IgnoreStateFile.readRows(root))
        .thenCompose(rows -> {
          try {
            table.importRows(rows);
            return CompletableFuture.<Void>completedFuture(null);
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  /**
   * Returns the spooled files that outlive a reset. Those of a restored index may have been
   * published and replaced since, so they become reported orphans instead.
   */
  private List<SpooledFile> listUnpublishedSaves(RootEvidence evidence) {
    List<SpooledFile> files = index.getJournal().listSpooled();
    if (metadata.getRootMarkers().isEmpty()) {
      // They were salvaged from a damaged index, and precede the files in the working copy.
      return files;
    }
    // A restored file is no successor of a spooled save, so each becomes a concurrent version.
    return evidence.isOlderThan(metadata)
        ? files.stream()
            .map(file -> file.removal() != null ? file : file.withDisplacedBase(DotSet.EMPTY))
            .toList()
        : List.of();
  }

  /**
   * Returns {@code loggedFiles} with sequence numbers that no commit of a restored index names.
   * Omits the displaced files, which may still be open and are recovered from the orphans.
   */
  private List<SpooledFile> renumberFiles(List<SpooledFile> loggedFiles) {
    long offset =
        index.getJournal().listCommittedSequences().stream()
            .mapToLong(sequence -> sequence + 1)
            .max()
            .orElse(0);
    return loggedFiles.stream()
        .filter(file -> DisplacedName.parseSuffix(file.spoolPath()) == null)
        .map(file -> file.withSequence(offset + file.sequence()))
        .toList();
  }

  private void adoptFiles(List<SpooledFile> files) {
    Set<Long> committedSequences = index.getJournal().listCommittedSequences();
    for (SpooledFile file : files) {
      index.getJournal().putSpooled(file);
      if (file.displacedBase() == null && !committedSequences.contains(file.sequence())) {
        index.getJournal().getUnverifiedSaves().addFile(file);
      }
    }
  }

  /** Folders share transfers that cannot be cancelled one by one, so the whole device restarts. */
  private void stopDevice(RestoredBackupException error) {
    scheduler.execute(() -> {
      throw new UncheckedIOException(error);
    });
  }
}
