package no.flette.cli.setup;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.Version;
import no.flette.device.disk.RootMarker;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.Selection;
import no.flette.grid.FolderId;
import no.flette.grid.Priority;
import no.flette.grid.client.GridClient;
import no.flette.grid.content.FolderContent;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.grid.history.PathChange;
import no.flette.grid.history.PointInTime;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;

/** Reads a folder's versions from the servers for a {@link JoinComparison}. Needs no daemon. */
final class JoinPreview {
  private static final int PAGE_PATH_COUNT = 150_000;

  private final GridConnection connection;
  private final FolderId folderId;
  private final LogSearch search;
  private final FolderContent content;

  JoinPreview(GridConnection connection, FolderId folderId) throws IOException {
    GridClient client = connection.openClient(/* administrator= */ null);
    this.connection = connection;
    this.folderId = folderId;
    this.search =
        connection.runOperation(
            () -> CompletableFuture.completedFuture(client.openSearch(folderId)));
    this.content =
        connection.runOperation(
            () -> CompletableFuture.completedFuture(client.openContent(folderId)));
  }

  void compareDirectory(
      FileSystem directory,
      Selection selection,
      BiConsumer<String, JoinComparison.Verdict> consumer)
      throws IOException {
    // Fails, as a join does, in the working copy of another folder.
    RootMarker.readEvidence(directory, folderId);
    JoinComparison comparison = new JoinComparison(directory, selection);
    PathFilter filter = readFilter(directory);
    comparison.addTree("", filter);
    readLiveVersions("", comparison::addLiveVersion);
    readLog(comparison::addMove, comparison::addFolderDots);
    readBases(comparison::addMove);
    comparison.addFolderDots(
        ParsedCheckpoint.collectDots(connection.runOperation(search::listBases)));
    readLog(comparison::addFormerVersion, _ -> {});
    comparison.reportVerdicts(
        readBases(comparison::addFormerVersion), filter.withSelection(selection), consumer);
  }

  /** A local file of a version's size counts as that version, because hashing could take hours. */
  DownloadSize computeDownloadSize(Path root, Selection selection) throws IOException {
    PathFilter filter = PathFilter.DEFAULT.withSelection(selection);
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    readLiveVersions(
        "",
        (path, version) -> {
          if (version.item() instanceof Item.File file
              && filter.classifyPath(path, false) == PathFilter.Verdict.SYNCED
              && new File(root.toFile(), path).length() != file.getFileSize()) {
            sizes.accept(file.getFileSize());
          }
        });
    return new DownloadSize(sizes.getCount(), sizes.getSum());
  }

  private PathFilter readFilter(FileSystem directory) throws IOException {
    List<Version> versions = new ArrayList<>();
    readLiveVersions(PathFilter.IGNORE_FILE_PATH, (_, version) -> versions.add(version));
    List<byte[]> contents = new ArrayList<>();
    for (Version version : versions) {
      if (version.item() instanceof Item.File file
          && file.getFileSize() <= Content.MAX_CHUNK_BYTES) {
        contents.add(
            connection.runOperation(
                () -> content.downloadBatch(Priority.SMALL_SAVE, List.of(version)).getFirst()));
      }
    }
    if (directory.statPath(PathFilter.IGNORE_FILE_PATH) != null) {
      contents.add(FileOperations.readAll(directory, PathFilter.IGNORE_FILE_PATH));
    }
    PathFilter filter = PathFilter.parseIgnoreFiles(contents, directory.getRootPath());
    Optional<String> problem = filter.getProblem();
    if (problem.isPresent()) {
      throw new IOException(problem.get());
    }
    return filter;
  }

  private void readLiveVersions(String root, BiConsumer<String, Version> consumer)
      throws IOException {
    for (String nextPath = ""; nextPath != null; ) {
      String firstPath = nextPath;
      PointInTime.Page page =
          readCompletely(
              () ->
                  PointInTime.readPage(
                      search,
                      new FileScope(root),
                      Long.MAX_VALUE,
                      null,
                      firstPath,
                      PAGE_PATH_COUNT),
              PointInTime.Page::problems);
      page.versionsByPath()
          .forEach((path, versions) -> versions.forEach(version -> consumer.accept(path, version)));
      nextPath = page.nextPath();
    }
  }

  private void readLog(Consumer<PathChange> consumer, Consumer<DotSet> onDots) throws IOException {
    LogSearch.Visitor visitor =
        new LogSearch.Visitor() {
          @Override
          public boolean needsSegment(DotSet dots) {
            return true;
          }

          @Override
          public void onSegment(CommittedSegment committed) {
            onDots.accept(committed.segment().getDots());
            for (int index = 0; index < committed.segment().records().size(); index++) {
              consumer.accept(PathChange.ofRecord(committed, index));
            }
          }
        };
    readCompletely(() -> search.searchSegments("", visitor), Function.identity());
  }

  /** Returns the time before which versions may have been collected; the minimum if none was. */
  private long readBases(Consumer<PathChange> consumer) throws IOException {
    long startMillis = Long.MIN_VALUE;
    for (ParsedCheckpoint base : connection.runOperation(search::listBases)) {
      startMillis = Math.max(startMillis, base.checkpoint().timeMillis());
      for (int index = 0; index < base.entryPages().size(); index++) {
        int pageIndex = index;
        for (CheckpointEntry entry :
            connection.runOperation(() -> search.readEntryPage(base, pageIndex))) {
          PathChange.listBaseChanges(entry).forEach(consumer);
        }
      }
    }
    return startMillis;
  }

  /** Repeats a partial {@code query}, because servers may collect a segment that it has listed. */
  private <T> T readCompletely(
      Supplier<CompletableFuture<T>> query, Function<T, List<String>> listProblems)
      throws IOException {
    Function<T, CompletableFuture<T>> requireComplete =
        result ->
            listProblems.apply(result).isEmpty()
                ? CompletableFuture.completedFuture(result)
                : CompletableFuture.failedFuture(
                    new IOException(
                        "the folder cannot be read completely: "
                            + String.join("; ", listProblems.apply(result))));
    return connection.runOperation(
        () -> search.runWithRetries(() -> query.get().thenCompose(requireComplete), _ -> false));
  }
}
