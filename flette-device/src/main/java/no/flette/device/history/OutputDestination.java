package no.flette.device.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.work.BatchQueue;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Permits;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;

/** Restores to a new file or directory. It replaces nothing, and no name shows a partial file. */
final class OutputDestination implements Destination {
  /** Each file in progress is open, and a small one is in memory. */
  private static final int WINDOW_SIZE = 64;

  private static final int CONCURRENT_BATCH_COUNT = 2;

  private record Download(Version version, Lane lane, CompletableFuture<byte[]> result) {}

  private final FolderContext context;
  private final BatchQueue<Download> downloads;
  private final String root;
  private final String outputName;
  private final FileSystem fileSystem;
  private final Set<String> changedDirectories = new LinkedHashSet<>();

  /** Maps the folder path {@code root} to {@code output}. */
  OutputDestination(FolderContext context, String root, HistoryApi.Output output) {
    this.context = context;
    this.root = root;
    this.outputName = output.name();
    this.fileSystem = output.directory();
    this.downloads =
        new BatchQueue<>(
            context.getScheduler(),
            new Permits(context.getScheduler(), CONCURRENT_BATCH_COUNT),
            WINDOW_SIZE,
            batch -> downloadBatch(context, batch));
  }

  /** Fails early if the output exists. The writes would fail too. */
  CompletableFuture<Void> requireAbsent() {
    return runOnWorker(
        Lane.INTERACTIVE,
        () -> {
          if (fileSystem.stat(outputName) != null) {
            throw new IOException("the output " + outputName + " exists and is not overwritten");
          }
        });
  }

  @Override
  public Entry getEntry(String folderPath) {
    String separator = root.isEmpty() ? "/" : "";
    return Entry.ofEmpty(outputName + separator + folderPath.substring(root.length()));
  }

  @Override
  public int getWindowSize() {
    return WINDOW_SIZE;
  }

  @Override
  public CompletableFuture<Boolean> createDirectory(String path, Lane lane) {
    changedDirectories.add(PathKeys.getParent(path));
    return runOnWorker(lane, () -> fileSystem.createDirectory(path)).thenApply(_ -> true);
  }

  @Override
  public CompletableFuture<Boolean> writeFile(RestorePlanner.Step step, Lane lane) {
    String directory = PathKeys.getParent(step.path());
    changedDirectories.add(directory);
    if (step.version().item() instanceof Item.Symlink(String target)) {
      return runOnWorker(lane, () -> fileSystem.createSymlink(step.path(), target))
          .thenApply(_ -> true);
    }
    // The extension is ignored by default, in case the output is in a synced folder.
    String token = HexFormat.of().toHexDigits(context.environment().random().nextLong());
    String temporaryPath = PathKeys.join(directory, "flette-" + token + ".part");
    return context
        .useFile(
            fileSystem,
            temporaryPath,
            FileSystem.OpenMode.CREATE_NEW,
            file -> downloadVersion(step.version(), file, lane))
        .thenCompose(_ -> runOnWorker(lane, () -> fileSystem.rename(temporaryPath, step.path())))
        .thenApply(_ -> true)
        .exceptionallyCompose(error ->
            runOnWorker(lane, () -> FileOperations.deleteIfExists(fileSystem, temporaryPath))
                .thenCompose(_ -> CompletableFuture.failedFuture(error)));
  }

  @Override
  public CompletableFuture<Void> syncWrites() {
    List<String> directories = List.copyOf(changedDirectories);
    return runOnWorker(Lane.BULK, () -> fileSystem.sync(directories));
  }

  private CompletableFuture<Void> downloadVersion(Version version, FileHandle file, Lane lane) {
    Item.File item = (Item.File) version.item();
    CompletableFuture<Void> written =
        item.content().size() > Content.MAX_CHUNK_BYTES
            ? context.content().downloadFile(version, file, null)
            : downloadSmallVersion(version, item.content().size(), lane)
                .thenCompose(
                    bytes -> runOnWorker(lane, () -> file.write(0, ByteBuffer.wrap(bytes))));
    return written.thenCompose(_ ->
        runOnWorker(
            lane,
            () -> {
              file.setAttributes(item.modifiedNanos(), item.isExecutable());
              file.sync();
            }));
  }

  /** Neighbours in a directory are usually adjacent in a pack, so a batch needs few requests. */
  private CompletableFuture<byte[]> downloadSmallVersion(Version version, long size, Lane lane) {
    Download download = new Download(version, lane, new CompletableFuture<>());
    downloads.add(download, size);
    return download.result();
  }

  private static CompletableFuture<Void> downloadBatch(
      FolderContext context, List<Download> batch) {
    Iterator<CompletableFuture<byte[]>> contents =
        context
            .content()
            .downloadBatch(batch.getLast().lane(), batch.stream().map(Download::version).toList())
            .iterator();
    List<CompletableFuture<Void>> completions = new ArrayList<>();
    for (Download download : batch) {
      completions.add(
          FolderContext.recover(
              contents.next().thenAccept(download.result()::complete),
              download.result()::completeExceptionally));
    }
    return Futures.awaitAll(completions);
  }

  private CompletableFuture<Void> runOnWorker(Lane lane, Workers.Action action) {
    return Workers.run(context.getScheduler(), lane, action);
  }
}
