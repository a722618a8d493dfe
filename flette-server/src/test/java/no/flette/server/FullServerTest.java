package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import no.flette.grid.inspect.GridStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The other servers carry on without one whose disk another program has filled. */
class FullServerTest {
  private TestGrid grid;

  @BeforeEach
  void startGrid() throws IOException {
    grid = TestGrid.startGrid(12, CONFIG.withRepairAfter(Duration.ofSeconds(30)));
  }

  @ParameterizedTest
  @CsvSource({"10, 11", "11, 10"})
  void nextCandidateSubstitutes(int fullServer, int otherServer) throws IOException {
    TestSegment segment = grid.writeSegment(1000, FIRST_TEN);
    grid.getDisk(fullServer).setUsableBytes(0);
    grid.crashServers(List.of(0));

    grid.runForSeconds(60);

    assertThat(grid.hasShare(otherServer, segment)).isTrue();
    assertThat(grid.readStatus().minShareCount()).isEqualTo(10);
  }

  @Test
  void fullHolderPassesItsSharesToAServerWithSpace() throws IOException {
    TestSegment segment = grid.writeSegment(1000, FIRST_TEN);
    grid.getDisk(0).setUsableBytes(0);

    grid.runForSeconds(60);

    assertThat(grid.hasShare(0, segment)).isFalse();
    assertThat(grid.hasShare(10, segment)).isNotEqualTo(grid.hasShare(11, segment));
  }

  @Test
  void fullServerSubstitutesOnceItHasSpace() throws IOException {
    TestSegment segment = grid.writeSegment(1000, FIRST_TEN);
    grid.getDisk(10).setUsableBytes(0);
    grid.crashServers(List.of(0, 11));
    grid.runForSeconds(60);
    assertThat(grid.readStatus().minShareCount()).isEqualTo(9);

    grid.getDisk(10).setUsableBytes(1 << 30);
    grid.runForSeconds(30);

    assertThat(grid.hasShare(10, segment)).isTrue();
    assertThat(grid.readStatus().minShareCount()).isEqualTo(10);
  }

  @Test
  void fullHolderIsReplacedOnlyIfItLacksItsShares() throws IOException {
    grid =
        TestGrid.startGrid(
            12, CONFIG.withRepairAfter(Duration.ofSeconds(30)).withRebalancing(false));
    TestSegment segment = grid.writeSegment(1000, FIRST_TEN);
    grid.getDisk(0).setUsableBytes(0);
    assertThat(grid.readStatus().servers().getFirst().state()).isEqualTo(GridStatus.State.FULL);
    grid.runForSeconds(90);
    assertThat(grid.hasShare(10, segment) || grid.hasShare(11, segment)).isFalse();
    assertThat(grid.readStatus().minShareCount()).isEqualTo(10);

    grid.getDisk(0)
        .deleteFile("volumes/" + grid.getDisk(0).listDirectory("volumes").getFirst().name());
    assertThat(grid.readStatus().minShareCount()).isEqualTo(9);
    grid.runForSeconds(90);

    assertThat(grid.hasShare(10, segment) || grid.hasShare(11, segment)).isTrue();
  }
}
