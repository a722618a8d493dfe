package no.flette.testkit.setup;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import no.flette.cli.api.Deadline;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Accesses without a watch event, on the real kernel: reads, hard links and memory mappings. */
@EnabledOnOs(OS.LINUX)
class FileAccessTest extends SharedGridTest {
  private Path guestRoot;

  @BeforeEach
  void shareFolder() throws IOException {
    grid.runAdmin("share", folder, GUEST);
    guestRoot = grid.joinFolder(GUEST, folder);
  }

  @Test
  void onlyASaveOverAnUnreadVersionOfALoadedDocumentIsAConflict() throws IOException {
    writeDocuments(guestRoot, "first");
    assertThat(ownerRoot.resolve("stale.psd")).hasContent("first");
    assertThat(ownerRoot.resolve("reloaded.psd")).hasContent("first");
    writeDocuments(guestRoot, "second");
    assertThat(ownerRoot.resolve("reloaded.psd")).hasContent("second");
    // The new change time makes the daemon read the installed version.
    Path stale = ownerRoot.resolve("stale.psd");
    Files.setPosixFilePermissions(stale, Files.getPosixFilePermissions(stale));
    grid.syncDevices(OWNER);

    writeDocuments(ownerRoot, "third");
    assertThat(grid.runCommand(GUEST, "conflicts"))
        .contains("stale.psd")
        .doesNotContain("reloaded", "exported");
    assertThat(guestRoot.resolve("exported.psd")).hasContent("third");
  }

  @Test
  void waitCoversWritesThroughHardLinks(@TempDir Path externalDirectory) throws IOException {
    Path external =
        Files.createLink(externalDirectory.resolve("link"), ownerRoot.resolve("plan.txt"));
    Files.writeString(external, "second");
    grid.syncDevices(OWNER, GUEST);
    assertThat(guestRoot.resolve("plan.txt")).hasContent("second");
  }

  @Test
  void writeThroughANewLinkUpdatesAFileThatIsNotRecent() throws IOException {
    for (int index = 0; index < 300; index++) {
      Files.writeString(ownerRoot.resolve("recent" + index), "recent");
    }
    grid.syncDevices(OWNER);
    Files.writeString(
        Files.createLink(ownerRoot.resolve("link"), ownerRoot.resolve("plan.txt")), "second");
    grid.syncDevices(OWNER, GUEST);
    assertThat(guestRoot.resolve("plan.txt")).hasContent("second");
  }

  @Test
  void writeThroughALiveMappingArrivesWithAndWithoutAWait() throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel file = FileChannel.open(ownerRoot.resolve("plan.txt"), READ, WRITE)) {
      MemorySegment mapping = file.map(FileChannel.MapMode.READ_WRITE, 0, 5, arena);
      mapping.set(ValueLayout.JAVA_BYTE, 0, (byte) 'F');
      grid.syncDevices(OWNER, GUEST);
      assertThat(guestRoot.resolve("plan.txt")).hasContent("First");

      mapping.set(ValueLayout.JAVA_BYTE, 1, (byte) 'I');
      assertThat(
              new Deadline(Duration.ofSeconds(60))
                  .pollUntil(() -> Files.readString(guestRoot.resolve("plan.txt")).equals("FIrst")))
          .isTrue();
    }
  }

  private void writeDocuments(Path root, String text) throws IOException {
    for (String name : new String[] {"stale.psd", "reloaded.psd", "exported.psd"}) {
      Files.writeString(root.resolve(name), text);
    }
    grid.syncDevices(OWNER, GUEST, OWNER);
  }
}
