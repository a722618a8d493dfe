package no.flette.testkit.process;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;

/** Measures a directory that a running node may be changing. */
public final class DirectorySize {
  private DirectorySize() {}

  /** Counts 0 bytes for a missing {@code directory}, and for an entry that disappears meanwhile. */
  public static long sumFileSizes(Path directory) {
    return sumFileSizes(directory.toFile());
  }

  private static long sumFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(DirectorySize::sumFileSizes).sum();
  }
}
