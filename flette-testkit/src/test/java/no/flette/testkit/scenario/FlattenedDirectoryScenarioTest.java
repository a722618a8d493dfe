package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A subdirectory is moved away, and then gets the name of an ancestor that was deleted. */
class FlattenedDirectoryScenarioTest extends BaseSpoolScenarioTest {
  private static final String IGNORED_PATH = ".Trash-1000";

  @ParameterizedTest
  @CsvSource({
    "site/site, true, 8",
    "site/a/b, true, 8",
    "site/site, true, 0",
    "site/site, false, 8",
    "site/site, false, 0"
  })
  void subdirectoryReplacesItsAncestor(String source, boolean isPaused, int gapSeconds)
      throws IOException {
    writeFiles(alpha, Map.of("site/readme.txt", "readme", source + "/north.dwg", "north"));
    runFor(SETTLE_SECONDS);
    setPaused(alpha, isPaused);

    alpha.getDisk().renamePath(source, IGNORED_PATH);
    runFor(gapSeconds);
    alpha.getDisk().deleteRecursively("site");
    runFor(gapSeconds);
    alpha.getDisk().renamePath(IGNORED_PATH, "site");
    runFor(SETTLE_SECONDS);
    setPaused(alpha, false);
    syncAfterDelay();

    assertEverywhere(Map.of("site/north.dwg", "north"));
  }
}
