package no.flette.device.transfer;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import no.flette.device.disk.PrivateArea;
import no.flette.device.disk.WorkingCopy;
import no.flette.grid.content.FolderContent;
import no.flette.platform.Environment;

/** The executors that move one folder's content between its disk and the grid. */
public final class FolderTransfers {
  private final LargeFileUploader uploader;
  private final LargeFileDownloader downloader;
  private final FileStager stager;

  /** {@code hasPendingInstalls} returns whether any path of the folder may need a download. */
  public FolderTransfers(
      Environment environment,
      WorkingCopy workingCopy,
      PrivateArea privateArea,
      FolderContent content,
      BooleanSupplier hasPendingInstalls) {
    DiskReserve reserve = new DiskReserve(workingCopy.fileSystem());
    uploader = new LargeFileUploader(environment, workingCopy, content, reserve);
    downloader =
        new LargeFileDownloader(environment, workingCopy, content, reserve, hasPendingInstalls);
    stager =
        new FileStager(
            environment.scheduler(), workingCopy, privateArea, content, reserve, downloader);
  }

  public LargeFileUploader getUploader() {
    return uploader;
  }

  public FileStager getStager() {
    return stager;
  }

  /** Returns the running transfers of files larger than one chunk. */
  public List<TransferProgress> listProgress() {
    return Stream.concat(uploader.running.streamProgress(), downloader.running.streamProgress())
        .toList();
  }
}
