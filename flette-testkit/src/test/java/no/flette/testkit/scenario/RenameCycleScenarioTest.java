package no.flette.testkit.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file replaces a directory, and an entry of that directory takes the name of the file. */
class RenameCycleScenarioTest extends BaseHistoryScenarioTest {
  @ParameterizedTest
  @CsvSource({
    "mv report old && mv D/report report, 0, false",
    "mv report old && mv D/report report, 100, false",
    "mv report old && mv D/report report, 0, true",
    "mv report old && mv D/sub/a report, 0, false",
    "mv report old && mv D/sub/a report, 0, true",
    "mv report old && mv notes report && mv D/report notes, 0, false",
    "mv report old && mv notes report && mv D/report notes, 0, true",
    "mv report old && mv D/sub report, 0, false",
    "mv report old && mv D/sub report, 0, true"
  })
  void cycleThroughAReplacedDirectoryIsPublished(String commands, int gapMillis, boolean isStopped)
      throws IOException {
    writeFiles(
        gamma, Map.of("report", "first", "notes", "second", "D/report", "third", "D/sub/a", "4th"));
    runFor(5);
    if (isStopped) {
      gamma.getNode().crashNode();
    }
    for (String command : (commands + " && rm D && mv old D").split(" && ", -1)) {
      runCommand(command);
      if (gapMillis > 0) {
        cluster.getWorld().runFor(Duration.ofMillis(gapMillis));
      }
    }
    Map<String, String> expected = gamma.readAllTexts();
    cluster.startAll();

    assertEverywhere(expected);
  }
}
