package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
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
}
