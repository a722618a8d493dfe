package no.flette.device.task;

import java.io.IOException;
import no.flette.device.disk.PrivateArea;
import no.flette.device.work.FolderContext;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Workers;

/** Creates the private directories again. Installs fail after a tool has removed the empty ones. */
final class PrivateAreaRepair {
  private final FolderContext context;
  private boolean isRunning;

  PrivateAreaRepair(FolderContext context) {
    this.context = context;
  }

  void startRepair() {
    if (!isRunning) {
      isRunning = true;
      context
          .getScheduler()
          .observeFuture(
              Futures.ignoreIoFailure(
                  Workers.runAction(
                      context.getScheduler(), Lane.INTERACTIVE, this::restoreDirectories)),
              _ -> isRunning = false);
    }
  }

  private void restoreDirectories() throws IOException {
    context.workingCopy().verifyRoot();
    PrivateArea.restoreDirectories(context.getFileSystem());
  }
}
