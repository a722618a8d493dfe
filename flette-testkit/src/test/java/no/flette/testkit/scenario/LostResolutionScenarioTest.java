package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.CopyNames;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk.Action;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The changes of a conflict that {@code gamma} has queued outlive its index. */
class LostResolutionScenarioTest extends BaseSpoolScenarioTest {
  private static final String MAIN_PATH = "plan.dwg";

  private int saveCount;

  @ParameterizedTest
  @CsvSource({
    "save copy, save other",
    "save copy, save main",
    "save copy; save main, save other",
    "save copy; rm copy, save other",
    "save copy; save copy; rm copy, save main",
    "rm copy; save main, save other",
    "rm copy; save main, save main",
    "rm main; rm main, save main",
    "save main; rm copy, save other",
    "save main; rm copy, save main",
    "keep main; save main, save other",
    "keep main; save main; save main, save main",
    "keep copy; save main, save other",
    "keep copy; save main, keep main; save main"
  })
  void indexLossDoesNotChangeTheOutcome(String localScript, String remoteScript)
      throws IOException {
    List<String> expected = runCase(localScript, remoteScript, () -> {});
    for (Action loss :
        List.<Action>of(() -> gamma.getNode().wipeStores(), () -> gamma.copyRootWithoutIndex())) {
      startCluster(1, SERVER_COUNT, FileSystemProfile.LINUX);
      assertThat(runCase(localScript, remoteScript, loss))
          .as("'%s' against '%s'", localScript, remoteScript)
          .isEqualTo(expected);
    }
  }

  @Test
  void deleteOfAWholeConflictSurvivesAnEditOfOneVersion() throws IOException {
    indexLossDoesNotChangeTheOutcome("rm-both main", "save main");
  }

  @Test
  void deleteOfTheMainFileBesideAnEditedCopyIsPublished() throws IOException {
    indexLossDoesNotChangeTheOutcome("save copy; rm main", "save other");
  }

  /** Returns the contents on {@code beta}, its number of conflicts, and the history. */
  private List<String> runCase(String localScript, String remoteScript, Action fault)
      throws IOException {
    saveCount = 0;
    createConflict(MAIN_PATH);
    runFor(SETTLE_SECONDS);
    setPaused(gamma, true);
    runScript(gamma, localScript);
    runScript(alpha, remoteScript);
    fault.run();
    gamma.getNode().crashNode();
    runFor(SETTLE_SECONDS);
    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();

    List<String> outcome = new ArrayList<>(beta.readAllTexts().values().stream().sorted().toList());
    outcome.add(beta.listConflicts().size() + " conflicts");
    outcome.add("history " + readHistoryTexts("").stream().distinct().sorted().toList());
    return outcome;
  }

  private void runScript(SimulatedDevice device, String script) throws IOException {
    String copyPath =
        device.readAllTexts().keySet().stream()
            .filter(CopyNames::hasMarker)
            .findFirst()
            .orElseThrow();
    for (String command : script.split("; ", -1)) {
      String[] words = command.split(" ", -1);
      String path =
          switch (words[1]) {
            case "main" -> MAIN_PATH;
            case "copy" -> copyPath;
            default -> words[1];
          };
      switch (words[0]) {
        case "save" -> device.writeText(path, "save " + ++saveCount);
        case "rm" -> device.getDisk().deleteFile(path);
        case "rm-both" -> {
          device.getDisk().deleteFile(MAIN_PATH);
          device.getDisk().deleteFile(copyPath);
        }
        case "keep" -> resolveConflict(device, MAIN_PATH, path);
        default -> throw new IllegalArgumentException("unknown command: " + command);
      }
      runFor(SETTLE_SECONDS);
    }
  }
}
