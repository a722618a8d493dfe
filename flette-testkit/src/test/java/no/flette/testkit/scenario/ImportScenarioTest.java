package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import no.flette.simulation.OperationHook.Operation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Many changes that each look like a save to their directory, on an uplink that cannot keep up. */
class ImportScenarioTest extends BaseScenarioTest {
  private static final int DIRECTORY_COUNT = 150;
  private static final int FILE_BYTES = 500_000;
  private static final Duration SPOOL_DELAY = Duration.ofSeconds(1);

  @BeforeEach
  void limitUplink() {
    gamma.getNode().crashNode();
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 2_500_000);
  }

  @Test
  void unsentSavesStayOnDisk() throws IOException {
    createDirectories();
    Map<String, Long> writeNanosByPath = new HashMap<>();
    Set<String> readPaths = new HashSet<>();
    Set<String> promptlyReadPaths = new HashSet<>();
    alpha
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.READ && path.endsWith(".dwg")) {
            readPaths.add(path);
            long ageNanos = cluster.getWorld().getNanos() - writeNanosByPath.get(path);
            if (ageNanos < SPOOL_DELAY.toNanos()) {
              promptlyReadPaths.add(path);
            }
          }
        });

    for (int index = 0; index < DIRECTORY_COUNT; index++) {
      writeNanosByPath.put(getDrawingPath(index), cluster.getWorld().getNanos());
      writeDrawing(index, Duration.ofMillis(50));
    }

    // A delayed read for a copy in the spool leaves nothing in memory.
    Set<ByteBuffer> copies = readSpooledContents();
    for (int index = 0; index < DIRECTORY_COUNT; index++) {
      if (copies.contains(ByteBuffer.wrap(createRandomBytes(FILE_BYTES, index)))) {
        readPaths.remove(getDrawingPath(index));
      }
    }
    readPaths.addAll(promptlyReadPaths);
    assertThat(readPaths.size() * FILE_BYTES).as("bytes read").isBetween(1, 40 << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveOvertakesAnImportIntoKnownDirectories(boolean isStopped) throws IOException {
    createDirectories();
    if (isStopped) {
      alpha.getNode().crashNode();
    }
    writeDrawings(Duration.ofMillis(2));
    if (isStopped) {
      alpha.startProcess();
    }
    runFor(40);

    alpha.getDisk().writeFile("save.dwg", createRandomBytes(FILE_BYTES, -1));
    runFor(2);

    assertThat(beta.listEntries()).containsKey("save.dwg").hasSizeLessThan(2 * DIRECTORY_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"4, 1000000", "100, 1000"})
  void smallBurstDoesNotWaitForAnEarlierImport(int fileCount, int fileBytes) throws IOException {
    alpha.getDisk().createDirectory("drawings");
    runFor(15);
    for (int index = 0; index < 2000; index++) {
      alpha.getDisk().writeFile("import/f" + index, createRandomBytes(40_000, index));
    }
    runFor(5);

    for (int index = 0; index < fileCount; index++) {
      alpha.getDisk().writeFile("drawings/" + index, createRandomBytes(fileBytes, -1 - index));
    }
    runFor(20);

    Set<String> paths = beta.listEntries().keySet();
    assertThat(paths).filteredOn(path -> path.startsWith("drawings/")).hasSize(fileCount);
    assertThat(paths).filteredOn(path -> path.startsWith("import/")).hasSizeLessThan(1000);
  }

  @Test
  void saveOvertakesAnImportOfSmallerLargeFiles() throws IOException {
    for (int index = 0; index < 14; index++) {
      alpha.getDisk().writeFile("scans/" + index + ".e57", createRandomBytes(1_500_000, index));
    }
    runFor(8);

    alpha.getDisk().writeFile("model.pln", createRandomBytes(3_000_000, -1));
    runFor(6);

    assertThat(beta.listEntries()).containsKey("model.pln").hasSizeLessThan(10);
  }

  @Test
  void importArrivesDuringLargeSaves() throws IOException {
    for (int index = 0; index < 500; index++) {
      alpha.getDisk().writeFile("import/f" + index, createRandomBytes(30_000, index));
    }
    runFor(5);
    alpha.getDisk().writeFile("model.pln", createRandomBytes(20_000_000, -1));
    alpha.getDisk().writeFile("scan.e57", createRandomBytes(24_000_000, -2));
    runFor(3);
    int entryCount = beta.listEntries().size();

    runFor(20);

    assertThat(beta.listEntries())
        .as("a twentieth of the link")
        .hasSizeGreaterThan(entryCount + 25);
  }

  private void createDirectories() throws IOException {
    for (int index = 0; index < DIRECTORY_COUNT; index++) {
      alpha.getDisk().createDirectory("d" + index);
    }
    runFor(15);
  }

  private void writeDrawings(Duration interval) throws IOException {
    for (int index = 0; index < DIRECTORY_COUNT; index++) {
      writeDrawing(index, interval);
    }
  }

  private void writeDrawing(int index, Duration interval) throws IOException {
    alpha.getDisk().writeFile(getDrawingPath(index), createRandomBytes(FILE_BYTES, index));
    cluster.getWorld().runFor(interval);
  }

  private static String getDrawingPath(int index) {
    return "d" + index + "/plan.dwg";
  }

  private Set<ByteBuffer> readSpooledContents() throws IOException {
    Set<ByteBuffer> contents = new HashSet<>();
    for (var entry : alpha.getDisk().listRecursively().entrySet()) {
      if (entry.getKey().startsWith(".flette/files/") && entry.getValue().size() == FILE_BYTES) {
        contents.add(ByteBuffer.wrap(alpha.getDisk().readFile(entry.getKey())));
      }
    }
    return contents;
  }
}
