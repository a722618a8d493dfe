package no.flette.device.filter;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.index.IgnoreTable;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;
import org.slf4j.LoggerFactory;

/**
 * A copy of the {@link IgnoreTable} in the working copy. Without it, the loss of the index would
 * publish the withheld paths, and those of a rule that ends before the rebuild.
 */
public final class IgnoreStateFile {
  private static final String PATH = PathKeys.METADATA_DIRECTORY + "/ignored-v1";
  private static final Duration WRITE_DELAY = Duration.ofMillis(50);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final FileSystem fileSystem;
  private final IgnoreTable table;
  private boolean isOutdated;
  private boolean isWriting;
  private int failureCount;

  IgnoreStateFile(Scheduler scheduler, FileSystem fileSystem, IgnoreTable table) {
    this.scheduler = scheduler;
    this.fileSystem = fileSystem;
    this.table = table;
  }

  /**
   * Returns the argument of {@link IgnoreTable#importRows}; empty without a valid file. Blocking.
   */
  public static byte[] readRows(FileSystem fileSystem) throws IOException {
    byte[] content;
    try {
      content = FileOperations.readAll(fileSystem, PATH);
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
    byte[] rows = Arrays.copyOf(content, Math.max(0, content.length - Hash.BYTES));
    if (Arrays.equals(content, appendChecksum(rows))) {
      return rows;
    }
    LoggerFactory.getLogger(IgnoreStateFile.class).warn("{} has a wrong checksum", PATH);
    return new byte[0];
  }

  /** Makes the file follow the table soon. */
  void scheduleWrite() {
    isOutdated = true;
    if (!isWriting) {
      isWriting = true;
      scheduler.scheduleTask(failureCount == 0 ? WRITE_DELAY : RETRY_DELAY, this::writeRows);
    }
  }

  private void writeRows() {
    isOutdated = false;
    byte[] rows = table.exportRows();
    scheduler.observeFuture(
        Workers.runAction(
            scheduler,
            Lane.INTERACTIVE,
            () -> {
              if (!Arrays.equals(rows, readRows(fileSystem))) {
                FileOperations.writeAtomically(fileSystem, PATH, appendChecksum(rows));
              }
            }),
        _ -> {
          failureCount = 0;
          isWriting = false;
          if (isOutdated) {
            scheduleWrite();
          }
        },
        error -> {
          if (failureCount++ == 0) {
            LoggerFactory.getLogger(IgnoreStateFile.class)
                .warn("cannot write {}: {}", PATH, Errors.describeError(error));
          }
          isWriting = false;
          scheduleWrite();
        });
  }

  private static byte[] appendChecksum(byte[] rows) {
    return ByteBuffer.allocate(rows.length + Hash.BYTES)
        .put(rows)
        .put(Hash.computeHash(rows).toBytes())
        .array();
  }
}
