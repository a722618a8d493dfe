package no.flette.testkit.simulator;

import java.io.IOException;
import java.nio.ByteBuffer;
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

  private final RunContext context;
  private final Workstation station;

  ApplicationSaves(RunContext context, Workstation station) {
    this.context = context;
    this.station = station;
  }

  void saveThroughTemporaryFile(String path, int contentId, OldFile oldFile) throws IOException {
    String temporary = path + WorkingCopyReader.TEMPORARY_SUFFIX;
    beginSequence(path, temporary, context.contents.getBytes(contentId));
    Action finish =
        () -> {
          requireApplicationFile(temporary);
          if (station.editor.isDirectory(path)) {
            station.disk.deleteFile(temporary);
          } else {
            station.editor.moveOver(temporary, path, contentId);
          }
          station.setBusy(path, false);
        };
    station.continueLater(
        0.5,
        () -> {
          removeOldFile(path, oldFile);
          station.continueLater(2, finish);
        });
  }

  /** Truncates the file, and writes it in two halves through one handle. */
  void saveSlowlyInPlace(String path, int contentId) throws IOException {
    ShownVersion seen = station.reader.findVersion(path);
    if (seen != null && (seen.type() != FileStat.Type.FILE || seen.role() != Role.MAIN)) {
      return;
    }
    context.world.trace(station.name + " starts writing c" + contentId + " to " + path);
    station.setBusy(path, true);
    station.writeHandleSequences.put(path, Long.MAX_VALUE);
    // The truncation destroys the old version before the new one exists.
    Write truncation = seen == null ? null : station.editor.recordDelete(seen);
    byte[] bytes = context.contents.getBytes(contentId);
    int half = bytes.length / 2;
    FileHandle file =
        station.disk.open(path, seen == null ? OpenMode.CREATE_NEW : OpenMode.READ_WRITE);
    file.truncate(0);
    file.write(0, ByteBuffer.wrap(bytes, 0, half));
    station.continueLater(
        4,
        () -> {
          file.write(half, ByteBuffer.wrap(bytes, half, bytes.length - half));
          file.close();
          if (truncation != null) {
            context.history.removeWrite(truncation);
          }
          station.editor.recordSave(path, contentId, seen);
          station.setBusy(path, false);
          station.writeHandleSequences.put(path, context.history.advanceSequence());
        });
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
    station.continueLater(10, () -> saveOrClose(document, lock));
  }

  private void saveOrClose(ShownVersion loaded, String lock) throws IOException {
    String path = loaded.diskPath();
    ShownVersion current = station.reader.findVersion(path);
    if (current == null || current.key().contentId() != loaded.key().contentId()) {
      throw new Violation(
          Invariant.P3_CONCURRENT_KEPT,
          station.name + " replaced open " + loaded.key() + " with " + current);
    }
    if (context.drawChance(0.5)) {
      station.editor.writeInPlace(path, station.user.createContent(path));
      ShownVersion saved = Objects.requireNonNull(station.reader.findVersion(path));
      station.continueLater(5, () -> saveOrClose(saved, lock));
    } else {
      context.world.trace(station.name + " closes " + path);
      requireApplicationFile(lock);
      station.disk.deleteFile(lock);
      station.setBusy(path, false);
    }
  }

  private void removeOldFile(String path, OldFile oldFile) throws IOException {
    ShownVersion old = station.reader.findVersion(path);
    if (old == null || oldFile == OldFile.OVERWRITTEN) {
      return;
    }
    String backup = path + ".bak";
    if (oldFile == OldFile.RENAMED_TO_BACKUP
        && !station.isBusy(backup)
        && station.editor.isObservableMove(old.key().contentId(), backup)) {
      station.editor.renameFile(old, backup);
    } else {
      station.editor.deleteEntry(path);
    }
  }

  private void beginSequence(String path, String applicationPath, byte[] bytes) throws IOException {
    context.world.trace(station.name + " creates " + applicationPath);
    station.setBusy(path, true);
    context.applicationPaths.add(applicationPath);
    station.disk.writeFile(applicationPath, bytes);
  }

  private void requireApplicationFile(String path) throws IOException {
    if (station.disk.stat(path) == null) {
      throw new Violation(
          Invariant.I8_LOCAL_BYTES_KEPT, station.name + " removed the application's file " + path);
    }
  }
}
