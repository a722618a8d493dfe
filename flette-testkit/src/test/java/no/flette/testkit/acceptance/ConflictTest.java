package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import no.flette.cli.api.WaitCondition;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.ConflictVersion;
import no.flette.testkit.process.ClusterDevice;
import org.junit.jupiter.api.Test;

/** P2 and P3: sequential edits never conflict, and concurrent edits always do. */
class ConflictTest extends SharedClusterTest {
  @Test
  void flagsNothingForAChainOfEdits() throws IOException {
    ClusterDevice lateReader = devices.getLast();
    lateReader.getClient().setPaused(true);
    int editCount = 0;
    for (ClusterDevice writer : List.of(first, second, third, first)) {
      writer.waitUntil(WaitCondition.SYNCED, TIMEOUT);
      saveFile(writer, "plan.txt", "edit " + ++editCount);
    }
    lateReader.getClient().setPaused(false);

    assertConverged("plan.txt=edit 4");
  }

  @Test
  void flagsNothingOnADeviceThatGetsTheMiddleEditLast() throws IOException {
    ClusterDevice reader = devices.getLast();
    saveFile(first, "plan.txt", "edit 1");
    syncAll();
    reader.getClient().setPaused(true);

    // Exactly 10 servers run during each save, so edit 2 is on servers 3-12 and the rest on 0-9.
    runOnlyServers(3, 13);
    saveFile(second, "plan.txt", "edit 2");
    waitForContent(third, "plan.txt", "edit 2");
    runOnlyServers(0, 10);
    saveFile(third, "plan.txt", "edit 3");
    waitForContent(first, "plan.txt", "edit 3");
    saveFile(first, "plan.txt", "edit 4");
    runOnlyServers(0, 3);
    reader.getClient().setPaused(false);

    waitForContent(reader, "plan.txt", "edit 4");
    assertThat(listFiles(reader)).containsExactly("plan.txt=edit 4");
    assertThat(listConflicts(reader)).isEmpty();
    restoreCluster();
    assertConverged("plan.txt=edit 4");
  }

  @Test
  void keepsFiveConcurrentEditsUntilOneDeviceResolves() throws IOException {
    List<String> names = devices.stream().map(ClusterDevice::getName).toList();
    editConcurrently(devices);

    for (ClusterDevice device : devices) {
      assertThat(listConflicts(device))
          .extracting(Conflict::path)
          .containsExactly(testDirectory + "/plan.txt");
      List<ConflictVersion> versions = listConflicts(device).getFirst().versions();
      assertThat(versions)
          .extracting(ConflictVersion::device)
          .containsExactlyInAnyOrderElementsOf(names);
      for (ConflictVersion version : versions) {
        assertThat(device.getRoot(FOLDER).resolve(version.file())).hasContent(version.device());
      }
      assertThat(getPath(device, "plan.txt")).hasContent(device.getName());
      assertThat(listFiles(device))
          .hasSize(5)
          .filteredOn(
              file -> file.matches("plan\\.conflict-(d00\\d)-\\d{8}-\\d{6}-[0-9a-f]{6}\\.txt=\\1"))
          .hasSize(4);
    }
    assertThat(second.runFlette("conflicts", "--json").requireSuccess())
        .contains(testDirectory + "/plan.txt")
        .contains(names);

    String keepFile = findCopy(second, third).getFileName().toString();
    second
        .runFlette("resolve", FOLDER + "/" + testDirectory + "/plan.txt", "--keep", keepFile)
        .requireSuccess();

    assertConverged("plan.txt=" + third.getName());
  }

  @Test
  void resolvesAConflictByDeletingTheCopy() throws IOException {
    editConcurrently(List.of(first, second));

    Files.delete(findCopy(first, second));

    assertConverged("plan.txt=" + first.getName());
  }

  /** Overwrites plan.txt on each of {@code writers} with its name while they are offline. */
  private void editConcurrently(List<ClusterDevice> writers) throws IOException {
    saveFile(first, "plan.txt", "base");
    syncAll();
    setPaused(writers, true);
    for (ClusterDevice writer : writers) {
      writeFile(writer, "plan.txt", writer.getName());
    }
    setPaused(writers, false);
    syncAll();
  }

  private Path findCopy(ClusterDevice device, ClusterDevice author) throws IOException {
    return listConflicts(device).getFirst().versions().stream()
        .filter(version -> version.device().equals(author.getName()))
        .map(version -> device.getRoot(FOLDER).resolve(version.file()))
        .findFirst()
        .orElseThrow();
  }
}
