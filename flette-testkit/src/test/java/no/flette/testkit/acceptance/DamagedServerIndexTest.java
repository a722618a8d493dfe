package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.SqliteStore;
import no.flette.server.store.Table;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.ProcessCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A server's daemon finds damage that its start did not read. */
class DamagedServerIndexTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void runningServerRebuildsItsIndexWithoutExiting() throws IOException {
    try (ProcessCluster cluster = ProcessCluster.createCluster(directory, 10, 0, "a")) {
      ClusterNode server = cluster.getServers().getFirst();
      server.startDaemon();
      assertThat(server.stopDaemon()).isZero();
      try (KeyValueStore index =
          SqliteStore.createFactory(server.getStorageDirectory()).openStore("index")) {
        // The row's checksum is wrong, and only a status reads it.
        index.putValue(Table.SHARE_BYTES.encodeKey(1), new byte[12]);
        index.commitWrites();
      }
      server.startDaemon();
      assertThat(server.readLog()).doesNotContain("Rebuilding the index");

      cluster.waitUntil(
          "the server reports its state",
          Duration.ofMinutes(1),
          () -> server.runFlette("grid", "status").output().contains("recovering"));

      assertThat(server.readLog()).contains("Rebuilding the index");
    }
  }
}
