package no.flette.grid.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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
  void serversGetGroupsInProportionToTheirCapacities() {
    int groupCount = 20_000;
    Map<Integer, Double> probabilities =
        Placement.computeProbabilities(
            SERVERS.stream()
                .collect(Collectors.toMap(number -> number, number -> 1L + number % 4)));
    int[] groupCounts = new int[SERVERS.size()];
    for (int group = 0; group < groupCount; group++) {
      Placement.orderServers(FOLDER, group, probabilities)
          .subList(0, Placement.HOLDER_COUNT)
          .forEach(number -> groupCounts[number]++);
    }
    double countPerUnit = 10.0 * groupCount / 73;
    assertThat(SERVERS)
        .allSatisfy(number ->
            assertThat(groupCounts[number] / countPerUnit / (1 + number % 4))
                .isBetween(0.95, 1.05));
  }

  @Test
  void veryLargeDiskHoldsEveryVersionAndTheOthersShareTheRest() {
    Map<Integer, Double> probabilities =
        Placement.computeProbabilities(
            SERVERS.subList(0, 13).stream()
                .collect(Collectors.toMap(number -> number, number -> number == 5 ? 100L : 1L)));

    assertThat(probabilities.remove(5)).isEqualTo(1);
    assertThat(probabilities.values()).containsOnly(0.75);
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
