package no.flette.testkit.checker;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.testkit.process.CommandResult;

/**
 * Takes all free space of one node's file system. The space is free during the workload's own
 * writes, so that their effect stays exactly known. Thread-safe.
 */
final class DiskFiller {
  private static final int BLOCK_BYTES = 4096;

  private final Path file;
  private boolean isEnabled;
  private int writerCount;

  /** Removes the file that a power loss may have left in {@code directory}. */
  DiskFiller(Path directory) throws IOException {
    this.file = directory.resolve("filler");
    Files.deleteIfExists(file);
  }

  /** Fills the file system. Another call takes the space that the daemon has freed since. */
  synchronized void fillDisk() throws IOException {
    isEnabled = true;
    if (writerCount > 0) {
      return;
    }
    // Allocating is faster than writing. If it fails for lack of space, the writes take the rest.
    allocateFile(file, 0);
    try (OutputStream output = Files.newOutputStream(file, CREATE, APPEND)) {
      while (true) {
        output.write(new byte[BLOCK_BYTES]);
      }
    } catch (IOException _) {
      // The file system is full.
    }
  }

  /** Extends {@code file} until at most {@code freeBytes} are usable on its file system. */
  static void allocateFile(Path file, long freeBytes) throws IOException {
    long addedBytes = Files.getFileStore(file.resolveSibling("")).getUsableSpace() - freeBytes;
    if (addedBytes > 0) {
      long fileBytes = Files.exists(file) ? Files.size(file) : 0;
      CommandResult.runCommand(
          new ProcessBuilder("fallocate", "--length=" + (fileBytes + addedBytes), file.toString()));
    }
  }

  synchronized void freeDisk() throws IOException {
    isEnabled = false;
    Files.deleteIfExists(file);
  }

  void runWithFreeSpace(TaskGroup.Task task) throws IOException, InterruptedException {
    synchronized (this) {
      writerCount++;
      Files.deleteIfExists(file);
    }
    task.run();
    synchronized (this) {
      writerCount--;
      if (isEnabled) {
        fillDisk();
      }
    }
  }
}
