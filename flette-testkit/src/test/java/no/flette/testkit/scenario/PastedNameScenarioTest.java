package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThatIOException;

import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** A folder's name with a character that the user cannot see. */
class PastedNameScenarioTest extends BaseScenarioTest {
  @Test
  void errorNamesTheInvisibleCharacter() {
    assertThatIOException()
        .isThrownBy(() -> alpha.getProgram().listWithheldPaths(SimulatedCluster.FOLDER + "\u00a0"))
        .withMessageContaining("'a<U+00A0>' differs from 'a'");
  }
}
