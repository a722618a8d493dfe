package no.flette.testkit.process;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Generates incompressible files. The same seed gives the same names and bytes. */
public final class TestFiles {
  /** The file count of the full import tree, which then holds about 422 MB. */
  public static final int IMPORT_FILE_COUNT = 50_000;

  private static final int FILES_PER_DIRECTORY = 25;
  private static final int DIRECTORIES_PER_GROUP = 40;
  private static final int MEDIAN_FILE_BYTES = 4096;
  private static final double FILE_SIZE_SIGMA = 1.2;
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final int BUFFER_BYTES = 1 << 20;

  private TestFiles() {}

  /**
   * Writes the import tree in parallel: 25 files per directory, with log-normal sizes of median 4
   * KiB and sigma 1.2, capped at 1 MiB. Returns the total size in bytes.
   */
  public static long writeImportTree(Path root, int fileCount, long seed) throws IOException {
    return writeImportTree(root, fileCount, seed, MAX_FILE_BYTES);
  }

  /** The same with a lower cap on the sizes. */
  public static long writeImportTree(Path root, int fileCount, long seed, int maxFileBytes)
      throws IOException {
    long[] fileSeeds = new SplittableRandom(seed).longs(fileCount).toArray();
    try {
      return IntStream.range(0, fileCount)
          .parallel()
          .mapToLong(index -> writeImportFile(root, index, fileSeeds[index], maxFileBytes))
          .sum();
    } catch (UncheckedIOException error) {
      throw new IOException("cannot write the import tree " + root, error);
    }
  }

  /** Returns the path of the import tree's file number {@code index}, relative to its root. */
  public static String getImportPath(int index) {
    int directoryIndex = index / FILES_PER_DIRECTORY;
    return String.format(
        Locale.ROOT,
        "group-%03d/directory-%05d/file-%07d.bin",
        directoryIndex / DIRECTORIES_PER_GROUP,
        directoryIndex,
        index);
  }

  /** Draws a size from the import tree's distribution. */
  public static int drawFileSize(RandomGenerator random) {
    return drawLogNormalSize(random, MEDIAN_FILE_BYTES, FILE_SIZE_SIGMA, MAX_FILE_BYTES);
  }

  public static int drawLogNormalSize(
      RandomGenerator random, int medianBytes, double sigma, int maxBytes) {
    double size = medianBytes * Math.exp(sigma * random.nextGaussian());
    return Math.clamp(Math.round(size), 1, maxBytes);
  }

  public static byte[] generateBytes(int size, long seed) {
    byte[] bytes = new byte[size];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  /** Creates or overwrites {@code file}. Memory use does not depend on {@code size}. */
  public static void writeRandomFile(Path file, long size, long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] buffer = new byte[(int) Math.min(size, BUFFER_BYTES)];
    try (OutputStream output = Files.newOutputStream(file)) {
      for (long remaining = size; remaining > 0; remaining -= buffer.length) {
        random.nextBytes(buffer);
        output.write(buffer, 0, (int) Math.min(remaining, buffer.length));
      }
    }
  }

  private static long writeImportFile(Path root, int index, long seed, int maxFileBytes) {
    SplittableRandom random = new SplittableRandom(seed);
    Path file = root.resolve(getImportPath(index));
    Path directory = file.resolveSibling("");
    int size = Math.min(maxFileBytes, drawFileSize(random));
    try {
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
      }
      writeRandomFile(file, size, random.nextLong());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return size;
  }
}
