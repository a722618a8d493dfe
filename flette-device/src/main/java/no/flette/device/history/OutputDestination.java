package no.flette.device.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import no.flette.core.Content;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.disk.OpenFiles;
import no.flette.device.filter.LinkTargets;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.BatchQueue;
import no.flette.grid.Priority;
import no.flette.grid.content.FileTransfer;
import no.flette.grid.content.FolderContent;
import no.flette.grid.history.PointInTime;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Permits;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** Restores to a new file or directory. It replaces nothing, and no name shows a partial file. */
final class OutputDestination implements Destination {
  private static final int MAX_BATCH_FILE_COUNT = 512;
  private static final int CONCURRENT_BATCH_COUNT = 8;

  /** {@code result} completes when {@code temporaryPath} has the version and is durable. */
  private record Download(
      Version version, String temporaryPath, Lane lane, CompletableFuture<Void> result) {
    Item.File getItem() {
      return (Item.File) version.item();
    }
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final FolderContent content;
  private final BatchQueue<Download> smallDownloads;
  private final BatchQueue<Download> largeDownloads;
  private final String root;
  private final String outputName;
  private final FileSystem fileSystem;
  private final Set<String> changedDirectories = new LinkedHashSet<>();

  /** Without an exclusive rename, as on exFAT, a name is checked and then taken in two steps. */
  private final Object nameLock = new Object();

  private boolean isRootRestricted;

  /** Maps the folder path {@code root} to {@code output}. */
  OutputDestination(
      Environment environment, FolderContent content, String root, HistoryApi.Output output) {
    this.scheduler = environment.scheduler();
    this.random = environment.random();
    this.content = content;
    this.root = root;
    this.outputName = output.name();
    this.fileSystem = output.directory();
    Permits permits = new Permits(scheduler, CONCURRENT_BATCH_COUNT);
    this.smallDownloads =
        new BatchQueue<>(scheduler, permits, MAX_BATCH_FILE_COUNT, this::downloadSmallFiles);
    this.largeDownloads =
        new BatchQueue<>(scheduler, permits, 1, batch -> downloadLargeFile(batch.getFirst()));
  }

  /** Fails early if the output exists. The writes would fail too. */
  CompletableFuture<Void> requireAbsent() {
    return runOnWorker(
        Lane.INTERACTIVE,
        () -> {
          if (fileSystem.statPath(outputName) != null) {
            throw new IOException("the output " + outputName + " exists and is not overwritten");
          }
        });
  }

  /**
   * Makes the output owner-only, because a directory above the root is or may be. Call before any
   * write.
   */
  void restrictRoot() {
    isRootRestricted = true;
  }

  /**
   * Removes the paths outside the root from {@code versionsByPath}, and returns that. An owner-only
   * directory above the root restricts the output.
   */
  NavigableMap<String, List<Version>> selectPaths(
      NavigableMap<String, List<Version>> versionsByPath) {
    if (PathKeys.listAncestors(root).stream()
        .flatMap(path -> versionsByPath.getOrDefault(path, List.of()).stream())
        .anyMatch(version ->
            version.item() instanceof Item.Directory directory
                && directory.permissions().isOwnerOnly())) {
      restrictRoot();
    }
    versionsByPath.keySet().removeIf(path -> !PathKeys.isWithin(path, root));
    return versionsByPath;
  }

  @Override
  public Version applyRestriction(String path, Version version) {
    return isRootRestricted && path.equals(root) ? RestoreGuard.restrictVersion(version) : version;
  }

  @Override
  public @Nullable Version findRestrictedDirectory(String path) {
    return isRootRestricted && path.equals(outputName)
        ? PointInTime.createRestrictedDirectory(FileId.ofLegacyDirectory(path), "")
        : null;
  }

  @Override
  public Entry getEntry(String folderPath) {
    String separator = root.isEmpty() ? "/" : "";
    return Entry.ofEmpty(outputName + separator + folderPath.substring(root.length()));
  }

  @Override
  public int getWindowSize() {
    return 2 * CONCURRENT_BATCH_COUNT * MAX_BATCH_FILE_COUNT;
  }

  @Override
  public CompletableFuture<Boolean> createDirectory(
      String path, @Nullable Version version, Lane lane) {
    changedDirectories.add(PathKeys.getParent(path));
    return createName(
            lane,
            () -> {
              fileSystem.createDirectory(path);
              if (version != null) {
                fileSystem.setPermissions(path, version.item().permissions());
              }
            })
        .thenApply(_ -> true);
  }

  @Override
  public CompletableFuture<Boolean> writeFile(RestorePlanner.Step step, Lane lane) {
    String directory = PathKeys.getParent(step.path());
    changedDirectories.add(directory);
    if (step.version().item() instanceof Item.Symlink(String target)) {
      String spelled = LinkTargets.spellTarget(step.path(), target, path -> path);
      return createName(lane, () -> fileSystem.createSymlink(step.path(), spelled))
          .thenApply(_ -> true);
    }
    // The extension is ignored by default, in case the output is in a synced folder.
    String token = HexFormat.of().toHexDigits(random.nextLong());
    String temporaryPath = PathKeys.joinPath(directory, "flette-" + token + ".restore.part");
    Download download =
        new Download(step.version(), temporaryPath, lane, new CompletableFuture<>());
    long size = download.getItem().content().size();
    (size > Content.MAX_CHUNK_BYTES ? largeDownloads : smallDownloads).addValue(download, size);
    return download
        .result()
        .thenCompose(_ -> createName(lane, () -> fileSystem.renamePath(temporaryPath, step.path())))
        .thenApply(_ -> true)
        .exceptionallyCompose(error ->
            runOnWorker(lane, () -> FileOperations.deleteIfExists(fileSystem, temporaryPath))
                .thenCompose(_ -> CompletableFuture.failedFuture(error)));
  }

  @Override
  public CompletableFuture<Void> syncWrites() {
    List<String> directories = List.copyOf(changedDirectories);
    return runOnWorker(Lane.BULK, () -> fileSystem.syncPaths(directories));
  }

  private CompletableFuture<Void> downloadLargeFile(Download download) {
    return completeDownloads(
        List.of(download),
        OpenFiles.useFile(
            scheduler,
            () -> createFile(download),
            file ->
                content
                    .downloadFile(
                        download.version(),
                        FileTransfer.of(
                            file,
                            Priority.of(download.lane(), download.version().item().getFileSize())),
                        List.of())
                    .thenCompose(
                        _ -> runOnWorker(download.lane(), () -> setAttributes(download, file)))));
  }

  /** Files of one directory are usually adjacent in a pack, so a batch needs few requests. */
  private CompletableFuture<Void> downloadSmallFiles(List<Download> batch) {
    Lane lane = batch.getLast().lane();
    List<CompletableFuture<byte[]>> contents =
        content.downloadBatch(Priority.of(lane, 0), batch.stream().map(Download::version).toList());
    return completeDownloads(
        batch,
        CompletableFuture.allOf(contents.toArray(CompletableFuture<?>[]::new))
            .handle((_, _) -> contents)
            .thenCompose(_ -> scheduler.offloadWork(lane, () -> writeFiles(batch, contents)))
            .thenAccept(errorsByIndex ->
                errorsByIndex.forEach(
                    (index, error) -> batch.get(index).result().completeExceptionally(error))));
  }

  /** Writes the completed {@code contents}, and returns the failures by index. Blocking. */
  private Map<Integer, IOException> writeFiles(
      List<Download> batch, List<CompletableFuture<byte[]>> contents) {
    Map<Integer, IOException> errorsByIndex = new TreeMap<>();
    for (int index = 0; index < batch.size(); index++) {
      Download download = batch.get(index);
      try (FileHandle file = createFile(download)) {
        file.writeBytes(0, ByteBuffer.wrap(contents.get(index).join()));
        setAttributes(download, file);
      } catch (IOException | CompletionException error) {
        errorsByIndex.put(index, Futures.requireIoException(error));
      }
    }
    return errorsByIndex;
  }

  /** Syncs the files of {@code batch} that have not failed, with one call. */
  private CompletableFuture<Void> completeDownloads(
      List<Download> batch, CompletableFuture<Void> written) {
    return Futures.recoverFromFailure(
        written
            .thenCompose(_ -> {
              List<String> paths =
                  batch.stream()
                      .filter(download -> !download.result().isDone())
                      .map(Download::temporaryPath)
                      .toList();
              return runOnWorker(batch.getLast().lane(), () -> fileSystem.syncPaths(paths));
            })
            .thenRun(() -> batch.forEach(download -> download.result().complete(null))),
        error -> batch.forEach(download -> download.result().completeExceptionally(error)));
  }

  /** An owner-only file is restricted before it has content. */
  private FileHandle createFile(Download download) throws IOException {
    FileHandle file = fileSystem.openFile(download.temporaryPath(), FileSystem.OpenMode.CREATE_NEW);
    try {
      if (download.getItem().permissions().isOwnerOnly()) {
        file.setAttributes(
            download.getItem().modifiedNanos(), Permissions.of(Permissions.OWNER_ONLY));
      }
      return file;
    } catch (IOException error) {
      file.close();
      throw error;
    }
  }

  private static void setAttributes(Download download, FileHandle file) throws IOException {
    file.setAttributes(download.getItem().modifiedNanos(), download.getItem().permissions());
  }

  private CompletableFuture<Void> createName(Lane lane, Workers.Action action) {
    return runOnWorker(
        lane,
        () -> {
          synchronized (nameLock) {
            action.run();
          }
        });
  }

  private CompletableFuture<Void> runOnWorker(Lane lane, Workers.Action action) {
    return Workers.runAction(scheduler, lane, action);
  }
}
