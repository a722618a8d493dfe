package no.flette.device.install;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import no.flette.core.PathKeys;
import no.flette.device.disk.DisplacedName;
import no.flette.device.disk.InstallAccess;
import no.flette.device.disk.LockNames;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.documents.Displaced;
import no.flette.device.documents.OpenDocuments;
import no.flette.device.filter.OsMetadata;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.reconcile.Outcome;
import no.flette.device.reconcile.Outcome.Kind;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.WriterState;
import org.jspecify.annotations.Nullable;

/**
 * Applies journaled intents to the disk, and finds out what became of interrupted ones. Blocking.
 *
 * <p>No step overwrites or deletes a user's file. The old file is moved into the private area and
 * examined there, because an application can save between any check and the step after it (I8).
 */
public final class SwapExecutor {
  /**
   * The result of one intent.
   *
   * @param installed the new file, if the intent was applied
   * @param displaced the old file, if it is now in the private area
   * @param missingOwner set if a new conflict copy has appeared after its main file was gone
   */
  public record Result(
      Outcome outcome,
      @Nullable Snapshot installed,
      @Nullable Displaced displaced,
      @Nullable Owner missingOwner) {
    Result(Outcome outcome, @Nullable Snapshot installed, @Nullable Displaced displaced) {
      this(outcome, installed, displaced, null);
    }

    Result(Outcome outcome) {
      this(outcome, null, null);
    }
  }

  /**
   * A conflict copy beside the main file. If the user has changed or removed it, the main file as
   * it is now is the resolution of the conflict.
   *
   * @param isPromoted whether the copy's version is about to take the main name, so that even a
   *     racy change must be found (P2)
   */
  public record ConflictCopy(String diskPath, Snapshot snapshot, boolean isPromoted) {}

  /** The main file beside a new conflict copy. */
  public record Owner(String diskPath, Snapshot snapshot) {}

  private final WorkingCopy workingCopy;
  private final FileSystem fileSystem;
  private final PathFilter filter;
  private final OpenDocuments openDocuments;
  private final InstallAccess access;
  private final Set<String> directoriesToSync = new LinkedHashSet<>();

  public SwapExecutor(
      WorkingCopy workingCopy, PathFilter filter, LockNames lockNames, InstallAccess access) {
    this.filter = filter;
    this.workingCopy = workingCopy;
    this.fileSystem = workingCopy.fileSystem();
    this.access = access;
    this.openDocuments = new OpenDocuments(fileSystem, filter, lockNames);
  }

  /**
   * Applies or, if {@code isRecovery}, examines the intents. The results are durable on return.
   *
   * @param conflictCopies by intent path, the conflict copies that must be unchanged
   * @param owners by the intent path of a new conflict copy
   * @param movedPaths the intent paths whose files belong at other paths
   * @throws IOException if no outcome is known
   */
  public List<Result> executeIntents(
      List<Intent> intents,
      Map<String, List<ConflictCopy>> conflictCopies,
      Map<String, Owner> owners,
      Set<String> movedPaths,
      boolean isRecovery)
      throws IOException {
    workingCopy.verifyRoot();
    List<Result> results = new ArrayList<>(intents.size());
    for (Intent intent : intents) {
      List<ConflictCopy> copies = conflictCopies.getOrDefault(intent.path(), List.of());
      try {
        results.add(
            isRecovery
                ? recoverIntent(intent, Outcome.of(Kind.OBSOLETE))
                : checkOwner(
                    applyIntent(intent, copies, movedPaths.contains(intent.path())),
                    owners.get(intent.path())));
      } catch (IOException e) {
        results.add(new Result(Outcome.of(Kind.UNKNOWN, e)));
      }
    }
    workingCopy.syncChanges(directoriesToSync);
    workingCopy.verifyRoot();
    return results;
  }

  private Result applyIntent(Intent intent, List<ConflictCopy> conflictCopies, boolean hasMoved)
      throws IOException {
    try {
      for (ConflictCopy copy : conflictCopies) {
        FileStat stat = fileSystem.statPath(copy.diskPath());
        if (stat == null
            || !copy.snapshot().matchesStat(stat)
            || (copy.isPromoted() && !hasContent(copy.diskPath(), stat, copy.snapshot()))) {
          return new Result(Outcome.of(Kind.CHANGED));
        }
      }
      Outcome failure = findFailedPrecondition(intent, hasMoved);
      if (failure != null) {
        return new Result(failure);
      }
      if (intent.previous() != null) {
        access.saveModel(intent.diskPath(), intent.previous());
        if (intent.next() == null) {
          directoriesToSync.addAll(
              access.getFormerAccess().saveTemplate(intent.diskPath(), intent.previous()));
        }
      }
      if (intent.isRebase()) {
        return new Result(Outcome.of(Kind.APPLIED), updateDirectory(intent), null);
      }
    } catch (IOException e) {
      return new Result(Outcome.of(Kind.FAILED, e));
    }
    try {
      swapFiles(intent);
    } catch (DirectoryNotEmptyException _) {
      return new Result(Outcome.of(Kind.NOT_EMPTY));
    } catch (FileAlreadyExistsException _) {
      return recoverIntent(
          intent,
          new Outcome(
              Kind.CHANGED,
              "the name is taken by another entry, or by one that differs only in letter case or Unicode normalization"));
    } catch (NoSuchFileException e) {
      return recoverIntent(intent, Outcome.of(Kind.CHANGED, e));
    } catch (IOException e) {
      return recoverIntent(intent, Outcome.of(Kind.FAILED, e));
    }
    return completeIntent(intent, DisplacedName.formatPath(intent), false);
  }

  private Result checkOwner(Result result, @Nullable Owner owner) throws IOException {
    if (owner == null || result.outcome().kind() != Kind.APPLIED) {
      return result;
    }
    FileStat stat = fileSystem.statPath(owner.diskPath());
    FileStat indexed = owner.snapshot().stat();
    return stat != null && stat.type() == indexed.type() && stat.inode() == indexed.inode()
        ? result
        : new Result(result.outcome(), result.installed(), result.displaced(), owner);
  }

  /** A new path need not be examined, because the rename and mkdir never replace anything. */
  private @Nullable Outcome findFailedPrecondition(Intent intent, boolean hasMoved)
      throws IOException {
    LocalFile previous = intent.previous();
    if (previous == null) {
      LocalFile next = Objects.requireNonNull(intent.next());
      return next.copy() == null && next.snapshot().isFile()
          ? openDocuments.findCreationHold(intent.diskPath()).orElse(null)
          : null;
    }
    Snapshot expected = previous.snapshot();
    FileStat stat = fileSystem.statPath(intent.diskPath());
    if (stat == null
        || !expected.matchesStatExceptChangeTime(stat)
        || WorkingCopy.findTypeProblem(stat).isPresent()) {
      return Outcome.of(Kind.CHANGED);
    }
    // The saves of an open document follow its move, even if its successor has equal bytes.
    Optional<Outcome> hold =
        expected.isFile() && (hasMoved || !intent.isRebase())
            ? openDocuments.findReplacementHold(intent.diskPath())
            : Optional.empty();
    if (hold.isPresent()) {
      return hold.get();
    }
    return hasContent(intent.diskPath(), stat, expected) ? null : Outcome.of(Kind.CHANGED);
  }

  /** Reads the entry only if its {@code stat} proves nothing. */
  private boolean hasContent(String diskPath, FileStat stat, Snapshot expected) throws IOException {
    if (expected.isDirectory() || (expected.isCurrent(stat) && stat.changeNanos() != 0)) {
      return true;
    }
    Snapshot current = workingCopy.takeSnapshot(diskPath);
    return current != null && current.hasContentOf(expected);
  }

  private void swapFiles(Intent intent) throws IOException {
    LocalFile previous = intent.previous();
    LocalFile next = intent.next();
    if (next != null && next.version() != null) {
      access.prepareStaged(intent.stagedPath(), intent.diskPath(), previous, next);
    }
    if (next != null && next.isDirectory() && next.version() == null) {
      fileSystem.createDirectory(intent.diskPath());
    } else if (previous == null) {
      fileSystem.renamePath(intent.stagedPath(), intent.diskPath());
    } else if (previous.isDirectory()) {
      OsMetadata.deleteDirectory(fileSystem, filter, intent.diskPath());
    } else if (next == null) {
      fileSystem.renamePath(intent.diskPath(), DisplacedName.formatPath(intent));
    } else {
      fileSystem.replaceFile(
          intent.stagedPath(), intent.diskPath(), DisplacedName.formatPath(intent));
    }
  }

  /**
   * Decides from the disk whether the swap happened. Returns {@code ifNotApplied} if it did not.
   */
  private Result recoverIntent(Intent intent, Outcome ifNotApplied) throws IOException {
    LocalFile previous = intent.previous();
    LocalFile next = intent.next();
    String displacedPath = DisplacedName.formatPath(intent);
    boolean isApplied;
    if (intent.isRebase()) {
      FileStat indexed = Objects.requireNonNull(previous).snapshot().stat();
      FileStat stat = isDirectory(indexed) ? fileSystem.statPath(intent.diskPath()) : null;
      if (stat != null && isDirectory(stat) && !stat.permissions().equals(indexed.permissions())) {
        // A scan would publish the inherited permissions as a chmod.
        directoriesToSync.add(intent.diskPath());
        return new Result(Outcome.of(Kind.APPLIED), Snapshot.ofDirectory(stat.permissions()), null);
      }
      isApplied = false;
    } else if ((next != null && next.isDirectory())
        || (previous != null && previous.isDirectory())) {
      FileStat stat = fileSystem.statPath(intent.diskPath());
      isApplied =
          (isDirectory(stat) && !Objects.requireNonNull(stat).isMountPoint()) == (next != null);
      if (!isApplied && next != null && next.version() != null) {
        // The user may have removed the directory after it was moved in.
        isApplied =
            fileSystem.statPath(intent.stagedPath()) == null && wasInstalled(intent, ifNotApplied);
      }
    } else if (next == null) {
      isApplied = fileSystem.statPath(displacedPath) != null;
    } else if (isStagedFileIntact(intent.stagedPath(), next.snapshot(), previous)) {
      return new Result(ifNotApplied, null, previous == null ? null : undoDisplacement(intent));
    } else if (fileSystem.statPath(intent.stagedPath()) != null) {
      // Only an exchange puts another file under the staged name.
      isApplied = previous != null;
      displacedPath = intent.stagedPath();
      ifNotApplied =
          new Outcome(
              Kind.STAGED_FILE_MISSING, "the staged file " + intent.stagedPath() + " was replaced");
    } else {
      // The staged file is gone: swapped in, unless someone emptied the private area.
      isApplied =
          previous == null
              ? wasInstalled(intent, ifNotApplied)
              : fileSystem.statPath(displacedPath) != null;
      ifNotApplied =
          new Outcome(
              Kind.STAGED_FILE_MISSING, "the staged file " + intent.stagedPath() + " is missing");
    }
    return isApplied ? completeIntent(intent, displacedPath, true) : new Result(ifNotApplied);
  }

  private boolean wasInstalled(Intent intent, Outcome ifNotApplied) throws IOException {
    boolean isAfterCrash = ifNotApplied.kind() == Kind.OBSOLETE;
    if (isAfterCrash) {
      return fileSystem.statPath(PathKeys.getParent(intent.stagedPath())) != null;
    }
    FileStat stat = fileSystem.statPath(intent.diskPath());
    return stat != null && Objects.requireNonNull(intent.next()).snapshot().isSameFile(stat);
  }

  private boolean isStagedFileIntact(
      String stagedPath, Snapshot staged, @Nullable LocalFile previous) throws IOException {
    FileStat stat = fileSystem.statPath(stagedPath);
    if (stat == null || staged.isSameFile(stat)) {
      return stat != null;
    }
    // A remount can renumber inodes, and a recursive touch or chmod reaches the staged file. Its
    // attributes count only if its content does not tell it from the displaced file.
    boolean isCandidate =
        (previous != null && previous.snapshot().hasContentOf(staged))
            ? staged.hasAttributesOf(stat)
            : staged.stat().size() == stat.size();
    Snapshot current = isCandidate ? workingCopy.takeSnapshot(stagedPath) : null;
    return current != null && current.hasContentOf(staged);
  }

  /** Completes the rollback of a non-atomic replace that stopped after moving the old file away. */
  private @Nullable Displaced undoDisplacement(Intent intent) throws IOException {
    if (fileSystem.statPath(DisplacedName.formatPath(intent)) == null) {
      return null;
    }
    addDirectoriesToSync(intent);
    try {
      fileSystem.renamePath(DisplacedName.formatPath(intent), intent.diskPath());
      return null;
    } catch (FileAlreadyExistsException | NoSuchFileException _) {
      return examineDisplaced(intent, DisplacedName.formatPath(intent));
    } catch (IOException e) {
      if (isDirectory(fileSystem.statPath(PathKeys.getParent(intent.diskPath())))) {
        throw e;
      }
      return examineDisplaced(intent, DisplacedName.formatPath(intent));
    }
  }

  private Result completeIntent(Intent intent, String displacedPath, boolean isRecovered)
      throws IOException {
    addDirectoriesToSync(intent);
    LocalFile previous = intent.previous();
    Snapshot installed = updateDirectory(intent);
    if (installed != null && !installed.isDirectory()) {
      installed =
          isRecovered
              ? installed.markRacy()
              : workingCopy.observeRenamedFile(intent.diskPath(), installed);
    }
    return new Result(
        Outcome.of(Kind.APPLIED),
        installed,
        previous == null || previous.isDirectory()
            ? null
            : examineDisplaced(intent, displacedPath));
  }

  /** Returns the intent's new snapshot, after setting the permissions if it is a directory's. */
  private @Nullable Snapshot updateDirectory(Intent intent) throws IOException {
    LocalFile next = intent.next();
    if (next != null && next.isDirectory()) {
      return access.updateDirectory(intent.diskPath(), intent.previous(), next);
    }
    return next == null ? null : next.snapshot();
  }

  /** Identifies the old file. A directory that has taken its name returns to the working copy. */
  private @Nullable Displaced examineDisplaced(Intent intent, String path) throws IOException {
    FileStat stat = fileSystem.statPath(path);
    if (stat == null) {
      return null;
    }
    WriterState writers =
        stat.type() == FileStat.Type.FILE ? fileSystem.probeWriters(path) : WriterState.CLOSED;
    if (writers == WriterState.OPEN) {
      // The intent stays, and a later attempt publishes the finished save as a concurrent edit.
      throw new IOException(intent.diskPath() + " was opened for writing during its replacement");
    }
    if (stat.type() == FileStat.Type.SYMLINK || stat.type() == FileStat.Type.FILE) {
      Snapshot snapshot = readDisplaced(intent, path, stat);
      return snapshot == null
          ? null
          : new Displaced(path, snapshot, writers == WriterState.UNKNOWN);
    }
    String directory = PathKeys.getParent(intent.diskPath());
    directory = isDirectory(fileSystem.statPath(directory)) ? directory : "";
    fileSystem.renamePath(
        path, PathKeys.joinPath(directory, "recovered-" + PathKeys.getName(intent.stagedPath())));
    directoriesToSync.add(directory);
    return null;
  }

  /** The {@code stat} identifies a file with a bad sector, which no later attempt could read. */
  private @Nullable Snapshot readDisplaced(Intent intent, String path, FileStat stat)
      throws IOException {
    try {
      return workingCopy.takeRacySnapshot(path);
    } catch (IOException e) {
      Snapshot expected = Objects.requireNonNull(intent.previous()).snapshot();
      if (expected.isRacy() || !expected.matchesStatExceptChangeTime(stat)) {
        throw e;
      }
      return new Snapshot(stat, expected.hash(), false);
    }
  }

  private void addDirectoriesToSync(Intent intent) {
    directoriesToSync.add(PathKeys.getParent(intent.diskPath()));
    directoriesToSync.add(PathKeys.getParent(intent.stagedPath()));
  }

  private static boolean isDirectory(@Nullable FileStat stat) {
    return stat != null && stat.type() == FileStat.Type.DIRECTORY;
  }
}
