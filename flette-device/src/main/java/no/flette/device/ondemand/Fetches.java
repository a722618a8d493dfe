package no.flette.device.ondemand;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.device.engine.FolderEngine;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.ResidentPaths;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.Outcome;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** The paths whose download a user waits for. */
final class Fetches {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final FolderContext context;
  private final FolderEngine engine;
  private final ResidentPaths residentPaths;
  private final BooleanSupplier canDownload;
  private final Map<String, List<CompletableFuture<Void>>> requestsByPath = new LinkedHashMap<>();

  Fetches(
      FolderContext context,
      FolderEngine engine,
      ResidentPaths residentPaths,
      BooleanSupplier canDownload) {
    this.context = context;
    this.engine = engine;
    this.residentPaths = residentPaths;
    this.canDownload = canDownload;
  }

  CompletableFuture<Void> fetchPath(String path) {
    CompletableFuture<Void> request = new CompletableFuture<>();
    List<CompletableFuture<Void>> requests =
        requestsByPath.computeIfAbsent(path, _ -> new ArrayList<>());
    requests.add(request);
    if (requests.size() == 1) {
      residentPaths.setRequested(path, true);
      engine.requestInstall(path, Lane.INTERACTIVE);
      pollRequests(path, requests);
    }
    return request;
  }

  boolean hasRequestWithin(String directory) {
    return requestsByPath.keySet().stream().anyMatch(path -> PathKeys.isWithin(path, directory));
  }

  /** Reports a new row of {@code path} or of one of its copies. */
  void observeRow(String path) {
    if (requestsByPath.containsKey(path)) {
      context.getScheduler().execute(() -> checkRequests(path));
    }
  }

  private void pollRequests(String path, List<CompletableFuture<Void>> requests) {
    checkRequests(path);
    if (!requests.isEmpty()) {
      context.getScheduler().scheduleTask(POLL_INTERVAL, () -> pollRequests(path, requests));
    }
  }

  private void checkRequests(String path) {
    List<CompletableFuture<Void>> requests = requestsByPath.get(path);
    if (requests == null) {
      return;
    }
    requests.removeIf(CompletableFuture::isDone);
    Entry entry = context.index().getEntry(path);
    LocalFile main = entry.getMain();
    boolean isPresent = main != null && !main.isRemoved() && !isSwapping(path);
    String problem = findProblem(entry);
    if (requests.isEmpty()
        || problem != null
        || (isPresent
            && main != null
            && main.presence() == LocalFile.Presence.IN_SCOPE
            && isCurrent(entry))) {
      requestsByPath.remove(path);
      residentPaths.setRequested(path, false);
      engine.requestInstall(path, Lane.BULK);
      while (!requests.isEmpty()) {
        // An earlier version is better than none, and a save of it becomes a conflict.
        var _ =
            isPresent
                ? requests.removeLast().complete(null)
                : requests
                    .removeLast()
                    .completeExceptionally(
                        new IOException("cannot fetch '%s': %s".formatted(path, problem)));
      }
    } else if (engine.findTask(path) == null) {
      engine.requestInstall(path, Lane.INTERACTIVE);
    }
  }

  private boolean isSwapping(String path) {
    PathTask task = engine.findTask(path);
    return task != null && task.status == PathTask.Status.SWAPPING;
  }

  private boolean isCurrent(Entry entry) {
    if (entry.isLocalDirectory()) {
      return !entry.isConflict() || !entry.copyPaths().isEmpty() || !canDownload.getAsBoolean();
    }
    return engine.hasChange(entry.path())
        || context.index().getShownDots(entry.path()).containsAll(entry.view().getVersionDots());
  }

  private @Nullable String findProblem(Entry entry) {
    if (!entry.isLive()) {
      return "the folder has no such path";
    } else if (context.filter().classifyEntry(entry) != PathFilter.Verdict.SYNCED) {
      return "it is ignored, or outside the selection";
    } else if (!entry.showsDirectory()
        && entry.getLive().stream().anyMatch(version -> version.item() instanceof Item.File)
        && !canDownload.getAsBoolean()) {
      return "it is not on this device, which is offline or paused";
    }
    for (String path = entry.path(); !path.isEmpty(); path = PathKeys.getParent(path)) {
      PathTask task = engine.findTask(path);
      Outcome failure =
          task == null || context.index().isLocalDirectory(path) ? null : task.install.failure;
      if (failure != null
          && failure.kind() != Outcome.Kind.CHANGED
          && failure.kind() != Outcome.Kind.STAGED_FILE_MISSING) {
        return failure.describeFailure();
      }
    }
    return null;
  }
}
