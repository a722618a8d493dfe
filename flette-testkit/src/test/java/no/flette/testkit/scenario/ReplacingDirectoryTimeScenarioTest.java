package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.device.history.HistoryApi;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.SimulatedDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files of a directory that takes another's name are not dated by their old change times. */
class ReplacingDirectoryTimeScenarioTest extends BaseHistoryScenarioTest {
  /** The steps are separated by {@code delayMillis}. The directory P.tmp is ignored. */
  @ParameterizedTest
  @CsvSource({
    "rm P/Current && mv P/Next P/Current; mv P Q, 5",
    "rm P/Current && mv P/Next P/Current; mv P Q, 50",
    "rm P/Current && mv P/Next P/Current; mv P Q, 500",
    "rm P/Current && mv P/Next P/Current; mv P Q, 1500",
    "mv P/Current P/Old; mv P.tmp P/Current, 0",
    "mv P/Current P/Old; mv P.tmp P/Current, 5",
    "mv P/Current P/Old; mv P.tmp P/Current, 50",
    "mv P/Current P/Old; mv P.tmp P/Current, 500"
  })
  void earlierTreeLacksTheLaterFiles(String steps, int delayMillis) throws IOException {
    writeAndSync(gamma, ".fletteignore", "P.tmp");
    for (String directory : List.of("P/Current", "P/Next", "P.tmp")) {
      for (String name : List.of("plan.dwg", "Details/door.dwg")) {
        gamma.writeText(directory + "/" + name, directory + name);
      }
    }
    writeAndSync(gamma, "P/Current/notes.txt", "notes");
    runFor(5);
    Map<String, String> expected = new TreeMap<>();
    alpha.readAllTexts().forEach((path, text) -> expected.put("tree/" + path, text));
    HistoryApi.Time time = markTime();
    runFor(5);

    for (String step : steps.split("; ", -1)) {
      for (String command : step.split(" && ", -1)) {
        runCommand(command);
      }
      cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
    }
    syncAfterDelay();

    restoreToOutput(alpha, "", time, "tree");
    SimulatedDisk output = alpha.getNode().getDisk(OUTPUT_DISK);
    Map<String, String> actual = new TreeMap<>();
    for (Map.Entry<String, FileStat> entry : output.listRecursively().entrySet()) {
      if (entry.getValue().type() == FileStat.Type.FILE) {
        actual.put(
            entry.getKey(), new String(output.readFile(entry.getKey()), StandardCharsets.UTF_8));
      }
    }
    assertThat(actual).isEqualTo(expected);
  }
}
