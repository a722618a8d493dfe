package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.CopyNames;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.engine.Restorations;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.FolderContext;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Restores into the working copy, from which the files are published like saves. */
final class WorkingCopyDestination implements Destination {
  /** Enough to fill the installer's download and swap batches. */
  private static final int WINDOW_SIZE = 4096;

  private final FolderContext context;
  private final Restorations restorations;
  private final RestoreGuard guard;
  private final boolean isDryRun;
  private final @Nullable RestorePreview preview;
  private final TemporaryCopies copies;
  private final Map<String, MovedFileGuard.DisplacedVersion> displacedByCopyPath = new TreeMap<>();

  /** Unchanged files are read one at a time, so that they delay no other work of the workers. */
  private CompletableFuture<Void> lastVerification = completedFuture(null);

  /** A dry run adds its changes to {@code preview}. Another run makes only those that it has. */
  WorkingCopyDestination(
      FolderContext context,
      Restorations restorations,
      RestoreGuard guard,
      boolean isDryRun,
      @Nullable RestorePreview preview) {
    this.guard = guard;
    this.context = context;
    this.restorations = isDryRun ? restorations.createDryRun() : restorations;
    this.isDryRun = isDryRun;
    this.preview = preview;
    this.copies = new TemporaryCopies(context, this.restorations);
  }

  @Override
  public Entry getEntry(String folderPath) {
    return restorations.getEntry(folderPath);
  }

  @Override
  public int getWindowSize() {
    return WINDOW_SIZE;
  }

  @Override
  public CompletableFuture<Boolean> createDirectory(
      String path, @Nullable Version version, Lane lane) {
    return BusyRetry.runAttempts(
        context,
        () -> {
          guard.checkNotDeleted(path);
          MovedFileGuard movedFiles = guard.findMovedFileGuard();
          List<FileId> movedNodes =
              movedFiles == null ? List.of() : movedFiles.listMovedDirectories(path);
          Function<Restorations, CompletableFuture<Boolean>> change =
              target ->
                  movedNodes.isEmpty()
                      ? target.restorePath(path, version, guard.removesNewPaths(), lane)
                      : Futures.startOperation(
                          () -> target.restoreMovedDirectory(path, version, movedNodes, lane));
          // An existing directory is at most downloaded or restricted.
          return getEntry(path).showsDirectory()
              ? change.apply(restorations)
              : applyChange(path, new Item.Directory(), change);
        });
  }

  @Override
  public CompletableFuture<Boolean> writeFile(RestorePlanner.Step step, Lane lane) {
    MovedFileGuard movedFiles = guard.findMovedFileGuard();
    Version version =
        movedFiles == null
            ? step.version()
            : movedFiles.attachMovedNode(step.path(), step.version());
    return replaceFile(
            step.path(),
            step.version(),
            () -> {
              guard.checkLocation(step.path(), step.version());
              guard.checkNotDeleted(step.path());
              if (step.mayReplace()) {
                guard.checkReplacement(getEntry(step.path()), step.version());
              }
              return applyChange(
                  step.path(),
                  step.version().item(),
                  target -> target.restorePath(step.path(), version, step.mayReplace(), lane));
            })
        .thenCompose(isChanged ->
            isChanged ? completedFuture(true) : verifyContent(step, lane).thenApply(_ -> false));
  }

  private CompletableFuture<Void> verifyContent(RestorePlanner.Step step, Lane lane) {
    CompletableFuture<Void> verification =
        lastVerification.thenComposeAsync(
            _ -> restorations.verifyContent(step.path(), step.version(), lane),
            context.getScheduler());
    lastVerification = FolderContext.recoverFromFailure(verification, _ -> {});
    return verification;
  }

  /**
   * Runs {@code attempt}, which puts {@code version} at {@code path} or, if that is null, removes
   * it. A file there whose former path is not written yet is copied first.
   */
  private CompletableFuture<Boolean> replaceFile(
      String path, @Nullable Version version, BusyRetry.Attempt attempt) {
    MovedFileGuard movedFiles = guard.findMovedFileGuard();
    MovedFileGuard.DisplacedVersion displaced =
        movedFiles == null ? null : movedFiles.findDisplacedVersion(getEntry(path));
    if (movedFiles == null
        || displaced == null
        || (version != null && version.hasContentOf(displaced.version()))) {
      return BusyRetry.runAttempts(context, attempt);
    }
    String formerPath = displaced.formerPath();
    String directory = PathKeys.getParent(formerPath);
    // A restored directory is absent only on demand, or if it was skipped.
    boolean hasDirectory = directory.isEmpty() || getEntry(directory).isLocalDirectory();
    // Without the prefix, it could be the path to which the version is restored beside a directory.
    String name = TemporaryCopies.RESTORE_PREFIX + PathKeys.getName(formerPath);
    String copyPath =
        CopyNames.getConflictPath(
            PathKeys.joinPath(hasDirectory ? directory : "", name), displaced.version());
    boolean isRestricted =
        !hasDirectory
            || PathKeys.findAncestor(
                    path, ancestor -> getEntry(ancestor).view().getPermissions().isOwnerOnly())
                != null;
    return copies
        .createCopy(
            copyPath,
            isRestricted ? RestoreGuard.restrictVersion(displaced.version()) : displaced.version())
        .thenCompose(isCreated -> {
          if (isCreated && !isDryRun) {
            displacedByCopyPath.put(copyPath, displaced);
          }
          movedFiles.allowDisplacement(displaced);
          return BusyRetry.runAttempts(context, attempt);
        });
  }

  @Override
  public void checkIdentity(Entry current, List<Version> versions) throws IOException {
    guard.checkIdentity(current, versions);
  }

  @Override
  public void checkPath(String path, List<Version> versions) throws IOException {
    guard.checkPath(getEntry(path), versions);
  }

  @Override
  public @Nullable MovedFileGuard findMovedFileGuard() {
    return guard.findMovedFileGuard();
  }

  @Override
  public Version applyRestriction(String path, Version version) {
    return guard.applyRestriction(path, version);
  }

  @Override
  public @Nullable Version findRestrictedDirectory(String path) {
    return guard.findRestrictedDirectory(path);
  }

  CompletableFuture<Boolean> removePath(String path) {
    return replaceFile(
        path,
        null,
        () -> {
          guard.checkRemoval(getEntry(path));
          return applyChange(path, null, target -> target.removePath(path, Lane.BULK));
        });
  }

  Set<String> getCopyPaths() {
    return displacedByCopyPath.keySet();
  }

  /** Removes the published temporary copies, but reports one that is the only file of a version. */
  CompletableFuture<Void> removeCopies(RestoreRun run) {
    List<CompletableFuture<Void>> removals = new ArrayList<>();
    displacedByCopyPath.forEach((path, displaced) -> {
      if (Objects.requireNonNull(guard.findMovedFileGuard()).isLost(displaced)) {
        run.addWarning(
            "'%s' is now '%s', because '%s' was skipped"
                .formatted(displaced.path(), path, displaced.formerPath()));
      } else {
        removals.add(
            FolderContext.recoverFromFailure(
                copies.removeCopy(path, displaced.version()).thenAccept(_ -> {}),
                error -> run.skipAddedPath(path, error)));
      }
    });
    return Futures.awaitAll(removals);
  }

  /**
   * Runs {@code change}, which puts {@code item} at {@code path} or, if that is null, removes it.
   */
  private CompletableFuture<Boolean> applyChange(
      String path, @Nullable Item item, Function<Restorations, CompletableFuture<Boolean>> change) {
    Entry entry = getEntry(path);
    if (preview == null || (!isDryRun && preview.containsChange(entry, item))) {
      return change.apply(restorations);
    }
    return change
        .apply(isDryRun ? restorations : restorations.createDryRun())
        .thenCompose(isChanged -> {
          if (isChanged && !isDryRun) {
            return failedFuture(new IOException("it has changed since the preview"));
          } else if (isChanged) {
            preview.addChange(entry, item);
          }
          return completedFuture(isChanged);
        });
  }

  @Override
  public CompletableFuture<Void> syncWrites() {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    context.syncIndex(Lane.INTERACTIVE, () -> synced.complete(null));
    return synced;
  }
}
