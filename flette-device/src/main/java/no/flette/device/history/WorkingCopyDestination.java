package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.CopyNames;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.engine.Restorations;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.FolderContext;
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
          Function<Restorations, CompletableFuture<Boolean>> change =
              target -> target.restorePath(path, version, guard.removesNewPaths(), lane);
          // An existing directory is at most downloaded or restricted.
          return getEntry(path).showsDirectory()
              ? change.apply(restorations)
              : applyChange(path, new Item.Directory(), change);
        });
  }

  @Override
  public CompletableFuture<Boolean> writeFile(RestorePlanner.Step step, Lane lane) {
    return BusyRetry.runAttempts(
            context,
            () -> {
              guard.checkLocation(step.path(), step.version());
              guard.checkNotDeleted(step.path());
              if (step.mayReplace()) {
                guard.checkReplacement(getEntry(step.path()), step.version());
              }
              return applyChange(
                  step.path(),
                  step.version().item(),
                  target ->
                      target.restorePath(step.path(), step.version(), step.mayReplace(), lane));
            })
        .thenCompose(isChanged ->
            isChanged || !guard.isRoot(step.path())
                ? completedFuture(isChanged)
                : restorations
                    .verifyContent(step.path(), step.version(), lane)
                    .thenApply(_ -> false));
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
    return BusyRetry.runAttempts(
        context,
        () -> {
          guard.checkRemoval(getEntry(path));
          return applyChange(path, null, target -> target.removePath(path, Lane.BULK));
        });
  }

  /** Writes a version that the restore has replaced as a new file, and returns its path. */
  CompletableFuture<String> writeBack(MovedFileGuard.DisplacedVersion displaced) {
    String parent =
        PathKeys.findAncestor(
            PathKeys.getParent(displaced.path()), path -> getEntry(path).isLocalDirectory());
    String path =
        CopyNames.getConflictPath(
            PathKeys.joinPath(
                Objects.requireNonNullElse(parent, ""), PathKeys.getName(displaced.path())),
            displaced.version());
    return BusyRetry.runAttempts(
            context, () -> restorations.restorePath(path, displaced.version(), false, Lane.BULK))
        .thenApply(_ -> path);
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
