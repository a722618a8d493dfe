package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import no.flette.device.history.HistoryApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A milestone has every local file that no rule ignores, and no other. */
class MilestoneContentScenarioTest extends BaseMilestoneScenarioTest {
  @ParameterizedTest
  @ValueSource(strings = {"set/a\u030a", "set/directory/a\u030a"})
  void failsWithANameThatCannotBeSynced(String path) throws IOException {
    writeFiles(alpha, Map.of("set/å", "synced", "set/directory/å", "synced", "other/plan", "plan"));
    alpha.writeText(path, "unsyncable");

    assertThatThrownBy(() -> createMilestone(alpha, "set", "permit", YEAR))
        .hasMessageContaining("is not saved on the grid");
    createMilestone(alpha, "other", "permit", YEAR);
    alpha.getDisk().deleteFile(path);
    assertThat(createMilestone(alpha, "set", "permit", YEAR).fileCount()).isEqualTo(2);
  }

  @Test
  void omitsFilesThatWerePublishedBeforeTheirRule() throws IOException {
    writeFiles(alpha, Map.of("set/fees", "fees", "set/cache/file", "cache", "set/plan", "plan"));
    writeAndSync(alpha, ".fletteignore", "fees\ncache/\n");

    assertThat(createMilestone(beta, "set", "permit", YEAR).fileCount()).isOne();

    assertThat(readMilestone(alpha, "set", "permit")).containsOnlyKeys("plan");
    assertThatThrownBy(() -> createMilestone(alpha, "set/cache", "cache", YEAR))
        .hasMessageContaining("no synced file");
  }

  @Test
  void omittedFileIsNotNewOnceItsRuleEnds() throws IOException {
    Map<String, String> files =
        Map.of("set/fees", "fees", "set/cache/file", "cache", "set/plan", "plan");
    writeFiles(alpha, files);
    writeAndSync(alpha, ".fletteignore", "fees\nfile\n");
    createMilestone(alpha, "set", "permit", YEAR);
    writeAndSync(alpha, ".fletteignore", "other\n");
    writeAndSync(alpha, "set/new", "new");
    runFor(COLLECTION_SECONDS);

    assertThat(
            restorePath(alpha, "set", new HistoryApi.MilestoneName("permit", false, true, false))
                .skipped())
        .isEmpty();

    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsAllEntriesOf(files).doesNotContainKey("set/new");
  }

  @Test
  void hasAColleaguesSaveInADirectoryThatThisDeviceWithholds() throws IOException {
    writeAndSync(alpha, ".fletteignore", "render/\n");
    writeFiles(alpha, Map.of("set/render/draft", "draft", "set/plan", "plan"));
    alpha.getDisk().deleteFile(".fletteignore");
    cluster.awaitSynced();
    writeAndSync(beta, "set/render/final", "final");

    createMilestone(alpha, "set", "permit", YEAR);

    assertThat(readMilestone(beta, "set", "permit")).containsOnlyKeys("plan", "render/final");
  }
}
