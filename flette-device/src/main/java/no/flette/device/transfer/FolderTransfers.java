package no.flette.device.transfer;

import no.flette.device.disk.PrivateArea;
import no.flette.device.disk.WorkingCopy;
import no.flette.grid.content.FolderContent;
import no.flette.platform.Environment;

/** The executors that move one folder's content between its disk and the grid. */
public final class FolderTransfers {
  private final LargeFileUploader uploader;
  private final FileStager stager;

  public FolderTransfers(
      Environment environment,
      WorkingCopy workingCopy,
      PrivateArea privateArea,
      FolderContent content) {
    uploader = new LargeFileUploader(environment.scheduler(), workingCopy, content);
    stager = new FileStager(environment.scheduler(), workingCopy, privateArea, content);
  }

  public LargeFileUploader getUploader() {
    return uploader;
  }

  public FileStager getStager() {
    return stager;
  }
}
