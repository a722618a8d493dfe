package no.flette.device.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import no.flette.core.PathKeys;
import no.flette.platform.Environment;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.slf4j.LoggerFactory;

/** The backups of discarded changes, in one directory per discard that is named by its time. */
public final class DiscardedFiles {
  public static final Duration RETENTION = Duration.ofDays(30);

  private static final String ROOT = PathKeys.METADATA_DIRECTORY + "/discarded";
  private static final Duration EXPIRY_INTERVAL = Duration.ofHours(4);

  private DiscardedFiles() {}

  public static String formatDirectory(long wallMillis) {
    return ROOT + "/" + wallMillis;
  }

  /** Deletes the expired backups now and periodically. Call on the event loop. */
  public static void startExpiry(Environment environment, FileSystem fileSystem) {
    Scheduler scheduler = environment.scheduler();
    long oldestMillis = environment.clock().getWallMillis() - RETENTION.toMillis();
    scheduler.observeFuture(
        Workers.runAction(
            scheduler, Lane.BULK, () -> deleteBackupsBefore(fileSystem, oldestMillis)),
        _ -> {},
        error ->
            LoggerFactory.getLogger(DiscardedFiles.class)
                .warn("cannot delete expired files in {}: {}", ROOT, Errors.describeError(error)));
    scheduler.scheduleTask(EXPIRY_INTERVAL, () -> startExpiry(environment, fileSystem));
  }

  private static void deleteBackupsBefore(FileSystem fileSystem, long oldestMillis)
      throws IOException {
    if (fileSystem.statPath(ROOT) == null) {
      return;
    }
    for (String name : fileSystem.listNames(ROOT)) {
      if (name.matches("[0-9]{13}") && Long.parseLong(name) < oldestMillis) {
        deleteTree(fileSystem, PathKeys.joinPath(ROOT, name));
      }
    }
  }

  private static void deleteTree(FileSystem fileSystem, String path) throws IOException {
    FileStat stat = fileSystem.statPath(path);
    if (stat != null && stat.type() == FileStat.Type.DIRECTORY) {
      for (String name : fileSystem.listNames(path)) {
        deleteTree(fileSystem, PathKeys.joinPath(path, name));
      }
    }
    PrivateArea.discardFiles(fileSystem, List.of(path));
  }
}
