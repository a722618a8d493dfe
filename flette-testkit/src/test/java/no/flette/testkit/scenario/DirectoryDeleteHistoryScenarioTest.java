package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A directory is removed after its files, as {@code rm -r} does. */
class DirectoryDeleteHistoryScenarioTest extends BaseHistoryScenarioTest {
  @ParameterizedTest
  @CsvSource({"10,0", "100,0", "100,1000", "300,10"})
  void listsTheDeleteOnce(int fileCount, int intervalMicros) throws IOException {
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText("site/" + index, "");
    }
    cluster.awaitSynced();

    for (int index = 0; index < fileCount; index++) {
      alpha.getDisk().deleteFile("site/" + index);
      cluster.getWorld().runFor(Duration.ofNanos(1000L * intervalMicros));
    }
    alpha.getDisk().deleteDirectory("site");
    cluster.awaitSynced();

    assertThat(listVersions(beta, "site"))
        .filteredOn(entry -> entry.path().equals("site") && entry.kind().equals("delete"))
        .hasSize(1);
  }
}
