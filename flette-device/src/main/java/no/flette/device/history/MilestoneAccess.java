package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.grid.client.GridClient;
import no.flette.grid.content.FolderContent;
import no.flette.grid.milestone.FolderMilestones;
import no.flette.grid.milestone.Milestone;
import no.flette.grid.milestone.MilestoneReader;
import no.flette.grid.trust.FolderAccess;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Reads the milestones of one folder. It needs no working copy, so the folder may be archived. */
public final class MilestoneAccess {
  /**
   * One version of a file or symbolic link. A path that had a conflict has several.
   *
   * @param device who saved it
   * @param timeMillis when it was saved
   */
  public record FileEntry(String path, long size, String device, long timeMillis) {}

  /** Files in index order. {@code nextAfter} selects the next page, and is null at the end. */
  public record FilePage(List<FileEntry> files, @Nullable String nextAfter) {}

  private final Environment environment;
  private final FolderMilestones milestones;
  private final FolderContent content;
  private final RestoreRuns runs;

  public MilestoneAccess(
      Environment environment, GridClient grid, String deviceName, FolderAccess folder) {
    this.environment = environment;
    this.milestones = grid.openMilestones(folder.id());
    this.content = grid.openContent(folder.id());
    this.runs = new RestoreRuns(environment, deviceName, folder.name());
  }

  public FolderMilestones getMilestones() {
    return milestones;
  }

  /** Lists the files at or below {@code path}. The first page follows the empty path. */
  public CompletableFuture<FilePage> listFiles(String path, String selector, String afterPath) {
    return openReader(
            selector,
            new MilestoneReader.Query(path, List.of(), afterPath),
            _ -> completedFuture(null))
        .thenCompose(MilestoneAccess::readFilePage);
  }

  private static CompletableFuture<FilePage> readFilePage(MilestoneReader reader) {
    return reader
        .readBatch()
        .thenApply(batch -> {
          List<FileEntry> files = new ArrayList<>();
          batch.forEach((filePath, versions) -> {
            for (Version version : versions) {
              if (!(version.item() instanceof Item.Directory)) {
                files.add(
                    new FileEntry(
                        filePath,
                        version.item().getFileSize(),
                        version.author(),
                        version.timeMillis()));
              }
            }
          });
          return new FilePage(files, reader.hasUnreadPages() ? batch.lastKey() : null);
        });
  }

  /** Starts to write what the milestone has at or below {@code path} to {@code output}. */
  public HistoryApi.Restore startRestore(
      String path, HistoryApi.MilestoneName source, HistoryApi.Output output) throws IOException {
    source.requireOutputSupport();
    OutputDestination destination = new OutputDestination(environment, content, path, output);
    RestoreRun run = runs.addRun(destination, source, _ -> {});
    run.finishAfter(
        destination
            .requireAbsent()
            .thenCompose(_ ->
                openReader(
                    source.selector(),
                    MilestoneReader.Query.ofSubtreeAndAncestors(path),
                    _ -> completedFuture(null)))
            .thenCompose(
                reader -> restoreOutput(environment.scheduler(), run, reader, path, destination)));
    return run;
  }

  /** Returns a running or recent restore of the folder, from any source. */
  public HistoryApi.Restore getRestore(String id) throws IOException {
    return runs.getRun(id);
  }

  RestoreRuns getRuns() {
    return runs;
  }

  /**
   * Passes the subtree at {@code path}, and the directories {@code ancestors}, to {@code run}, once
   * {@code prepare} has accepted the milestone.
   */
  CompletableFuture<Void> restorePaths(
      RestoreRun run,
      HistoryApi.MilestoneName source,
      String path,
      List<String> ancestors,
      Function<Milestone, CompletableFuture<Void>> prepare) {
    return openReader(source.selector(), new MilestoneReader.Query(path, ancestors, ""), prepare)
        .thenCompose(reader ->
            restoreBatches(environment.scheduler(), run, reader, path, UnaryOperator.identity()));
  }

  /** {@code reader} must also select the ancestors of {@code path}. */
  static CompletableFuture<Void> restoreOutput(
      Scheduler scheduler,
      RestoreRun run,
      MilestoneReader reader,
      String path,
      OutputDestination destination) {
    String parent = PathKeys.getParent(reader.getMilestonePath());
    if (!parent.isEmpty()) {
      destination.restrictRoot();
      run.addWarning(
          "the milestone has no permissions of the directory '%s', so the output is owner-only"
              .formatted(parent));
    }
    return restoreBatches(scheduler, run, reader, path, destination::selectPaths);
  }

  /** Fails, and restores nothing, if {@code reader} has nothing at or below {@code path}. */
  private static CompletableFuture<Void> restoreBatches(
      Scheduler scheduler,
      RestoreRun run,
      MilestoneReader reader,
      String path,
      UnaryOperator<NavigableMap<String, List<Version>>> mapPaths) {
    NavigableMap<String, List<Version>> versionsByPath = new TreeMap<>();
    reader.setIgnoredPathListener(run::keepPath);
    return AsyncLoop.repeatStep(
        scheduler,
        () ->
            reader
                .readBatch()
                .thenCompose(batch -> {
                  if (batch.isEmpty()) {
                    return run.getStatus().totalCount() > 0
                        ? completedFuture(false)
                        : failedFuture(
                            new IOException("the milestone has nothing at '%s'".formatted(path)));
                  }
                  versionsByPath.putAll(batch);
                  return PathKeys.isWithin(batch.lastKey(), path)
                      ? run.restorePaths(mapPaths.apply(versionsByPath)).thenApply(_ -> true)
                      : completedFuture(true);
                }));
  }

  private CompletableFuture<MilestoneReader> openReader(
      String selector,
      MilestoneReader.Query query,
      Function<Milestone, CompletableFuture<Void>> prepare) {
    return milestones
        .findMilestone(query.root(), selector)
        .thenCompose(match ->
            prepare
                .apply(match.description())
                .thenCompose(_ ->
                    Futures.startOperation(
                        () -> completedFuture(milestones.openReader(match, query)))));
  }
}
