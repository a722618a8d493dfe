package no.flette.device.recovery;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import no.flette.core.PathKeys;
import no.flette.device.disk.ChecksummedRecords;
import no.flette.device.index.SpooledFile;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystem.OpenMode;
import org.slf4j.LoggerFactory;

/**
 * Copies the spool's rows to the working copy, so that the queued saves and deletes outlive the
 * index. It follows the index asynchronously, one write at a time. Confined to the event loop.
 */
public final class SpoolLog {
  private static final String PATH = PathKeys.METADATA_DIRECTORY + "/spool-v1";
  private static final int MAX_SMALL_LOG_RECORD_COUNT = 1024;

  private final FolderContext context;
  private final FileSystem fileSystem;
  private final Set<Long> sequences = new HashSet<>();
  private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
  private int recordCount;
  private int failureCount;
  private boolean needsRewrite = true;
  private boolean isWriting;

  public SpoolLog(FolderContext context) {
    this.context = context;
    this.fileSystem = context.getFileSystem();
  }

  /** Returns the recorded deletes, and the saves whose copies exist, oldest first. Blocking. */
  public static List<SpooledFile> readFiles(FileSystem root) throws IOException {
    ByteBuffer input;
    try {
      input = ByteBuffer.wrap(FileOperations.readAll(root, PATH));
    } catch (NoSuchFileException _) {
      return List.of();
    }
    Map<Long, SpooledFile> filesBySequence = new TreeMap<>();
    byte[] payload;
    while ((payload = ChecksummedRecords.readPayload(input)) != null
        && payload.length >= Long.BYTES) {
      long sequence = ByteBuffer.wrap(payload).getLong();
      byte[] row = Arrays.copyOfRange(payload, Long.BYTES, payload.length);
      if (row.length == 0) {
        filesBySequence.remove(sequence);
      } else {
        filesBySequence.put(sequence, SpooledFile.decodeRow(sequence, row));
      }
    }
    List<SpooledFile> files = new ArrayList<>();
    for (SpooledFile file : filesBySequence.values()) {
      if (file.isDelete() || root.statPath(file.spoolPath()) != null) {
        files.add(file);
      }
    }
    return files;
  }

  public void startRecording() {
    context
        .index()
        .getJournal()
        .addSpoolObserver((file, isStored) -> {
          addRecord(file, isStored);
          scheduleWrite();
        });
    scheduleWrite();
  }

  private void addRecord(SpooledFile file, boolean isStored) {
    if (isStored) {
      sequences.add(file.sequence());
    } else {
      sequences.remove(file.sequence());
    }
    byte[] row = isStored ? file.encodeRow() : new byte[0];
    unwritten.writeBytes(
        ChecksummedRecords.encodeRecord(
            ByteBuffer.allocate(Long.BYTES + row.length)
                .putLong(file.sequence())
                .put(row)
                .array()));
    recordCount++;
  }

  private void scheduleWrite() {
    if (!isWriting) {
      isWriting = true;
      context.getScheduler().execute(this::writeRecords);
    }
  }

  private void writeRecords() {
    boolean isRewrite =
        needsRewrite
            || sequences.isEmpty()
            || recordCount > Math.max(MAX_SMALL_LOG_RECORD_COUNT, 4 * sequences.size());
    if (isRewrite) {
      unwritten.reset();
      recordCount = 0;
      context.index().getJournal().listSpooled().forEach(file -> addRecord(file, true));
    }
    // An empty spool has no file to append to.
    needsRewrite = sequences.isEmpty();
    byte[] records = unwritten.toByteArray();
    unwritten.reset();
    Scheduler scheduler = context.getScheduler();
    scheduler.observeFuture(
        Workers.runAction(scheduler, Lane.INTERACTIVE, () -> writeFile(records, isRewrite)),
        _ -> {
          failureCount = 0;
          isWriting = false;
          if (unwritten.size() > 0) {
            scheduleWrite();
          }
        },
        error -> {
          if (failureCount == 0) {
            LoggerFactory.getLogger(SpoolLog.class)
                .warn(
                    "folder {}: cannot write {}: {}",
                    context.folderName(),
                    PATH,
                    Errors.describeError(error));
          }
          needsRewrite = true;
          scheduler.scheduleTask(Backoff.getDelay(failureCount++), this::writeRecords);
        });
  }

  private void writeFile(byte[] records, boolean isRewrite) throws IOException {
    context.workingCopy().verifyRoot();
    if (records.length == 0) {
      if (fileSystem.statPath(PATH) != null) {
        fileSystem.deleteFile(PATH);
      }
    } else if (isRewrite) {
      FileOperations.writeAtomically(fileSystem, PATH, records);
    } else {
      try (FileHandle file = fileSystem.openFile(PATH, OpenMode.READ_WRITE)) {
        file.writeBytes(file.getStat().size(), ByteBuffer.wrap(records));
        file.syncFile();
      }
    }
  }
}
