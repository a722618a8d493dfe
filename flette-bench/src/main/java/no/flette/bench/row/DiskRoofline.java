package no.flette.bench.row;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.TestFiles;

/** Times the disk alone. Each method leaves its files in a new subdirectory. */
final class DiskRoofline {
  private static final int STREAM_COUNT = 10;
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int BLOCKS_PER_SYNC = 32;
  private static final int APPEND_BYTES = 4096;
  private static final int APPEND_COUNT = 1000;

  private DiskRoofline() {}

  /** Returns the seconds to write and sync {@code byteCount} bytes in parallel streams. */
  static double timeSequentialWrite(Path directory, long byteCount)
      throws IOException, InterruptedException {
    Path output = createOutputDirectory(directory);
    List<Callable<Void>> streams = new ArrayList<>();
    for (int index = 0; index < STREAM_COUNT; index++) {
      Path file = output.resolve("stream-" + index);
      streams.add(() -> writeStream(file, byteCount / STREAM_COUNT));
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Stopwatch stopwatch = new Stopwatch();
      for (Future<Void> stream : executor.invokeAll(streams)) {
        stream.get();
      }
      return stopwatch.getSeconds();
    } catch (ExecutionException error) {
      throw new IOException("cannot write to " + output, error);
    }
  }

  /** Returns the seconds to write import trees on all cores, with one syncfs at the end. */
  static double timeImportTrees(Path directory, int treeCount, int fileCount) throws IOException {
    Path output = createOutputDirectory(directory);
    Stopwatch stopwatch = new Stopwatch();
    for (int index = 0; index < treeCount; index++) {
      TestFiles.writeImportTree(output.resolve("tree-" + index), fileCount, index);
    }
    Trial.syncFileSystem(output);
    return stopwatch.getSeconds();
  }

  /** Returns the milliseconds of each of a series of 4 KiB appends with fsync. */
  static List<Double> timeSyncedAppends(Path directory) throws IOException {
    List<Double> millis = new ArrayList<>();
    Path file = createOutputDirectory(directory).resolve("log");
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      for (int index = 0; index < APPEND_COUNT; index++) {
        Stopwatch stopwatch = new Stopwatch();
        channel.write(ByteBuffer.allocate(APPEND_BYTES));
        channel.force(true);
        millis.add(stopwatch.getSeconds() * 1e3);
      }
    }
    return millis;
  }

  private static Path createOutputDirectory(Path directory) throws IOException {
    Trial.syncFileSystem(directory);
    return Files.createTempDirectory(directory, "roofline-");
  }

  private static Void writeStream(Path file, long byteCount) throws IOException {
    byte[] bytes = TestFiles.generateBytes(BLOCK_BYTES, byteCount);
    ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES).put(bytes);
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      long remaining = byteCount;
      for (int blockCount = 1; remaining > 0; blockCount++) {
        remaining -= channel.write(block.clear().limit((int) Math.min(remaining, BLOCK_BYTES)));
        // Periodic syncs keep the disk busy while other streams fill the page cache.
        if (blockCount % BLOCKS_PER_SYNC == 0) {
          channel.force(false);
        }
      }
      channel.force(true);
    }
    return null;
  }
}
