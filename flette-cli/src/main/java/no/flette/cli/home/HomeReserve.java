package no.flette.cli.home;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;
import no.flette.platform.Workers;
import org.slf4j.LoggerFactory;

/** A file in a home whose space lets the daemon and its commands write on a full disk. */
public final class HomeReserve {
  private static final int FULL_BYTES = 4 << 20;

  /** Enough for the configuration, the daemon's address and the store of its settings. */
  private static final int CONTROL_BYTES = 512 << 10;

  /** Enough to open a server's index and to announce the daemon. */
  private static final int SERVER_START_BYTES = 1 << 20;

  /** What a series of automatic restarts may lose to a process that keeps filling the disk. */
  private static final int RESTART_BYTES = 2 * CONTROL_BYTES;

  private HomeReserve() {}

  /** Creates or completes the reserve, unless the disk is full. */
  public static void fillReserve(Home home) throws IOException {
    if (getSize(home) < FULL_BYTES && !DiskSpace.isDiskFull(home)) {
      writeReserve(getFile(home), FULL_BYTES);
    }
  }

  /** Gives most of the reserve to the indexes, which need space before they can evict files. */
  public static void releaseForIndexes(Home home) throws IOException {
    if (getSize(home) > CONTROL_BYTES && DiskSpace.isDiskFull(home)) {
      writeReserve(getFile(home), CONTROL_BYTES);
    }
  }

  /** Runs small {@code writes}. On a full disk, they get the space of the reserve. */
  public static void runWithReserve(Home home, Workers.Action writes) throws IOException {
    runWithReserve(home, 0, writes);
  }

  /** Returns the bytes that must stay in the reserve while automatic restarts use the others. */
  public static int getCommandBytes(Home home) {
    return Math.max(0, getSize(home) - RESTART_BYTES);
  }

  /** Releases all but {@code keptBytes}, since another process may take the space for good. */
  public static void runWithReserve(Home home, int keptBytes, Workers.Action writes)
      throws IOException {
    int size = getSize(home);
    if (size <= keptBytes || !DiskSpace.isDiskFull(home)) {
      writes.run();
      return;
    }
    writeReserve(getFile(home), keptBytes);
    try {
      writes.run();
    } finally {
      writeReserve(getFile(home), size);
    }
  }

  /** Frees the reserve in a server's data directory if opening the index may need its space. */
  public static void releaseDataReserve(Home home) throws IOException {
    if (getUsableDataBytes(home) < FULL_BYTES) {
      Files.deleteIfExists(getDataFile(home));
    }
  }

  /**
   * Completes the reserve in a server's data directory. Beyond what the next start needs, it takes
   * at most half of the free space.
   */
  public static void fillDataReserve(Home home) throws IOException {
    long size = getDataFile(home).toFile().length();
    if (size < FULL_BYTES) {
      writeReserve(
          getDataFile(home),
          Math.clamp(size + getUsableDataBytes(home) / 2, SERVER_START_BYTES, FULL_BYTES));
    }
  }

  private static long getUsableDataBytes(Home home) throws IOException {
    return Files.getFileStore(home.getDataDirectory()).getUsableSpace();
  }

  private static Path getDataFile(Home home) {
    return home.getDataDirectory().resolve("reserve");
  }

  /** Keeps the blocks that {@code file} has below {@code size}. */
  private static void writeReserve(Path file, int size) {
    // Zeros would occupy no space on a file system that compresses.
    byte[] block = new byte[64 << 10];
    try (FileChannel output =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      output.truncate(size);
      for (long offset = output.size(); offset < size; ) {
        ThreadLocalRandom.current().nextBytes(block);
        offset +=
            output.write(
                ByteBuffer.wrap(block, 0, (int) Math.min(block.length, size - offset)), offset);
      }
    } catch (IOException error) {
      LoggerFactory.getLogger(HomeReserve.class).debug("the reserve stays smaller", error);
    }
  }

  private static int getSize(Home home) {
    return (int) Math.min(FULL_BYTES, getFile(home).toFile().length());
  }

  private static Path getFile(Home home) {
    return home.getRunDirectory().resolve("reserve");
  }
}
