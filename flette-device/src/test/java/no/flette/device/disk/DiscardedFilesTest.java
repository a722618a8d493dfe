package no.flette.device.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiscardedFilesTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("device");
  private final SimulatedDisk disk = node.getDisk("root");

  @ParameterizedTest
  @ValueSource(ints = {-365, 0, 365})
  void backupExpiresAfterThirtyDaysWhateverTheClock(int clockErrorDays) throws IOException {
    disk.createDirectories("site");
    disk.writeFile("site/plan", new byte[1]);
    String older = createBackup();
    disk.createSymlink(older + "/link", "../../../site");
    runDaemon(Duration.ofDays(10));
    node.shiftWallClock(Duration.ofDays(clockErrorDays));
    String newer = createBackup();

    runDaemon(Duration.ofDays(20).minusHours(1));
    assertThat(disk.statPath(older + "/site/edit")).isNotNull();

    runDaemon(Duration.ofHours(3));
    assertThat(disk.statPath(older)).isNull();
    assertThat(disk.statPath(newer + "/site/edit")).isNotNull();
    assertThat(disk.statPath("site/plan")).isNotNull();
  }

  @Test
  void automaticBackupNeverExpires() throws IOException {
    String directory =
        createBackup(
            DiscardedFiles.formatAutomaticDirectory(node.getEnvironment().clock().getWallMillis()));

    runDaemon(DiscardedFiles.RETENTION.multipliedBy(2));

    assertThat(disk.statPath(directory + "/site/edit")).isNotNull();
  }

  private String createBackup() throws IOException {
    return createBackup(
        DiscardedFiles.formatDirectory(node.getEnvironment().clock().getWallMillis()));
  }

  private String createBackup(String directory) throws IOException {
    disk.createDirectories(directory + "/site");
    disk.writeFile(directory + "/site/edit", new byte[1]);
    return directory;
  }

  private void runDaemon(Duration duration) {
    DiscardedFiles.startExpiry(node.getEnvironment(), node.getFileSystem("root"));
    world.runFor(duration.plusMinutes(1));
    node.crashNode();
  }
}
