package no.flette.testkit.checker;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import no.flette.cli.home.Directories;

/** What backup tools, users and failing disks do to a node's files. */
final class StorageFaults {
  private static final int PAGE_BYTES = 4096;

  private StorageFaults() {}

  /** Copies {@code source} over {@code target}, whose other files stay. */
  static void copyTree(Path source, Path target, boolean keepsTimestamps) throws IOException {
    try (Stream<Path> entries = Files.walk(source)) {
      for (Path entry : entries.toList()) {
        Path copy = target.resolve(source.relativize(entry));
        if (Files.isDirectory(entry)) {
          Files.createDirectories(copy);
        } else if (keepsTimestamps) {
          Files.copy(entry, copy, REPLACE_EXISTING, COPY_ATTRIBUTES);
        } else {
          Files.write(copy, Files.readAllBytes(entry));
        }
      }
    }
  }

  /** Removes a working copy while its daemon runs, and the private directory last. */
  static void removeRoot(Path root) throws IOException {
    while (Files.exists(root)) {
      try (Stream<Path> entries = Files.list(root)) {
        for (Path entry : entries.sorted(Comparator.reverseOrder()).toList()) {
          Directories.deleteRecursively(entry);
        }
        Files.delete(root);
      } catch (DirectoryNotEmptyException | NoSuchFileException | UncheckedIOException _) {
        // The daemon installed or removed a file meanwhile.
      }
    }
  }

  /** Flips a bit in, zeroes a page of, or truncates one file of the stores in {@code directory}. */
  static void damageStore(Path directory, RandomGenerator random) throws IOException {
    List<Path> files;
    try (Stream<Path> entries =
        Files.find(directory, 2, (_, entry) -> entry.isRegularFile() && entry.size() > 0)) {
      files =
          entries
              .filter(file -> !directory.relativize(file).startsWith("volumes"))
              .sorted()
              .toList();
    }
    if (files.isEmpty()) {
      return;
    }
    try (var file = new RandomAccessFile(files.get(random.nextInt(files.size())).toFile(), "rw")) {
      // Log-uniform, because only the start of a preallocated log is in use.
      long position = (long) Math.pow((double) file.length(), random.nextDouble()) - 1;
      switch (random.nextInt(3)) {
        case 0 -> file.setLength(position);
        case 1 -> {
          file.seek(random.nextLong(file.length()) / PAGE_BYTES * PAGE_BYTES);
          file.write(new byte[PAGE_BYTES]);
        }
        default -> {
          file.seek(position);
          int value = file.read();
          file.seek(position);
          file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
        }
      }
    }
  }
}
