package no.flette.device.install;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.documents.OpenDocuments;
import no.flette.device.filter.OsMetadata;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.queue.DelayedSaves;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.InstallFacts;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.Outcome;
import no.flette.device.reconcile.Step;
import no.flette.device.task.InstallProgress;
import no.flette.device.task.LocalRows;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.Slices;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs the steps that read only metadata: of matches, unscanned names and holds. */
public final class ProbeSteps {
  private static final int MAX_BATCH_SIZE = 4 * Slices.ELEMENT_COUNT;
  private static final int CONCURRENT_BATCH_COUNT = 4;

  /**
   * A blocking read that returns the update of its task.
   *
   * @param onError the update if the read fails
   */
  private record Probe(PathTask task, Reader reader, Runnable onError) {}

  private interface Reader {
    Runnable readDisk() throws IOException;
  }

  private final LocalRows localRows;
  private final DelayedSaves delayedSaves;
  private final Rebuild rebuild;
  private final FolderContext context;
  private final FileSystem fileSystem;
  private final PathTable table;
  private final LaneBatches<Probe> batches;

  public ProbeSteps(
      FolderContext context,
      PathTable table,
      LocalRows localRows,
      DelayedSaves delayedSaves,
      Rebuild rebuild) {
    this.localRows = localRows;
    this.delayedSaves = delayedSaves;
    this.rebuild = rebuild;
    this.context = context;
    this.fileSystem = context.getFileSystem();
    this.table = table;
    this.batches =
        new LaneBatches<>(
            context.getScheduler(),
            CONCURRENT_BATCH_COUNT,
            MAX_BATCH_SIZE,
            (_, probes) -> runBatch(probes));
  }

  public void verifyMatch(PathTask task, Step.Match match) {
    if (match.isProven()) {
      acceptMatch(task, match.file());
      return;
    }
    String diskPath = context.index().getDiskPath(task.path);
    boolean hasChmod = hasChmod(task, match.file());
    LocalFile probed = context.index().getEntry(task.path).local();
    // A scan can mark the row as removed during the probe. That row has its own match.
    Runnable reject =
        () ->
            task.install.isMatchRejected =
                Objects.equals(probed, context.index().getEntry(task.path).local());
    addProbe(
        task,
        () -> {
          FileStat stat = fileSystem.statPath(diskPath);
          if (stat == null || !match.file().snapshot().hasSizeAndTimeOf(stat)) {
            return reject;
          }
          LocalFile matched =
              hasChmod ? match.file() : addMissingPermissions(diskPath, stat, match.file());
          return () -> acceptMatch(task, matched);
        },
        () -> {
          reject.run();
          rebuild.scope().addRoot(task.path);
          table.requireChange(task, context.getGeneration());
        });
  }

  /**
   * Returns whether the unmatched file's permissions differ from those that {@code matched} has
   * recorded.
   */
  private boolean hasChmod(PathTask task, LocalFile matched) {
    LocalFile file = context.index().getEntry(task.path).local();
    return file != null
        && !file.snapshot().stat().permissions().equals(matched.snapshot().stat().permissions());
  }

  private void acceptMatch(PathTask task, LocalFile matched) {
    if (hasChmod(task, matched)) {
      table.requireChange(task, Generations.OLDEST);
    }
    if (matched.isPublished() && !delayedSaves.hasOtherContent(task.path, matched.snapshot())) {
      // After an install, that copy of an old version would pass for an overwritten save.
      delayedSaves.discardSave(task.path);
    }
    table.setRow(task, matched);
    table.requestInstall(task.path, task.lane, task.installGeneration);
  }

  /**
   * Blocking. A match compares only content, so the entry may predate a chmod of its version.
   * Returns {@code matched} with the resulting snapshot.
   */
  private LocalFile addMissingPermissions(String diskPath, FileStat stat, LocalFile matched)
      throws IOException {
    Version version = matched.version();
    // A directory that only its descendants imply has permissions, but no version.
    int versionBits =
        (version == null
                ? matched.view().selectDirectories().getPermissions()
                : version.item().permissions())
            .bits();
    if ((versionBits & ~stat.permissions().bits()) == 0) {
      return matched;
    }
    try {
      fileSystem.setPermissions(diskPath, Permissions.of(stat.permissions().bits() | versionBits));
    } catch (FileSystemException error) {
      // Only its owner may change an entry, and some file systems have no modes.
      LoggerFactory.getLogger(ProbeSteps.class)
          .warn("cannot set the permissions of {}: {}", diskPath, Errors.describeError(error));
      return matched;
    }
    FileStat current = fileSystem.statPath(diskPath);
    if (current == null
        || current.permissions().equals(stat.permissions())
        || !matched.snapshot().hasSizeAndTimeOf(current)) {
      return matched;
    }
    // After a power loss the former mode would be published as a chmod.
    fileSystem.syncPaths(List.of(diskPath));
    return matched.withSnapshot(
        matched.isDirectory()
            ? Snapshot.ofDirectory(current.permissions())
            : new Snapshot(current, matched.snapshot().hash(), true));
  }

  public void endProposal(PathTask task) {
    if (rebuild.scope().hasSyncedRoots()
        && localRows.getLocalState(context.index().getEntry(task.path))
            instanceof LocalState.Unmatched(LocalFile file)
        && !file.isDirectory()) {
      context
          .index()
          .getMoves()
          .rebuildLookups()
          .addUnmatchedFile(task.path, file.snapshot().hash());
    }
    InstallProgress.Proposal proposal = task.install.proposal;
    if (proposal != null) {
      task.install.proposal = null;
      context.getScheduler().execute(() -> proposal.result().complete(null));
    }
  }

  public void probeName(PathTask task) {
    rebuild.hashing().countInstall();
    String directory = context.index().getDiskPath(PathKeys.getParent(task.path));
    Runnable markTaken = () -> task.install.name = InstallFacts.Name.TAKEN;
    addProbe(
        task,
        () -> {
          String name = PathKeys.getName(task.path);
          String decomposed = Normalizer.normalize(name, Normalizer.Form.NFD);
          for (String spelling :
              name.equals(decomposed) ? List.of(name) : List.of(name, decomposed)) {
            FileStat stat = fileSystem.statPath(PathKeys.joinPath(directory, spelling));
            if (stat != null) {
              return () -> recordTakenName(task, stat, spelling.equals(name) ? null : spelling);
            }
          }
          return () ->
              task.install.name =
                  localRows.tryAddVanishedRow(task.path, null)
                      ? InstallFacts.Name.UNKNOWN
                      : InstallFacts.Name.FREE;
        },
        markTaken);
  }

  public void probeHold(PathTask task) {
    Outcome hold = Objects.requireNonNull(task.install.failure);
    String diskPath = context.index().getDiskPath(task.path);
    PathFilter filter = context.filter();
    Runnable release = () -> task.install.failure = null;
    addProbe(
        task,
        () -> {
          Optional<Outcome> current =
              hold.kind() == Outcome.Kind.OPEN
                  ? findOpenHold(filter, diskPath)
                  : OsMetadata.hasOnlyMetadata(fileSystem, filter, diskPath)
                      ? Optional.empty()
                      : Optional.of(hold);
          return current.isPresent()
              ? () -> task.install.recordOutcome(current.get(), context.getScheduler())
              : release;
        },
        release);
  }

  private Optional<Outcome> findOpenHold(PathFilter filter, String diskPath) throws IOException {
    OpenDocuments documents = new OpenDocuments(fileSystem, filter, context.lockNames());
    return fileSystem.statPath(diskPath) == null
        ? documents.findCreationHold(diskPath).filter(Outcome::isHold)
        : documents.findHold(diskPath);
  }

  /** A directory needs no hashing, and its missing descendants wait for its row. */
  private void recordTakenName(PathTask task, FileStat stat, @Nullable String diskName) {
    task.install.name = InstallFacts.Name.TAKEN;
    if (stat.type() == FileStat.Type.DIRECTORY && !stat.isMountPoint()) {
      localRows.addDirectory(task, stat, diskName, context.getGeneration());
    } else if (diskName != null) {
      table.requireChange(task, context.getGeneration()).diskName = diskName;
    }
  }

  private void addProbe(PathTask task, Reader reader, Runnable onError) {

    table.startStep(task, PathTask.Status.RUNNING);
    batches.addValue(task.lane, new Probe(task, reader, onError));
  }

  /** Avoids the bulk workers, which may be hashing large files. */
  private CompletableFuture<Void> runBatch(List<Probe> probes) {
    return context
        .retryOnWorker(Lane.INTERACTIVE, _ -> () -> readBatch(probes))
        .thenAccept(updates -> {
          for (int position = 0; position < probes.size(); position++) {
            updates.get(position).run();
            table.finishStep(probes.get(position).task());
          }
        });
  }

  private List<Runnable> readBatch(List<Probe> probes) throws IOException {
    List<Runnable> updates = new ArrayList<>(probes.size());
    context.workingCopy().verifyRoot();
    for (Probe probe : probes) {
      try {
        updates.add(probe.reader().readDisk());
      } catch (IOException _) {
        updates.add(probe.onError());
      }
    }
    context.workingCopy().verifyRoot();
    return updates;
  }
}
