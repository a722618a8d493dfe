package no.flette.device;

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
import no.flette.device.disk.ProtectedFiles;
import no.flette.device.disk.RestoredBackupException;
import no.flette.device.disk.RootEvidence;
import no.flette.device.disk.RootMarker;
import no.flette.device.disk.SharedFileSystem;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.PreviousIndex;
import no.flette.device.index.merged.IndexMetadata;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.journal.RecoveryJournal;
import no.flette.device.journal.StoredJournal;
import no.flette.device.recovery.EmptiedRootCheck;
import no.flette.device.recovery.LegacyLogs;
import no.flette.device.recovery.MarkerRotation;
import no.flette.device.recovery.PreviousDocuments;
import no.flette.device.recovery.PreviousState;
import no.flette.device.recovery.RestoreCompletion;
import no.flette.device.recovery.RestoredEntries;
import no.flette.device.recovery.RootTraits;
import no.flette.grid.trust.FolderAccess;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Ties a folder's index to its root before anything is scanned or installed. */
final class FolderOpener {
  /** The {@code entries} that were listed after {@code evidence} was read. */
  private record Listing(RootEvidence evidence, RestoredEntries entries) {}

  private final Environment environment;
  private final Scheduler scheduler;
  private final FileSystem root;
  private final FolderAccess folder;
  private final String deviceName;
  private final FolderIndex index;
  private final IndexMetadata metadata;
  private final RecoveryJournal journal;
  private @Nullable Listing listing;

  FolderOpener(
      Environment environment,
      FileSystem root,
      FolderAccess folder,
      String deviceName,
      FolderIndex index,
      RecoveryJournal journal) {
    this.journal = journal;
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.root = root;
    this.folder = folder;
    this.deviceName = deviceName;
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
          if (evidence.isNewerThan(metadata.getRootBinding())) {
            return attachRoot(evidence, true);
          }
          onDelay.accept("a backup was restored; syncing resumes when its files stop changing");
          RestoredEntries entries = new RestoredEntries();
          listing = new Listing(evidence, entries);
          return RestoreCompletion.awaitCompletion(environment, root, entries)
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
    boolean isKnown = !isRestored && !evidence.markerNames().isEmpty() && !metadata.isRejected();
    return isKnown
        ? resumeIndex(evidence)
        : scheduler
            .offloadWork(Lane.INTERACTIVE, () -> StoredJournal.readJournal(root))
            .thenCompose(stored -> rebuildIndex(evidence, stored));
  }

  /** The journal must have the marker's next name before the rename, like the index. */
  private CompletableFuture<WorkingCopy> resumeIndex(RootEvidence evidence) {
    return importLegacyRecords()
        .thenCompose(_ -> new EmptiedRootCheck(scheduler, root, folder.name(), index).checkRoot())
        .thenCompose(_ -> journal.resumeMirroring())
        .thenCompose(
            _ -> rotateMarker(evidence, true, createMarkerName(evidence), listDelayedPaths()))
        .thenApply(this::startMaintenance);
  }

  /** The previous journal stays until the index durably has what the rebuild needs from it. */
  private CompletableFuture<WorkingCopy> rebuildIndex(
      RootEvidence evidence, @Nullable StoredJournal stored) {
    boolean isForeign =
        stored != null && stored.getRootBinding().isForeign(deviceName, metadata.getRootBinding());
    return (canKeepLog(evidence)
            ? index.clearLocalFiles(scheduler)
            : CompletableFuture.<Void>completedFuture(null))
        .thenCompose(_ ->
            scheduler.offloadWork(Lane.INTERACTIVE, () -> RootTraits.readTraits(root, folder.id())))
        .thenCompose(traits ->
            scheduler
                .offloadWork(
                    Lane.INTERACTIVE, () -> PreviousState.readState(root, stored, isForeign))
                .thenCompose(previous -> {
                  String newName = createMarkerName(evidence);
                  List<String> delayedPaths = listDelayedPaths();
                  boolean isOutdated = stored != null && stored.hasLostTransactions(evidence);
                  resetIndex(
                      evidence,
                      isOutdated ? previous.keepIgnoreRows() : previous,
                      traits,
                      stored != null && !isOutdated,
                      isForeign);
                  return rotateMarker(evidence, false, newName, delayedPaths);
                }))
        .thenCompose(workingCopy -> importDocuments(stored).thenApply(_ -> workingCopy))
        .thenCompose(workingCopy -> storeListing(evidence, stored).thenApply(_ -> workingCopy))
        .thenCompose(workingCopy ->
            journal
                .startMirroring()
                .thenCompose(_ -> syncListing())
                .thenApply(_ -> startMaintenance(workingCopy)));
  }

  /**
   * The files of a whole copy can be matched without the servers, so that later changes have their
   * bases.
   */
  private boolean canKeepLog(RootEvidence evidence) {
    return evidence.isCurrentCopyOf(metadata.getRootBinding())
        && !metadata.isRejected()
        && (metadata.hasKeptLog() || (!metadata.isRebuilding() && !metadata.isAwaitingLog()));
  }

  private CompletableFuture<Void> importDocuments(@Nullable StoredJournal stored) {
    return stored == null || !metadata.isJoin()
        ? CompletableFuture.completedFuture(null)
        : scheduler
            .offloadWork(Lane.INTERACTIVE, () -> PreviousDocuments.readDocuments(root, stored))
            .thenAccept(documents -> documents.storeRows(index.getJournal()));
  }

  private CompletableFuture<Void> storeListing(
      RootEvidence evidence, @Nullable StoredJournal stored) {
    Listing listed = listing;
    return listed == null || stored == null || stored.hasLostTransactions(evidence)
        ? CompletableFuture.completedFuture(null)
        : listed
            .entries()
            .storeRows(
                scheduler,
                stored,
                evidence.equals(listed.evidence())
                    && evidence.isCurrentCopyOf(stored.getRootBinding()),
                index);
  }

  /** After a crash, a new listing would lack the entries that have vanished since this one. */
  private CompletableFuture<Void> syncListing() {
    if (listing == null) {
      return CompletableFuture.completedFuture(null);
    }
    listing = null;
    return index.getTransactions().syncStore(Lane.INTERACTIVE);
  }

  /** An earlier release kept the records of an unfinished rebuild only in the working copy. */
  private CompletableFuture<Void> importLegacyRecords() {
    if (!metadata.isRebuilding()) {
      return CompletableFuture.completedFuture(null);
    }
    return scheduler
        .offloadWork(Lane.INTERACTIVE, () -> LegacyLogs.readState(root).index())
        .thenAccept(previous -> {
          if (previous.shownRecords().length > 0) {
            index.getJournal().setPreviousIndex(previous);
          }
        });
  }

  private WorkingCopy startMaintenance(WorkingCopy workingCopy) {
    new MarkerRotation(scheduler, index, workingCopy.marker()).startRotations();
    journal.startMaintenance(workingCopy);
    return workingCopy;
  }

  private String createMarkerName(RootEvidence evidence) {
    return MarkerNames.createName(
        folder.id(),
        Stream.concat(evidence.markerNames().stream(), metadata.getRootMarkers().stream()).toList(),
        environment.random());
  }

  private List<String> listDelayedPaths() {
    return index.getJournal().getQueueTable().listDelayed().stream()
        .map(SpooledFile::spoolPath)
        .toList();
  }

  /**
   * {@code hasWholeJournal} shows, beside a lost index, that the root is a copy: it was not
   * replayed. {@code isForeign} shows that it is the backup of another device.
   */
  private void resetIndex(
      RootEvidence evidence,
      PreviousState previous,
      RootTraits traits,
      boolean hasWholeJournal,
      boolean isForeign) {
    boolean isIndexLost = metadata.getRootMarkers().isEmpty();
    // The logs of earlier releases have no knowledge.
    DotSet knowledge =
        previous.index().knowledge().isEmpty()
                && evidence.isCurrentCopyOf(metadata.getRootBinding())
                && !metadata.isRebuilding()
            ? index.getKnowledge()
            : previous.index().knowledge();
    boolean isRejected = metadata.isRejected() && evidence.findRestoreSign(metadata).isEmpty();
    boolean isWholeCopy = evidence.isCurrentCopyOf(metadata.getRootBinding());
    boolean isCurrentCopy = isWholeCopy && index.hasOriginalStore();
    boolean isRootIntact =
        metadata.getRootMarkers().isEmpty()
            ? evidence.markerNames().size() == 1 && !hasWholeJournal
            : isRejected || evidence.isNewerThan(metadata.getRootBinding());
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
    if (canKeepLog(evidence)) {
      index.resetLocalState();
    } else {
      // The queue of an index that is older than the files lacks the changes that they have.
      index.resetIndex(
          /* keepsQueue= */ isRetry
              || isRejected
              || isWholeCopy
              || isForeign
              || (!metadata.getRootMarkers().isEmpty() && evidence.isOlderThan(metadata)));
    }
    metadata.startRebuild(isRootIntact, isCurrentCopy, isJoin, startMillis);

    if (isForeign) {
      metadata.markLaterRecords();
    }
    index
        .getJournal()
        .setPreviousIndex(
            new PreviousIndex(
                traits.appendMarkers(
                    previous.index().shownRecords(), isIndexLost || isForeign, isWholeCopy),
                previous.index().modifiedMillis(),
                knowledge));
    if (index.getIgnoreTable().isEmpty()) {
      index.getIgnoreTable().importRows(previous.ignoreRows());
    }
  }

  /**
   * Gives the root the marker {@code newName}. {@code isKnown} tells whether the index was kept.
   */
  private CompletableFuture<WorkingCopy> rotateMarker(
      RootEvidence evidence, boolean isKnown, String newName, List<String> delayedPaths) {
    // A crash may leave either name on disk, so the index accepts both until the rename is durable.
    metadata.setRootMarkers(
        isKnown ? List.of(evidence.markerNames().getFirst(), newName) : List.of(newName));
    Set<String> usedPaths = new HashSet<>();
    index
        .getJournal()
        .listIntents()
        .forEach(intent ->
            Collections.addAll(usedPaths, intent.stagedPath(), DisplacedName.formatPath(intent)));
    index
        .getJournal()
        .getQueueTable()
        .listSpooled()
        .forEach(file -> usedPaths.add(file.spoolPath()));
    index
        .getJournal()
        .streamRetainedPages()
        .flatMap(List::stream)
        .forEach(file -> usedPaths.add(file.privatePath()));
    return index
        .getTransactions()
        .syncStore(Lane.INTERACTIVE)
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
                  LegacyLogs.deleteLogs(root);
                  return SharedFileSystem.wrapWorkingCopy(
                      new WorkingCopy(
                          root,
                          environment.clock(),
                          marker,
                          ProtectedFiles.loadFiles(root, evidence.hasProtectedFiles())));
                }))
        .thenApply(workingCopy -> {
          RootMarker marker = workingCopy.marker();
          metadata.setRootMarkers(List.of(newName));
          metadata.setDeviceName(deviceName);
          metadata.setChangeCount(marker.getDurableChangeCount());
          metadata.setRootIdentity(marker.getIdentity());
          metadata.setShownLogSize(IndexMetadata.UNKNOWN_SIZE);
          metadata.setMarkerIdentity(marker.getBirthNanos(), marker.getInode());
          index.recordStoreInode();

          return workingCopy;
        });
  }

  /** Folders share transfers that cannot be cancelled one by one, so the whole device restarts. */
  private void stopDevice(RestoredBackupException error) {
    scheduler.execute(() -> {
      throw new UncheckedIOException(error);
    });
  }
}
