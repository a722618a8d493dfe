package no.flette.device.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import no.flette.core.PathKeys;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileSystem;

/**
 * The durable form of {@link ProtectedFiles}. Two files are overwritten in turn, so a torn write
 * leaves the previous list, and a shorter list needs no free space. Blocking.
 */
final class ProtectionList {
  static final String NAME_PREFIX = "protected-v1.";
  private static final int FILE_COUNT = 2;

  private final FileSystem fileSystem;
  private long sequence;
  private byte[] storedRows = encodeRows(List.of());

  ProtectionList(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  List<Protection> readList() throws IOException {
    for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
      String path = getPath(fileIndex);
      byte[] payload =
          fileSystem.statPath(path) == null
              ? null
              : ChecksummedRecords.readPayload(
                  ByteBuffer.wrap(FileOperations.readAll(fileSystem, path)));
      if (payload != null) {
        RowReader record = new RowReader(payload);
        long storedSequence = record.readNumber();
        if (storedSequence > sequence) {
          sequence = storedSequence;
          storedRows = record.readBytes();
        }
      }
    }
    return new RowReader(storedRows).readList(ProtectionList::readRow);
  }

  /** Makes {@code protections} durable, unless they are already. */
  void writeList(List<Protection> protections) throws IOException {
    byte[] rows = encodeRows(protections);
    if (Arrays.equals(rows, storedRows)) {
      return;
    }
    RowWriter record = new RowWriter();
    record.writeNumber(sequence + 1);
    record.writeBytes(rows);
    String path = getPath(sequence + 1);
    // After a failure either list may be durable, so the next call must write.
    storedRows = new byte[0];
    try (FileHandle file =
        fileSystem.openFile(
            path,
            fileSystem.statPath(path) == null
                ? FileSystem.OpenMode.CREATE_NEW
                : FileSystem.OpenMode.READ_WRITE)) {
      file.writeBytes(0, ByteBuffer.wrap(ChecksummedRecords.encodeRecord(record.toBytes())));
    }
    fileSystem.syncPaths(List.of(path, PathKeys.METADATA_DIRECTORY));
    sequence++;
    storedRows = rows;
  }

  private static byte[] encodeRows(List<Protection> protections) {
    RowWriter rows = new RowWriter();
    rows.writeList(protections, ProtectionList::writeRow);
    return rows.toBytes();
  }

  private static void writeRow(RowWriter row, Protection protection) {
    row.writeText(protection.diskPath());
    row.writeNumber(protection.state() == Protection.State.OVERRIDDEN ? 1 : 0);
    row.writeLong(protection.inode());
    row.writeNumber(protection.generation());
    row.writeNumber(protection.size());
    row.writeLong(protection.modifiedNanos());
  }

  private static Protection readRow(RowReader row) throws IOException {
    return new Protection(
        row.readText(),
        row.readNumber() == 1 ? Protection.State.OVERRIDDEN : Protection.State.PENDING,
        row.readLong(),
        row.readInt(),
        row.readNumber(),
        row.readLong());
  }

  private static String getPath(long sequence) {
    return PathKeys.joinPath(PathKeys.METADATA_DIRECTORY, NAME_PREFIX + sequence % FILE_COUNT);
  }
}
