package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import no.flette.cli.api.WaitCondition;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A burst of 50,000 files overflows the kernel's event queue. Run by {@code bin/test --long}. */
@Tag("long")
@EnabledOnOs(OS.LINUX)
class WatcherBurstTest {
  private static final String FOLDER = "a";
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void syncsABurstWhoseEventsWereDropped() throws IOException {
    try (ProcessCluster cluster = ProcessCluster.createCluster(directory, 10, 2, FOLDER)) {
      cluster.startAll();
      ClusterDevice writer = cluster.getDevice(0);
      ClusterDevice reader = cluster.getDevice(1);
      // The directories are indexed and watched first, so only events or a rescan find the files.
      Path root = writer.getRoot(FOLDER);
      for (int index = 0; index < TestFiles.IMPORT_FILE_COUNT; index++) {
        Files.createDirectories(root.resolve(TestFiles.getImportPath(index)).getParent());
      }
      cluster.syncDevices(cluster.getDevices(), TIMEOUT);

      writer.suspendProcess();
      TestFiles.writeImportTree(root, TestFiles.IMPORT_FILE_COUNT, 1);
      writer.continueProcess();
      // A wait on the writer could trigger a scan by itself.
      cluster.waitUntil(
          "the reader knows every file",
          TIMEOUT,
          () ->
              reader.getClient().getStatus().folders().get(FOLDER).fileCount()
                  == TestFiles.IMPORT_FILE_COUNT);
      reader.waitUntil(WaitCondition.SYNCED, TIMEOUT);

      TreeSnapshot.readTree(root).verifyTree(reader.getRoot(FOLDER));
      assertThat(reader.getClient().listConflicts()).isEmpty();
      assertThat(writer.readLog()).contains("dropped events");
    }
  }
}
