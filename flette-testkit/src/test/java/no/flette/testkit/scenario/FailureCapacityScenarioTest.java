package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import no.flette.grid.format.ItemCodec;
import org.junit.jupiter.api.Test;

/** Any number of paths that are only listed must not hide a failure that ends a wait. */
class FailureCapacityScenarioTest extends BaseScenarioTest {
  private static final int LISTED_PATH_COUNT = 2100;

  @Test
  void unsyncablePathsDoNotHideABlockedSave() throws IOException {
    String oversizedTarget = "t".repeat(ItemCodec.MAX_SYMLINK_TARGET_BYTES + 1);
    for (int index = 0; index < LISTED_PATH_COUNT; index++) {
      beta.getDisk().createSymlink("link" + index, oversizedTarget);
    }
    beta.awaitAcknowledged();
    beta.writeText(".fletteignore", "Render\\cache");
    runFor(5);
    beta.writeText("plan", "unsaved");
    runFor(5);

    assertThatThrownBy(beta::awaitAcknowledged).hasMessageContaining("plan");

    beta.writeText(".fletteignore", "");
    cluster.awaitSynced();
    assertThat(alpha.readText("plan")).isEqualTo("unsaved");
  }
}
