package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Each test asserts the outcome that users expect in the scenario of an open bug. */
class OpenBugScenarioTest extends BaseHistoryScenarioTest {
  private static final Map<String, String> FILES = Map.of("D/a", "first", "D/b", "second");

  @Test
  @ExpectedFailure(messagePart = "files after the reset of gamma")
  void resetWithOneNewFileDeletesNoFile() throws IOException {
    writeSettledFiles();
    gamma.getNode().wipeStores();
    gamma.getDisk().deleteRecursively("D");
    gamma.writeText("new", "new");
    gamma.startProcess();
    syncAfterDelay();

    assertThat(alpha.readAllTexts())
        .as("files after the reset of gamma")
        .containsAllEntriesOf(FILES);
  }

  /** A reset that adds no file leaves the same evidence, and expects the download. */
  @Test
  @ExpectedFailure(messagePart = "files after the delete of every entry")
  void deleteOfEveryEntryWithoutAnIndexIsPublished() throws IOException {
    writeSettledFiles();
    gamma.getNode().wipeStores();
    gamma.getDisk().deleteRecursively("D");
    gamma.startProcess();
    syncAfterDelay();

    assertThat(gamma.readAllTexts()).as("files after the delete of every entry").isEmpty();
  }

  private void writeSettledFiles() throws IOException {
    writeFiles(alpha, FILES);
    runFor(10);
  }
}
