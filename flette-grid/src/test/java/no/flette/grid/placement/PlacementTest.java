package no.flette.grid.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.grid.FolderId;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final FolderId FOLDER = new FolderId(42);
  private static final List<Integer> SERVERS = IntStream.range(0, 30).boxed().toList();

  @Test
  void orderIsIndependentOfInputOrder() {
    assertThat(Placement.orderServers(FOLDER, 7, SERVERS.reversed()))
        .isEqualTo(Placement.orderServers(FOLDER, 7, SERVERS))
        .containsExactlyInAnyOrderElementsOf(SERVERS);
  }

  @Test
  void removingOneServerPreservesTheOrderOfTheOthers() {
    for (Integer removed : SERVERS) {
      List<Integer> remaining = new ArrayList<>(SERVERS);
      remaining.removeIf(removed::equals);
      List<Integer> expected = new ArrayList<>(Placement.orderServers(FOLDER, 3, SERVERS));
      expected.removeIf(removed::equals);
      assertThat(Placement.orderServers(FOLDER, 3, remaining)).isEqualTo(expected);
    }
  }

  @Test
  void groupsSpreadOneFolderOverAllServers() {
    int[] groupCounts = new int[SERVERS.size()];
    for (int group = 0; group < Placement.GROUP_COUNT; group++) {
      Placement.orderServers(FOLDER, group, SERVERS)
          .subList(0, Placement.HOLDER_COUNT)
          .forEach(number -> groupCounts[number]++);
    }
    // The expected count is 85.3 with a standard deviation of 7.5.
    assertThat(Arrays.stream(groupCounts)).allMatch(count -> count >= 60 && count <= 111);
  }
}
