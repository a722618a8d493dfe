package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The local rights of a file that beta has evicted, here those of a umask, follow its content. */
class EvictedAccessScenarioTest extends BaseOnDemandScenarioTest {
  @ParameterizedTest
  @CsvSource({
    "fees.txt>final.txt, ''",
    "fees.txt>final.txt, fees.txt",
    "fees.txt>fees.txt.bak, ''",
    "fees.txt>t.txt final.txt>fees.txt t.txt>final.txt, ''",
    "fees.txt>t.txt final.txt>fees.txt t.txt>final.txt, fees.txt",
    "fees.txt>fees.md wait fees.md>final.txt, ''",
    "final.txt>old.txt wait fees.txt>final.txt, fees.txt"
  })
  void renameThatMakesAnotherNodeKeepsTheRestriction(String renames, String freedPath)
      throws IOException {
    beta.getDisk().restrictUmask();
    writeAndSync(alpha, "fees.txt", "fees");
    beta.getDisk().resetUmask();
    writeAndSync(alpha, "final.txt", "final");
    restartWithCache(1000);
    runCommand(files -> files.freePath(freedPath));
    for (String rename : renames.split(" ", -1)) {
      if (rename.equals("wait")) {
        syncAfterDelay();
      } else {
        alpha.getDisk().renameReplacing(rename.split(">", -1)[0], rename.split(">", -1)[1]);
      }
    }
    syncAfterDelay();
    runCommand(files -> files.pinPath(""));
    syncAfterDelay();

    assertEverywhere(alpha.readAllTexts());
    String path = findPath(beta, "fees");
    assertThat(Objects.requireNonNull(beta.listEntries().get(path)).permissions().isOwnerOnly())
        .isTrue();
    assertThat(alpha.listEntries().values()).noneMatch(stat -> stat.permissions().isOwnerOnly());
  }
}
