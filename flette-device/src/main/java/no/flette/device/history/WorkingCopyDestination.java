package no.flette.device.history;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.FileId;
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

  WorkingCopyDestination(FolderContext context, Restorations restorations, RestoreGuard guard) {
    this.guard = guard;
    this.context = context;
    this.restorations = restorations;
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
        context, () -> restorations.restorePath(path, version, guard.removesNewPaths(), lane));
  }

  @Override
  public CompletableFuture<Boolean> writeFile(RestorePlanner.Step step, Lane lane) {
    return BusyRetry.runAttempts(
        context,
        () -> {
          guard.checkLocation(step.path(), step.version());
          if (step.mayReplace()) {
            guard.checkReplacement(getEntry(step.path()), step.version());
          }
          return restorations.restorePath(step.path(), step.version(), step.mayReplace(), lane);
        });
  }

  @Override
  public void checkIdentity(Entry current, List<Version> versions) throws IOException {
    guard.checkIdentity(current, versions);
  }

  @Override
  public void checkLocation(String path, Version version) throws IOException {
    guard.checkLocation(path, version);
  }

  @Override
  public boolean removesNewPaths() {
    return guard.removesNewPaths();
  }

  @Override
  public void keepFile(FileId id, String formerPath) {
    guard.keepFile(id, formerPath);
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
          return restorations.removePath(path, Lane.BULK);
        });
  }

  @Override
  public CompletableFuture<Void> syncWrites() {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    context.syncIndex(Lane.INTERACTIVE, () -> synced.complete(null));
    return synced;
  }
}
