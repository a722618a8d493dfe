package no.flette.testkit.simulator;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.SimulatedDisk.Action;
import no.flette.testkit.simulator.Violation.Invariant;
import no.flette.testkit.simulator.WorkingCopyReader.Role;
import no.flette.testkit.simulator.WorkingCopyReader.ShownVersion;

/** The multi-step sequences with which applications open and save documents. */
final class ApplicationSaves {
  /** What happens to the old file before the temporary file takes its name. */
  enum OldFile {
    OVERWRITTEN,
    DELETED,
    RENAMED_TO_BACKUP
  }

  private static final Duration READ_EVENT_DELAY = Duration.ofSeconds(1);

  private final RunContext context;
  private final Workstation workstation;

  ApplicationSaves(RunContext context, Workstation workstation) {
    this.context = context;
    this.workstation = workstation;
  }

  void saveThroughTemporaryFile(String path, int contentId, OldFile oldFile) throws IOException {
    String temporary = path + WorkingCopyReader.TEMPORARY_SUFFIX;
    beginSequence(path, temporary, context.contents.getBytes(contentId));
    Action finish =
        () -> {
          requireApplicationFile(temporary);
          if (workstation.editor.isDirectory(path)) {
            workstation.disk.deleteFile(temporary);
          } else {
            workstation.editor.moveOver(temporary, path, contentId);
          }
          workstation.setBusy(path, false);
        };
    workstation.continueLater(
        0.5,
        () -> {
          removeOldFile(path, oldFile);
          workstation.continueLater(2, finish);
        });
  }

  /** Truncates the file, and writes it in two halves through one handle. */
  void saveSlowlyInPlace(String path, int contentId) throws IOException {
    ShownVersion seen = workstation.reader.findVersion(path);
    if (seen != null && (seen.type() != FileStat.Type.FILE || seen.role() != Role.MAIN)) {
      return;
    }
    context.world.traceMessage(workstation.name + " starts writing c" + contentId + " to " + path);
    workstation.setBusy(path, true);
    workstation.writeHandleSequences.put(path, Long.MAX_VALUE);
    // The truncation destroys the old version before the new one exists.
    Write truncation = seen == null ? null : workstation.editor.recordDelete(seen);
    byte[] bytes = context.contents.getBytes(contentId);
    int half = bytes.length / 2;
    FileHandle file =
        workstation.disk.openFile(path, seen == null ? OpenMode.CREATE_NEW : OpenMode.READ_WRITE);
    file.truncateFile(0);
    file.writeBytes(0, ByteBuffer.wrap(bytes, 0, half));
    List<String> openPaths = new ArrayList<>(List.of(path));
    if (workstation.editor.isRacing()) {
      context.scheduleAction(Duration.ZERO, () -> followOpenFile(file, openPaths));
    }
    workstation.continueLater(
        4,
        () -> {
          file.writeBytes(half, ByteBuffer.wrap(bytes, half, bytes.length - half));
          file.close();
          if (truncation != null) {
            context.history.removeWrite(truncation);
          }
          workstation.editor.recordSave(path, contentId, seen);
          for (String openPath : openPaths) {
            workstation.setBusy(openPath, false);
            workstation.writeHandleSequences.put(openPath, context.history.advanceSequence());
          }
          openPaths.clear();
        });
  }

  /** The system call that a save races with may rename its file, which is then open there. */
  private void followOpenFile(FileHandle file, List<String> openPaths) throws IOException {
    if (openPaths.isEmpty() || workstation.disk.statPath(openPaths.getFirst()) != null) {
      return;
    }
    for (Map.Entry<String, FileStat> entry : workstation.device.listEntries().entrySet()) {
      if (entry.getValue().equals(file.getStat())) {
        openPaths.add(entry.getKey());
        workstation.setBusy(entry.getKey(), true);
        workstation.writeHandleSequences.put(entry.getKey(), Long.MAX_VALUE);
      }
    }
  }

  /** Creates a lock file and loads the document, which must then keep its bytes until closed. */
  void openDocument(ShownVersion document) throws IOException {
    String path = document.diskPath();
    int nameStart = path.lastIndexOf('/') + 1;
    String lock =
        path.substring(0, nameStart)
            + ".~lock."
            + path.substring(nameStart)
            + WorkingCopyReader.LOCK_SUFFIX;
    beginSequence(path, lock, new byte[] {1});
    try (FileHandle file = workstation.disk.openFile(path, OpenMode.READ)) {
      file.readBytes(0, new byte[1], 0, 1);
    }
    Runnable deliverLoad =
        workstation.unobservedSaves.recordLoad(document.key(), workstation.isObserving());
    context.scheduleAction(READ_EVENT_DELAY, deliverLoad::run);
    workstation.continueLater(10, () -> saveOrClose(document, lock));
  }

  private void saveOrClose(ShownVersion loaded, String lock) throws IOException {
    String path = loaded.diskPath();
    ShownVersion current = workstation.reader.findVersion(path);
    if (current == null || current.key().contentId() != loaded.key().contentId()) {
      throw new Violation(
          Invariant.P3_CONCURRENT_KEPT,
          workstation.name + " replaced open " + loaded.key() + " with " + current);
    }
    if (context.drawChance(0.5)) {
      workstation.editor.writeInPlace(path, workstation.user.createContent(path));
      ShownVersion saved = Objects.requireNonNull(workstation.reader.findVersion(path));
      workstation.continueLater(5, () -> saveOrClose(saved, lock));
    } else {
      context.world.traceMessage(workstation.name + " closes " + path);
      requireApplicationFile(lock);
      workstation.disk.deleteFile(lock);
      workstation.setBusy(path, false);
    }
  }

  private void removeOldFile(String path, OldFile oldFile) throws IOException {
    ShownVersion old = workstation.reader.findVersion(path);
    if (old == null || oldFile == OldFile.OVERWRITTEN) {
      return;
    }
    String backup = path + ".bak";
    if (oldFile == OldFile.RENAMED_TO_BACKUP
        && !workstation.isBusy(backup)
        && workstation.editor.isObservableMove(old.key().contentId(), backup)) {
      workstation.editor.renameFile(old, backup);
    } else {
      workstation.editor.deleteEntry(path);
    }
  }

  private void beginSequence(String path, String applicationPath, byte[] bytes) throws IOException {
    context.world.traceMessage(workstation.name + " creates " + applicationPath);
    workstation.setBusy(path, true);
    context.applicationPaths.add(applicationPath);
    workstation.disk.writeFile(applicationPath, bytes);
  }

  private void requireApplicationFile(String path) throws IOException {
    if (workstation.disk.statPath(path) == null) {
      throw new Violation(
          Invariant.I8_LOCAL_BYTES_KEPT,
          workstation.name + " removed the application's file " + path);
    }
  }
}
