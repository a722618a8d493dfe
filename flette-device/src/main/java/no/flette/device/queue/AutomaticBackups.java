package no.flette.device.queue;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.device.disk.DiscardedFiles;
import no.flette.device.filter.PathWarning;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import no.flette.platform.Workers;

/** Keeps and reports the {@link DiscardedFiles} that no command has told the user about. */
public final class AutomaticBackups {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  /** Blocking work that moves files into {@code directory}. */
  public interface Backup {
    void moveFiles(String directory) throws IOException;
  }

  private final FolderContext context;
  private List<String> directories = List.of();
  private boolean isPollScheduled;

  public AutomaticBackups(FolderContext context) {
    this.context = context;
    context.getScheduler().observeFuture(readDirectories(), _ -> {});
  }

  public CompletableFuture<Void> runBackup(Lane lane, Backup backup) {
    String directory =
        DiscardedFiles.formatAutomaticDirectory(context.environment().clock().getWallMillis());
    return Workers.runAction(
            context.getScheduler(),
            lane,
            () -> {
              context.workingCopy().verifyRoot();
              backup.moveFiles(directory);
            })
        .thenCompose(_ -> readDirectories());
  }

  public Optional<PathWarning> findWarning() {
    return directories.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new PathWarning(
                DiscardedFiles.ROOT,
                ("has files that this device removed or replaced, and that the history may lack, in"
                        + " %s%s; delete them if you need none")
                    .formatted(
                        directories.getLast(),
                        directories.size() > 1
                            ? " and %d more".formatted(directories.size() - 1)
                            : "")));
  }

  private CompletableFuture<Void> readDirectories() {
    return FolderContext.recoverFromFailure(
        context
            .getScheduler()
            .offloadWork(
                Lane.BULK, () -> DiscardedFiles.listAutomaticDirectories(context.getFileSystem()))
            .thenAccept(names -> {
              directories = names;
              if (!names.isEmpty()) {
                schedulePoll();
              }
            }),
        _ -> schedulePoll());
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      context
          .getScheduler()
          .scheduleTask(
              POLL_INTERVAL,
              () -> {
                isPollScheduled = false;
                context.getScheduler().observeFuture(readDirectories(), _ -> {});
              });
    }
  }
}
