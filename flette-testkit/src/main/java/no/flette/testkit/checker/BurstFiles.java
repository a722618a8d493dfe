package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.testkit.checker.Event.BurstDamaged;
import no.flette.testkit.checker.Plan.Burst;
import no.flette.testkit.process.TestFiles;

/** Writes and verifies the files of one burst in one working copy. */
final class BurstFiles {
  private static final int MAX_DAMAGE_EVENT_COUNT = 20;

  private final Burst burst;
  private final Path directory;
  private final RecordFile record;
  private final RunClock clock;
  private int shownCount;
  private int damageEventCount;

  BurstFiles(Burst burst, Path root, RecordFile record, RunClock clock) {
    this.burst = burst;
    this.directory = root.resolve(FileNames.BURST_DIRECTORY).resolve(burst.name());
    this.record = record;
    this.clock = clock;
  }

  static long sumFileSizes(Burst burst) {
    return IntStream.range(0, burst.fileCount())
        .mapToLong(index -> computeSize(burst, getContentId(burst, index)))
        .sum();
  }

  /** Writes the files that are missing or damaged, in place and without fsync, as a copy does. */
  void writeFiles() throws IOException {
    for (int index = 0; index < burst.fileCount(); index++) {
      String id = getContentId(index);
      if (!identifyFile(index).equals(Optional.of(id))) {
        Path file = getFile(index);
        Files.createDirectories(file.resolveSibling(""));
        Files.write(file, Contents.generateBytes(id, computeSize(burst, id)));
      }
    }
    record.appendEvent(new Event.BurstWritten(clock.getMillis(), burst.name()));
  }

  /** Verifies the files that arrived since the last call. */
  void verifyNewFiles() throws IOException {
    while (shownCount < burst.fileCount() && verifyFile(shownCount)) {
      shownCount++;
    }
  }

  boolean isShown() {
    return shownCount == burst.fileCount();
  }

  /** Verifies every file that is present. In the final state, exactly all must be. */
  void verifyAllFiles(boolean isFinal) throws IOException {
    for (int index = 0; index < burst.fileCount(); index++) {
      if (!verifyFile(index) && isFinal) {
        recordDamage(TestFiles.getImportPath(index), "is missing");
      }
    }
    if (isFinal && Files.exists(directory)) {
      try (Stream<Path> files = Files.find(directory, 4, (_, entry) -> !entry.isDirectory())) {
        long fileCount = files.count();
        if (fileCount > burst.fileCount()) {
          recordDamage("", "has %d files, expected %d".formatted(fileCount, burst.fileCount()));
        }
      }
    }
  }

  /** Returns whether the file exists. */
  private boolean verifyFile(int index) throws IOException {
    Optional<String> id = identifyFile(index);
    if (id.isPresent() && !id.get().equals(getContentId(index))) {
      recordDamage(TestFiles.getImportPath(index), "holds " + id.get());
    }
    return id.isPresent();
  }

  private void recordDamage(String file, String description) throws IOException {
    if (damageEventCount++ < MAX_DAMAGE_EVENT_COUNT) {
      record.appendEvent(
          new BurstDamaged(clock.getMillis(), burst.name() + "/" + file, description));
    }
  }

  private Optional<String> identifyFile(int index) throws IOException {
    try {
      return Optional.of(Contents.identifyFile(getFile(index)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private Path getFile(int index) {
    return directory.resolve(TestFiles.getImportPath(index));
  }

  private String getContentId(int index) {
    return getContentId(burst, index);
  }

  private static String getContentId(Burst burst, int index) {
    return burst.contentName() + "-" + index;
  }

  private static int computeSize(Burst burst, String contentId) {
    SplittableRandom random = new SplittableRandom(contentId.hashCode());
    int size = Contents.HEADER_BYTES + TestFiles.drawFileSize(random);
    return random.nextInt(100) < burst.drawingPercent() ? Contents.drawRealSize(random) : size;
  }
}
