package no.flette.platform.fs;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import no.flette.platform.fs.FileSystem.OpenMode;

/**
 * Times an import under each sync method, and the latency of single saves during it. Arguments: a
 * scratch directory, which is not cleaned up, the file count, the files per batch, and the MiB of
 * unrelated dirty data before each import.
 */
final class SyncMethodBenchmark {
  private static final int THREAD_COUNT = 4;
  private static final int ROUND_COUNT = 3;
  private static final int WRITE = 2;
  private static final byte[] CONTENT = new byte[1 << 20];

  private enum Method {
    FSYNC,
    WRITEBACK_FSYNC,
    SYNCFS,
    WRITEBACK_SYNCFS,
    PRODUCTION
  }

  private final FileSystem fileSystem;
  private final LinuxRoot root;
  private final Method method;

  private SyncMethodBenchmark(Path directory, Method method) throws IOException {
    Files.createDirectories(directory);
    this.fileSystem = FileSystems.openRoot(directory);
    this.root = new LinuxRoot(directory.toRealPath().toString());
    this.method = method;
  }

  public static void main(String[] arguments) throws Exception {
    new Random(1).nextBytes(CONTENT);
    Files.createDirectories(Path.of(arguments[0]));
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (Method method : Method.values()) {
        Path dirtyFile = Path.of(arguments[0], "dirty");
        try (var output = Files.newOutputStream(dirtyFile)) {
          for (int index = Integer.parseInt(arguments[3]); index > 0; index--) {
            output.write(CONTENT);
          }
        }
        new SyncMethodBenchmark(Path.of(arguments[0], method + "-" + round), method)
            .measureImport(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        Files.delete(dirtyFile);
      }
    }
  }

  private void measureImport(int fileCount, int batchSize) throws Exception {
    List<Long> saveNanos = new ArrayList<>();
    List<Future<?>> batches = new ArrayList<>();
    long startNanos = System.nanoTime();
    try (var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (int first = 0; first < fileCount; first += batchSize) {
        int seed = first;
        batches.add(executor.submit(() -> importBatch(seed, batchSize)));
      }
      while (!batches.stream().allMatch(Future::isDone)) {
        long saveStartNanos = System.nanoTime();
        FileOperations.writeAtomically(fileSystem, "save" + saveNanos.size(), new byte[4096]);
        saveNanos.add(System.nanoTime() - saveStartNanos);
        Thread.sleep(2);
      }
    }
    for (Future<?> batch : batches) {
      batch.get();
    }
    saveNanos.sort(null);
    System.out.printf(
        "%-16s import %5.2f s, %4d saves: p50 %6.1f ms, p99 %6.1f ms, max %6.1f ms%n",
        method,
        (System.nanoTime() - startNanos) / 1e9,
        saveNanos.size(),
        saveNanos.get(saveNanos.size() / 2) / 1e6,
        saveNanos.get(saveNanos.size() * 99 / 100) / 1e6,
        saveNanos.getLast() / 1e6);
  }

  /** Creates, syncs, renames and stats files with log-normal sizes, and returns the total size. */
  private long importBatch(int seed, int batchSize) throws IOException {
    var random = new Random(seed);
    String directory = "batch" + seed;
    fileSystem.createDirectory(directory);
    List<String> paths = new ArrayList<>();
    for (int index = 0; index < batchSize; index++) {
      int size = (int) Math.min(CONTENT.length, 4096 * Math.exp(1.2 * random.nextGaussian()));
      paths.add(directory + "/" + index);
      try (FileHandle file = fileSystem.openFile(paths.getLast(), OpenMode.CREATE_NEW)) {
        file.writeBytes(0, ByteBuffer.wrap(CONTENT, 0, size));
        file.setAttributes(0, false);
      }
    }
    syncBatch(paths);
    long totalBytes = 0;
    for (String path : paths) {
      fileSystem.renamePath(path, path + ".dwg");
      totalBytes += fileSystem.statPath(path + ".dwg").size();
    }
    return totalBytes;
  }

  private void syncBatch(List<String> paths) throws IOException {
    if (method == Method.WRITEBACK_FSYNC || method == Method.WRITEBACK_SYNCFS) {
      callOnEach(Syscall.SYNC_FILE_RANGE, paths);
    }
    switch (method) {
      case FSYNC, WRITEBACK_FSYNC -> callOnEach(Syscall.FSYNC, paths);
      case SYNCFS, WRITEBACK_SYNCFS -> callOnEach(Syscall.SYNCFS, List.of(""));
      case PRODUCTION -> fileSystem.syncPaths(paths);
    }
  }

  private void callOnEach(Syscall syscall, List<String> paths) throws IOException {
    for (String path : paths) {
      try (Descriptor file = root.openPath(path, Descriptor.READ_FLAGS)) {
        file.checkResult(syscall.invoke(file.number(), 0, 0, WRITE));
      }
    }
  }
}
