package no.flette.device.recovery;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystem.OpenMode;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A bounded set of fingerprints of the contents that paths no longer have. It is a hint that only
 * delays a change, so its file has neither a sync nor a checksum. Confined to the event loop.
 */
public final class FormerContents {
  private static final String PATH = PathKeys.METADATA_DIRECTORY + "/former-v1";
  private static final int SLOT_COUNT = 1 << 18;
  private static final int MAX_FILE_BYTES = SLOT_COUNT * Integer.BYTES;
  private static final Duration WRITE_DELAY = Duration.ofSeconds(2);

  private final FolderContext context;

  /** A fingerprint replaces the one in its slot. Allocated on first use. */
  private int @Nullable [] slots;

  private List<Integer> unwritten = new ArrayList<>();

  /** Reads the file, of at most 1 MiB, at once, because the first scan needs it. */
  public FormerContents(FolderContext context) {
    this.context = context;
    try (FileHandle file = context.getFileSystem().openFile(PATH, OpenMode.READ)) {
      ByteBuffer fingerprints = readTail(file, MAX_FILE_BYTES);
      while (fingerprints.hasRemaining()) {
        addFingerprint(fingerprints.getInt());
      }
    } catch (IOException error) {
      logFailure(error);
    }
  }

  /** Notes that the row of {@code path} changed from {@code previous} to {@code next}. */
  public void recordChange(String path, @Nullable LocalFile previous, @Nullable LocalFile next) {
    if (previous == null
        || previous.base().isEmpty()
        || (next != null && next.snapshot().hasContentOf(previous.snapshot()))) {
      return;
    }
    if (unwritten.isEmpty()) {
      context.getScheduler().scheduleTask(WRITE_DELAY, this::startWrite);
    }
    FileStat stat = previous.snapshot().stat();
    unwritten.add(addFingerprint(computeFingerprint(path, stat, previous.snapshot().hash())));
    if (stat.size() > Content.MAX_CHUNK_BYTES) {
      unwritten.add(addFingerprint(computeFingerprint(path, stat, null)));
    }
  }

  /** Without a {@code hash}, which a large file gets only from its upload, its size decides. */
  public boolean containsContent(String path, FileStat stat, @Nullable Hash hash) {
    int fingerprint = computeFingerprint(path, stat, hash);
    return slots != null && slots[Math.floorMod(fingerprint, SLOT_COUNT)] == fingerprint;
  }

  /** Blocking. */
  public void writeBeforeClose() {
    appendFingerprints(unwritten);
  }

  private int addFingerprint(int fingerprint) {
    if (slots == null) {
      slots = new int[SLOT_COUNT];
    }
    slots[Math.floorMod(fingerprint, SLOT_COUNT)] = fingerprint;
    return fingerprint;
  }

  private void startWrite() {
    List<Integer> fingerprints = unwritten;
    unwritten = new ArrayList<>();
    context
        .getScheduler()
        .observeFuture(
            Workers.runAction(
                context.getScheduler(), Lane.BULK, () -> appendFingerprints(fingerprints)),
            _ -> {});
  }

  /** A full file keeps its newer half. Blocking. */
  private synchronized void appendFingerprints(List<Integer> fingerprints) {
    if (fingerprints.isEmpty()) {
      return;
    }
    ByteBuffer bytes = ByteBuffer.allocate(fingerprints.size() * Integer.BYTES);
    fingerprints.forEach(bytes::putInt);
    FileSystem fileSystem = context.getFileSystem();
    try (FileHandle file =
        fileSystem.openFile(
            PATH, fileSystem.statPath(PATH) == null ? OpenMode.CREATE_NEW : OpenMode.READ_WRITE)) {
      file.writeBytes(getAlignedSize(file), bytes.flip());
      if (getAlignedSize(file) > MAX_FILE_BYTES) {
        file.writeBytes(0, readTail(file, MAX_FILE_BYTES / 2));
        file.truncateFile(MAX_FILE_BYTES / 2);
      }
    } catch (IOException error) {
      logFailure(error);
    }
  }

  private static ByteBuffer readTail(FileHandle file, int maxBytes) throws IOException {
    long size = getAlignedSize(file);
    byte[] bytes = new byte[(int) Math.min(size, maxBytes)];
    var _ = file.readBytes(size - bytes.length, bytes, 0, bytes.length);
    return ByteBuffer.wrap(bytes);
  }

  private static long getAlignedSize(FileHandle file) throws IOException {
    return file.getStat().size() / Integer.BYTES * Integer.BYTES;
  }

  private static int computeFingerprint(String path, FileStat stat, @Nullable Hash hash) {
    long content = hash == null ? stat.size() : hash.word0();
    long typedPath = 2L * path.hashCode() + (stat.type() == FileStat.Type.DIRECTORY ? 1 : 0);
    return Long.hashCode((content + (typedPath << 31)) * 0x9e3779b97f4a7c15L);
  }

  private static void logFailure(IOException error) {
    LoggerFactory.getLogger(FormerContents.class).debug("cannot access {}", PATH, error);
  }
}
