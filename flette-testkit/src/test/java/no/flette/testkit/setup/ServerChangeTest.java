package no.flette.testkit.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import no.flette.cli.api.Deadline;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces 3 of 10 server processes while a device writes, and checkpoints truncate the log. */
@Tag("long")
class ServerChangeTest {
  private static final String FOLDER = "a";
  private static final int REPLACED_SERVER_COUNT = 3;
  private static final int PATH_COUNT = 500;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);

  private final AtomicInteger writeCount = new AtomicInteger();
  private volatile boolean isWriting = true;

  @Test
  void addedServersAloneServeEverythingThatWasWrittenDuringTheDrains(@TempDir Path directory)
      throws Exception {
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        ManualGrid grid =
            new ManualGrid(
                Path.of(System.getProperty("flette.launcher")), directory, new Hosts.Loopback())) {
      grid.createGrid(10);
      grid.runAdmin("create-folder", FOLDER, "--retention", "20s");
      for (String name : List.of("writer", "reader", "late")) {
        grid.addDevice(name, "--share", FOLDER);
      }
      Path root = grid.joinFolder("writer", FOLDER);
      Path readerRoot = grid.joinFolder("reader", FOLDER);
      TestFiles.writeImportTree(root.resolve("tree/import"), 2000, 1);
      grid.syncDevices("writer", "reader");
      Future<Map<String, String>> writes = executor.submit(() -> writeFiles(root.resolve("tree")));
      try {
        for (int number = 0; number < REPLACED_SERVER_COUNT; number++) {
          replaceServer(grid, number);
        }
      } finally {
        isWriting = false;
      }
      Map<String, String> expectedTexts = writes.get();
      grid.syncDevices("writer", "reader");
      grid.waitForOutput("Problems: 0. Fewest intact shares: 10", "admin", "grid", "verify");
      System.out.printf("%d writes during the server changes%n", writeCount.get());

      expectedTexts.forEach(
          (name, text) -> assertThat(root.resolve("tree").resolve(name)).hasContent(text));
      TreeSnapshot expected = TreeSnapshot.readTree(root.resolve("tree"));
      expected.verifyTree(readerRoot.resolve("tree"));
      IntStream.range(REPLACED_SERVER_COUNT, 10).forEach(number -> grid.killDaemon("s" + number));
      Path lateRoot = grid.joinFolder("late", FOLDER);
      grid.syncDevices("late");
      expected.verifyTree(lateRoot.resolve("tree"));
    }
  }

  /** Each step overlaps writes, and the writes are acknowledged between the steps. */
  private void replaceServer(ManualGrid grid, int number) throws IOException {
    grid.addServer();
    waitForAcknowledgedWrites(grid);
    grid.runAdmin("drain", Integer.toString(number));
    waitForAcknowledgedWrites(grid);
    grid.waitForOutput(
        "removed server " + number, "admin", "admin", "remove-server", Integer.toString(number));
    grid.killDaemon("s" + number);
    waitForAcknowledgedWrites(grid);
  }

  private void waitForAcknowledgedWrites(ManualGrid grid) throws IOException {
    int expectedCount = writeCount.get() + 50;
    assertThat(new Deadline(ManualGrid.TIMEOUT).pollUntil(() -> writeCount.get() >= expectedCount))
        .as("%d writes", expectedCount)
        .isTrue();
    grid.syncDevices("writer");
  }

  /** Returns the last text of each file that exists. */
  private Map<String, String> writeFiles(Path directory) throws IOException, InterruptedException {
    Map<String, String> texts = new TreeMap<>();
    SplittableRandom random = new SplittableRandom(2);
    while (isWriting) {
      String name = "file-" + random.nextInt(PATH_COUNT);
      String text = "write " + writeCount.incrementAndGet();
      if (random.nextInt(5) == 0) {
        Files.deleteIfExists(directory.resolve(name));
        texts.remove(name);
      } else {
        Files.writeString(directory.resolve(name), text);
        texts.put(name, text);
      }
      Thread.sleep(WRITE_INTERVAL);
    }
    return texts;
  }
}
