package no.flette.testkit.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tests on one grid of 10 servers per class. The device "owner" writes a new folder in each test,
 * and "guest" is shared no folder in advance.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedGridTest {
  static final String OWNER = "owner";
  static final String GUEST = "gjest-på-øya";

  ManualGrid grid;
  String folder;
  Path ownerRoot;
  private int testCount;

  @BeforeAll
  void createGrid(@TempDir Path directory) throws IOException {
    grid =
        new ManualGrid(
            Path.of(System.getProperty("flette.launcher")), directory, new Hosts.Loopback());
    grid.createGrid(10);
    grid.addDevice(OWNER);
    grid.addDevice(GUEST);
  }

  @BeforeEach
  void createFolder() throws IOException {
    folder = "Tegninger på Øya " + testCount++;
    grid.runAdmin("create-folder", folder, "--retention", "7d");
    grid.runAdmin("share", folder, OWNER);
    ownerRoot = grid.joinFolder(OWNER, folder);
    Files.writeString(ownerRoot.resolve("plan.txt"), "first");
    grid.syncDevices(OWNER);
  }

  @AfterAll
  void stopGrid() throws IOException {
    grid.close();
  }

  /** Returns the names in {@code root}, except Flette's own directory. */
  static List<String> listNames(Path root) throws IOException {
    try (Stream<Path> entries = Files.list(root)) {
      return entries
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.equals(".flette"))
          .toList();
    }
  }
}
