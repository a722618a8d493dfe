package no.flette.device.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.disk.PrivateArea;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.filter.LinkTargets;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Snapshot;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.NoSpaceException;
import org.jspecify.annotations.Nullable;

/**
 * Builds one folder's new entries in its private area, from local copies where possible. Confined
 * to the event loop.
 */
public final class FileStager {
  /** A local file that probably has some or all of the content. It is verified before use. */
  public record LocalSource(String diskPath, Version version) {}

  /**
   * A file, directory or symbolic link to build for the index path {@code path}.
   *
   * @param linkTarget as this device spells it; null unless {@code version} is a link
   */
  public record Request(
      String path,
      Version version,
      @Nullable LocalSource source,
      @Nullable String linkTarget,
      boolean isDirectoryLink) {
    /** Looks up a link's target in {@code index}, because it may not be installed yet. */
    public static Request ofVersion(
        FolderIndex index, String path, Version version, @Nullable LocalSource source) {
      boolean isDirectoryLink =
          version.item() instanceof Item.Symlink link
              && LinkTargets.resolveTarget(path, link.target())
                  .filter(target -> PathKeys.findProblem(target).isEmpty())
                  .map(index::getEntry)
                  .filter(entry -> entry.childCount() > 0 || entry.hasLiveDirectory())
                  .isPresent();
      String linkTarget =
          version.item() instanceof Item.Symlink(String target)
              ? LinkTargets.spellTarget(path, target, index::getDiskPath)
              : null;
      return new Request(path, version, source, linkTarget, isDirectoryLink);
    }

    long getSize() {
      return version.item().getFileSize();
    }

    boolean isLarge() {
      return getSize() > Content.MAX_CHUNK_BYTES;
    }

    boolean hasIdenticalSource() {
      return source != null
          && Snapshot.getHash(source.version().item()).equals(Snapshot.getHash(version.item()));
    }
  }

  /** The outcome of one request. */
  public sealed interface Result {}

  /** A complete entry, which the caller now owns and must sync before it installs it. */
  public record Staged(String privatePath, Snapshot snapshot, @Nullable FileStat directoryStat)
      implements Result {
    public Staged(String privatePath, Snapshot snapshot) {
      this(privatePath, snapshot, null);
    }
  }

  /** A request that left nothing for the caller to delete. */
  public record Failed(Cause cause, IOException error) implements Result {
    static Failed of(IOException error) {
      return new Failed(
          switch (error) {
            case NoSpaceException _ -> Cause.NO_SPACE;
            case FileSystemException _ -> Cause.FILE_SYSTEM;
            default -> Cause.UNAVAILABLE;
          },
          error);
    }
  }

  /** Why a request failed. */
  public enum Cause {
    /** The grid could not deliver the content. */
    UNAVAILABLE,
    /** The content does not fit beside the disk reserve. */
    NO_SPACE,
    FILE_SYSTEM
  }

  /** A request, its staging path, and its result so far. Owned by one thread at a time. */
  private static final class Slot {
    final Request request;
    final String path;
    byte @Nullable [] bytes;
    @Nullable Result result;

    Slot(Request request, String path) {
      this.request = request;
      this.path = path;
    }

    Item getItem() {
      return request.version().item();
    }

    void setStaged(FileStat stat) {
      result = new Staged(path, new Snapshot(stat, Snapshot.getHash(getItem()), false));
    }
  }

  private interface Step {
    void run(Slot slot) throws IOException;
  }

  private final Scheduler scheduler;
  private final WorkingCopy workingCopy;
  private final FileSystem fileSystem;
  private final PrivateArea privateArea;
  private final FolderContent content;
  private final DiskReserve reserve;
  private final LargeFileDownloader downloader;

  /** Whether the disk has refused the last small file, as a read-only one or a quota does. */
  private volatile boolean hasWriteFailed;

  FileStager(
      Scheduler scheduler,
      WorkingCopy workingCopy,
      PrivateArea privateArea,
      FolderContent content,
      DiskReserve reserve,
      LargeFileDownloader downloader) {
    this.scheduler = scheduler;
    this.workingCopy = workingCopy;
    this.fileSystem = workingCopy.fileSystem();
    this.privateArea = privateArea;
    this.content = content;
    this.reserve = reserve;
    this.downloader = downloader;
  }

  /** Stages a batch of a {@link TransferQueue}. Returns one result per request, and never fails. */
  public CompletableFuture<List<Result>> stageBatch(Priority priority, List<Request> requests) {
    Lane lane = priority.getLane();
    String directory = privateArea.chooseDirectory(lane);
    List<Slot> slots =
        requests.stream()
            .map(request -> new Slot(request, privateArea.allocatePath(directory)))
            .toList();
    return runOnWorker(
            lane,
            listPending(slots, request -> request.getSize() == 0 || request.hasIdenticalSource()),
            this::stageLocally)
        // On a full or failing disk, each retry would otherwise download its small files again.
        .thenCompose(_ ->
            runOnWorker(
                lane,
                listPending(
                    slots, request -> (reserve.isLow() || hasWriteFailed) && !request.isLarge()),
                this::probeWrite))
        .thenCompose(_ -> {
          List<CompletableFuture<Void>> downloads = new ArrayList<>();
          downloads.add(
              downloadSmallFiles(priority, listPending(slots, request -> !request.isLarge())));
          listPending(slots, Request::isLarge)
              .forEach(slot -> downloads.add(downloadLargeFile(priority, slot)));
          return Futures.awaitAll(downloads);
        })
        .thenApply(_ -> slots.stream().map(slot -> Objects.requireNonNull(slot.result)).toList());
  }

  /** Stops the downloads for {@code path} and abandons their bytes, once it needs no content. */
  public void forgetDownload(String path) {
    downloader.forgetDownload(path);
  }

  private static List<Slot> listPending(List<Slot> slots, Predicate<Request> filter) {
    return slots.stream().filter(slot -> slot.result == null && filter.test(slot.request)).toList();
  }

  private CompletableFuture<Void> downloadSmallFiles(Priority priority, List<Slot> slots) {
    if (slots.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<CompletableFuture<byte[]>> downloads =
        content.downloadBatch(
            priority, slots.stream().map(slot -> slot.request.version()).toList());
    List<CompletableFuture<Void>> handled = new ArrayList<>(slots.size());
    for (int index = 0; index < slots.size(); index++) {
      Slot slot = slots.get(index);
      handled.add(
          recordFailure(slot, downloads.get(index).thenAccept(bytes -> slot.bytes = bytes)));
    }
    return Futures.awaitAll(handled)
        .thenCompose(_ ->
            Workers.runAction(
                scheduler,
                priority.getLane(),
                () -> writeDownloads(listPending(slots, _ -> true))));
  }

  private CompletableFuture<Void> downloadLargeFile(Priority priority, Slot slot) {
    return recordFailure(
        slot,
        downloader
            .downloadFile(priority, slot.request, slot.path)
            .thenCompose(_ -> runOnWorker(Lane.BULK, List.of(slot), this::reopenAndFinishFile)));
  }

  private static CompletableFuture<Void> recordFailure(Slot slot, CompletableFuture<Void> step) {
    return step.exceptionally(error -> {
      slot.result = Failed.of(Futures.requireIoException(error));
      return null;
    });
  }

  private CompletableFuture<Void> runOnWorker(Lane lane, List<Slot> slots, Step step) {
    if (slots.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return Workers.runAction(scheduler, lane, () -> runStep(slots, step));
  }

  private void runStep(List<Slot> slots, Step step) {
    for (Slot slot : slots) {
      try {
        step.run(slot);
      } catch (IOException e) {
        slot.result =
            new Failed(e instanceof NoSpaceException ? Cause.NO_SPACE : Cause.FILE_SYSTEM, e);
        workingCopy.discardFiles(List.of(slot.path));
      }
    }
  }

  private void stageLocally(Slot slot) throws IOException {
    String linkTarget = slot.request.linkTarget();
    if (linkTarget != null) {
      fileSystem.stageSymlink(
          slot.path, linkTarget, slot.request.path(), slot.request.isDirectoryLink());
      FileStat stat = fileSystem.statPath(slot.path);
      if (stat == null) {
        throw new NoSuchFileException(slot.path);
      }
      slot.setStaged(stat);
    } else if (slot.getItem() instanceof Item.Directory) {
      fileSystem.createDirectory(slot.path);
      // The snapshot of a directory has no inode number.
      slot.result =
          new Staged(
              slot.path,
              Snapshot.ofDirectory(slot.getItem().permissions()),
              fileSystem.statPath(slot.path));
    } else if (slot.request.getSize() == 0) {
      writeFile(slot, new byte[0]);
    } else if (copySource(slot)) {
      reopenAndFinishFile(slot);
    } else {
      FileOperations.deleteIfExists(fileSystem, slot.path);
    }
  }

  /** Returns whether the local source still had the content. If not, the grid has it. */
  private boolean copySource(Slot slot) throws NoSpaceException {
    try (var _ = reserve.claimSpace(slot.request.path(), slot.request.getSize())) {
      workingCopy.copyFile(Objects.requireNonNull(slot.request.source()).diskPath(), slot.path);
      Snapshot copy = workingCopy.takeSnapshot(slot.path);
      return copy != null && copy.hasContentOf(slot.getItem());
    } catch (NoSpaceException e) {
      throw e;
    } catch (IOException _) {
      return false;
    }
  }

  /** Claims space once for all of {@code slots} or, if they do not fit together, for each. */
  private void writeDownloads(List<Slot> slots) {
    long byteCount = slots.stream().mapToLong(slot -> slot.request.getSize()).sum();
    try (var _ = reserve.claimSpace("", byteCount)) {
      runStep(slots, slot -> writeFile(slot, Objects.requireNonNull(slot.bytes)));
    } catch (IOException _) {
      runStep(slots, this::writeDownload);
    }
  }

  private void writeDownload(Slot slot) throws IOException {
    try (var _ = reserve.claimSpace(slot.request.path(), slot.request.getSize())) {
      writeFile(slot, Objects.requireNonNull(slot.bytes));
    }
  }

  /** Fails if the content of {@code slot} could not be stored. */
  private void probeWrite(Slot slot) throws IOException {
    try (var _ = reserve.claimSpace(slot.request.path(), slot.request.getSize())) {
      if (hasWriteFailed) {
        writeFile(slot, new byte[(int) slot.request.getSize()]);
        slot.result = null;
        fileSystem.deleteFile(slot.path);
      }
    }
  }

  private void writeFile(Slot slot, byte[] bytes) throws IOException {
    try (FileHandle file = fileSystem.openFile(slot.path, FileSystem.OpenMode.CREATE_NEW)) {
      file.writeBytes(0, ByteBuffer.wrap(bytes));
      finishFile(slot, file);
      hasWriteFailed = false;
    } catch (IOException e) {
      hasWriteFailed = true;
      throw e;
    }
  }

  private void reopenAndFinishFile(Slot slot) throws IOException {
    try (FileHandle file = fileSystem.openFile(slot.path, FileSystem.OpenMode.READ_WRITE)) {
      finishFile(slot, file);
    }
  }

  private static void finishFile(Slot slot, FileHandle file) throws IOException {
    Item.File item = (Item.File) slot.getItem();
    file.setAttributes(item.modifiedNanos(), item.permissions());
    slot.setStaged(file.getStat());
  }
}
