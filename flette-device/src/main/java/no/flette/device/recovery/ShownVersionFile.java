package no.flette.device.recovery;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import no.flette.core.PathKeys;
import no.flette.device.disk.RootMarker;
import no.flette.device.disk.WorkingCopy;
import no.flette.grid.format.FormatException;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystem.OpenMode;

/** The blocking operations of a {@link ShownVersionLog}, on its file and on the replacement. */
public record ShownVersionFile(WorkingCopy workingCopy) {
  private static final String PATH = RootMarker.SHOWN_LOG_PATH;
  private static final String REPLACEMENT_PATH = PATH + ".new";

  /** A quarter of the default heap, and the largest log of 6 million files. */
  private static final long MAX_READ_BYTES = 256 << 20;

  long getSize() throws IOException {
    FileStat stat = getFileSystem().statPath(PATH);
    return stat == null ? 0 : stat.size();
  }

  /** Reads the log of the working copy at {@code root}, and changes nothing. */
  public static ShownVersionTable readTable(FileSystem root) throws IOException {
    FileStat stat = root.statPath(PATH);
    if (stat == null || stat.size() == 0) {
      return ShownVersionTable.EMPTY;
    }
    FormatException.checkRange("size of " + PATH, stat.size(), 1, MAX_READ_BYTES);
    return ShownVersionTable.parseLog(
        FileOperations.readAll(root, PATH), TimeUnit.NANOSECONDS.toMillis(stat.modifiedNanos()));
  }

  /** Also removes a torn append, and syncs the records that a crashed process left unsynced. */
  ShownVersionTable recoverTable() throws IOException {
    long size = getSize();
    if (size == 0) {
      return ShownVersionTable.EMPTY;
    }
    ShownVersionTable table = readTable(getFileSystem());
    if (table.getByteCount() < size) {
      workingCopy.verifyRoot();
      try (FileHandle file = getFileSystem().openFile(PATH, OpenMode.READ_WRITE)) {
        file.truncateFile(table.getByteCount());
      }
    }
    syncRecords();
    return table;
  }

  /** Returns the new size. */
  long appendRecords(List<ShownVersion> records) throws IOException {
    return appendBlock(PATH, records);
  }

  void syncRecords() throws IOException {
    getFileSystem().syncPaths(List.of(PATH, PathKeys.METADATA_DIRECTORY));
  }

  void deleteRecords() throws IOException {
    workingCopy.verifyRoot();
    FileOperations.deleteIfExists(getFileSystem(), PATH);
    syncRecords();
  }

  void startReplacement() throws IOException {
    FileOperations.deleteIfExists(getFileSystem(), REPLACEMENT_PATH);
  }

  void appendToReplacement(List<ShownVersion> records) throws IOException {
    appendBlock(REPLACEMENT_PATH, records);
  }

  /** Returns the new size. */
  long finishReplacement() throws IOException {
    getFileSystem().syncPaths(List.of(REPLACEMENT_PATH));
    FileOperations.deleteIfExists(getFileSystem(), PATH);
    getFileSystem().renamePath(REPLACEMENT_PATH, PATH);
    return getSize();
  }

  private long appendBlock(String path, List<ShownVersion> records) throws IOException {
    workingCopy.verifyRoot();
    FileStat stat = getFileSystem().statPath(path);
    try (FileHandle file =
        getFileSystem().openFile(path, stat == null ? OpenMode.CREATE_NEW : OpenMode.READ_WRITE)) {
      file.writeBytes(stat == null ? 0 : stat.size(), ShownVersionTable.encodeBlock(records));
      return file.getStat().size();
    }
  }

  private FileSystem getFileSystem() {
    return workingCopy.fileSystem();
  }
}
