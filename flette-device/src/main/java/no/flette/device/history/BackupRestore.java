package no.flette.device.history;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.Version;
import no.flette.grid.backup.BackupCatalog;
import no.flette.grid.backup.BackupChunks;
import no.flette.grid.backup.BackupMilestones;
import no.flette.grid.backup.BackupSearch;
import no.flette.grid.content.BlockMemory;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.GridFolderContent;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.PointInTime;
import no.flette.grid.milestone.Milestone;
import no.flette.grid.milestone.MilestoneReader;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/**
 * Writes the tree of one time, or a milestone, from a backup to a new output. Needs no server and
 * no index.
 */
public final class BackupRestore {
  private final BackupSearch search;
  private final FileScope scope = new FileScope("");
  private final String path;
  private final HistoryApi.Time time;
  private final RestoreRun run;
  private final OutputDestination destination;
  private final int maxPagePathCount;

  private BackupRestore(
      BackupSearch search,
      String path,
      HistoryApi.Time time,
      RestoreRun run,
      OutputDestination destination,
      int maxPagePathCount) {
    this.maxPagePathCount = maxPagePathCount;
    this.search = search;
    this.path = path;
    this.time = time;
    this.run = run;
    this.destination = destination;
  }

  /** Starts to restore what was at {@code path} at {@code time}. Call on the event loop. */
  public static HistoryApi.Restore startRestore(
      Environment environment,
      BackupCatalog catalog,
      String path,
      HistoryApi.Time time,
      HistoryApi.Output output)
      throws IOException {
    return startRestore(
        environment, catalog, path, time, output, FolderHistory.MAX_PAGE_PATH_COUNT);
  }

  /** The same with another page size, which lets a test restore a small tree in several pages. */
  public static HistoryApi.Restore startRestore(
      Environment environment,
      BackupCatalog catalog,
      String path,
      HistoryApi.Time time,
      HistoryApi.Output output,
      int maxPagePathCount)
      throws IOException {
    Scheduler scheduler = environment.scheduler();
    BackupSearch search =
        BackupSearch.selectHistory(scheduler, catalog, time.timeMillis(), time.allowsPartialView());
    OutputDestination destination = createDestination(environment, catalog, path, output);
    RestoreRun run = new RestoreRun("", scheduler, "", destination, time, _ -> {});
    run.listAllSkippedPaths();
    if (search.getEndMillis() < time.timeMillis()) {
      run.addWarning("the backup ends at " + Instant.ofEpochMilli(search.getEndMillis()));
    }
    BackupRestore restore =
        new BackupRestore(search, path, time, run, destination, maxPagePathCount);
    BackupMilestones milestones = new BackupMilestones(catalog);
    Milestone archive = milestones.findFinalArchive(time.timeMillis()).orElse(null);
    run.finishAfter(
        destination
            .requireAbsent()
            .thenCompose(_ ->
                archive == null
                    ? restore.restoreTree(_ -> {})
                    : restore.restoreTreeAfterArchive(scheduler, milestones, archive.id())));
    return run;
  }

  /** Starts to restore what {@code milestone} has at {@code path}. Call on the event loop. */
  public static HistoryApi.Restore startRestore(
      Environment environment,
      BackupCatalog catalog,
      String path,
      HistoryApi.MilestoneName milestone,
      HistoryApi.Output output)
      throws IOException {
    Scheduler scheduler = environment.scheduler();
    CompletableFuture<MilestoneReader> opened =
        new BackupMilestones(catalog)
            .openReader(
                scheduler, milestone.selector(), MilestoneReader.Query.ofSubtreeAndAncestors(path));
    OutputDestination destination = createDestination(environment, catalog, path, output);
    RestoreRun run = new RestoreRun("", scheduler, "", destination, milestone, _ -> {});
    run.listAllSkippedPaths();
    run.finishAfter(
        destination
            .requireAbsent()
            .thenCompose(_ -> opened)
            .thenCompose(reader ->
                MilestoneAccess.restoreOutput(scheduler, run, reader, path, destination)));
    return run;
  }

  private static OutputDestination createDestination(
      Environment environment, BackupCatalog catalog, String path, HistoryApi.Output output) {
    FolderContent content =
        new GridFolderContent(
            environment,
            new BackupChunks(environment.scheduler(), catalog),
            new BlockMemory(environment, Runtime.getRuntime().maxMemory()));
    return new OutputDestination(environment, content, path, output);
  }

  /** Also names the archive's missing files if the tree has nothing at {@code path}. */
  private CompletableFuture<Void> restoreTreeAfterArchive(
      Scheduler scheduler, BackupMilestones milestones, String archiveId) {
    ArchiveOmissions omissions = new ArchiveOmissions(path, archiveId);
    CompletableFuture<Void> restored = restoreTree(omissions::addPage);
    return Futures.ignoreIoFailure(restored)
        .thenCompose(_ ->
            Futures.startOperation(() ->
                milestones.openReader(scheduler, archiveId, MilestoneReader.Query.ofSubtree(path))))
        .thenCompose(reader -> omissions.reportFiles(scheduler, reader, search.getReadDots(), run))
        .thenCompose(_ -> restored);
  }

  /** Reads the whole folder, since only an index knows which files have moved to {@code path}. */
  private CompletableFuture<Void> restoreTree(Consumer<Map<String, List<Version>>> onPage) {
    return new PagedRestore(
            run,
            time,
            firstPath ->
                PointInTime.readPage(
                    search, scope, time.timeMillis(), null, firstPath, maxPagePathCount),
            versionsByPath -> {
              onPage.accept(versionsByPath);
              return destination.selectPaths(versionsByPath);
            })
        .restoreTree(path);
  }
}
