package no.flette.device.recovery;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.disk.ChecksummedRecords;
import no.flette.device.disk.RootMarker;
import no.flette.device.index.local.IgnoreTable;
import no.flette.device.index.local.PreviousIndex;
import no.flette.device.index.migration.LegacyRows;
import no.flette.device.index.rows.SpooledFile;
import no.flette.grid.format.FormatException;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.store.KeyValueStore;
import org.slf4j.LoggerFactory;

/** Reads the files that preceded the recovery journal, which old backups still have. Blocking. */
public final class LegacyLogs {
  private static final String SHOWN_PATH = RootMarker.SHOWN_LOG_PATH;
  private static final String SPOOL_PATH = PathKeys.METADATA_DIRECTORY + "/spool-v1";
  private static final String IGNORED_PATH = PathKeys.METADATA_DIRECTORY + "/ignored-v1";

  /** A quarter of the default heap, and the largest log of 6 million files. */
  private static final long MAX_SHOWN_LOG_BYTES = 256 << 20;

  private LegacyLogs() {}

  static boolean hasLogs(FileSystem root) throws IOException {
    return root.statPath(SHOWN_PATH) != null;
  }

  /** Call once the index durably has what it needs from the files. */
  public static void deleteLogs(FileSystem root) throws IOException {
    for (String path : List.of(SPOOL_PATH, IGNORED_PATH, SHOWN_PATH + ".new", SHOWN_PATH)) {
      if (root.statPath(path) != null) {
        root.deleteFile(path);
        root.syncPaths(List.of(PathKeys.METADATA_DIRECTORY));
      }
    }
  }

  public static PreviousState readState(FileSystem root) throws IOException {

    ShownVersionTable shown = readShownVersions(root);
    ByteArrayOutputStream records = new ByteArrayOutputStream();
    if (!shown.isEmpty()) {
      records.writeBytes(shown.getBytes());
      records.writeBytes(
          ShownVersionTable.encodeBlock(
              readSpooledFiles(root).stream()
                  .map(file -> ShownVersion.fromQueuedSave(file.path(), file.snapshot().hash()))
                  .toList()));
    }
    return new PreviousState(
        new PreviousIndex(records.toByteArray(), shown.getModifiedMillis(), DotSet.EMPTY),
        readIgnoreRows(root));
  }

  private static ShownVersionTable readShownVersions(FileSystem root) throws IOException {
    FileStat stat = root.statPath(SHOWN_PATH);
    if (stat == null || stat.size() == 0) {
      return ShownVersionTable.EMPTY;
    }
    try {
      FormatException.checkRange("size", stat.size(), 1, MAX_SHOWN_LOG_BYTES);
      return ShownVersionTable.parseLog(
          readFile(root, SHOWN_PATH), TimeUnit.NANOSECONDS.toMillis(stat.modifiedNanos()));
    } catch (FormatException e) {
      LoggerFactory.getLogger(LegacyLogs.class)
          .warn("{} is invalid: {}", SHOWN_PATH, e.getMessage());
      return ShownVersionTable.EMPTY;
    }
  }

  private static List<SpooledFile> readSpooledFiles(FileSystem root) throws IOException {
    ByteBuffer input = ByteBuffer.wrap(readFile(root, SPOOL_PATH));
    Map<Long, SpooledFile> filesBySequence = new TreeMap<>();
    byte[] payload;
    while ((payload = ChecksummedRecords.readPayload(input)) != null
        && payload.length >= Long.BYTES) {
      long sequence = ByteBuffer.wrap(payload).getLong();
      byte[] row = Arrays.copyOfRange(payload, Long.BYTES, payload.length);
      if (row.length == 0) {
        filesBySequence.remove(sequence);
      } else {
        filesBySequence.put(sequence, LegacyRows.readSpooledPrefix(row));
      }
    }
    return List.copyOf(filesBySequence.values());
  }

  private static List<KeyValueStore.Row> readIgnoreRows(FileSystem root) throws IOException {
    byte[] content = readFile(root, IGNORED_PATH);
    if (content.length < Hash.BYTES) {
      return List.of();
    }
    byte[] rows = Arrays.copyOf(content, content.length - Hash.BYTES);
    if (Hash.readHash(ByteBuffer.wrap(content, rows.length, Hash.BYTES))
        .equals(Hash.computeHash(rows))) {
      return IgnoreTable.decodeLegacyRows(rows);
    }
    LoggerFactory.getLogger(LegacyLogs.class).warn("{} has a wrong checksum", IGNORED_PATH);
    return List.of();
  }

  /** Returns no bytes for a missing file. */
  private static byte[] readFile(FileSystem root, String path) throws IOException {
    try {
      return FileOperations.readAll(root, path);
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }
}
