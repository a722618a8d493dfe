package no.flette.grid.placement;

import java.util.List;
import java.util.stream.IntStream;
import no.flette.core.ServerSet;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import java.util.stream.Collectors;
import org.junit.jupiter.params.provider.CsvSource;
import static org.assertj.core.api.Assertions.assertThat;

class QuorumRuleTest {
  @ParameterizedTest
  @CsvSource({
    "30, 10 10 10, 10 10 10",
    "30, 15 15,    ''",
    "30, 20 10,    ''",
    "30, 20 5 5,   20",
    "30, 21 5 4,   ''",
    "30, 14 14,    ''",
    "31, 14 14,    14 14",
    "20, 10,       10",
    "21, 7 7 7,    ''",
  })
  void siteIsStrictOnlyIfTheLossOfNoSiteStopsAcknowledgements(int serverCount, String siteSizes, String expectedSizes) {
    assertThat(createRule(serverCount, siteSizes).strictSites().stream().map(site -> String.valueOf(site.numbers().size())).collect(Collectors.joining(" "))).isEqualTo(expectedSizes);
  }

  @Test
  void serversOutsideAQuorumCannotAcknowledge() {
    QuorumRule rule = createRule(30, "10 10 10");
    for (int counts = 0; counts < 11 * 11 * 11; counts++) {
      List<Integer> silent = new ArrayList<>(createRange(0, counts % 11).numbers());
      silent.addAll(createRange(10, counts / 11 % 11).numbers());
      silent.addAll(createRange(20, counts / 121).numbers());

      assertThat(hasQuorum(rule, silent, rule.strictSites())).as("quorum without %s", silent).isEqualTo(rule.limitHolders(silent).size() < 10);
      assertThat(hasQuorum(rule, silent, List.of())).isEqualTo(silent.size() < 10);
    }
  }

  @Test
  void coverageCountsOnlyWhileWritersLimitThatSite() {
    List<ServerSet> covered = List.of(createRange(0, 10));
    List<Integer> silent = covered.getFirst().numbers();

    assertThat(hasQuorum(createRule(31, "11 10 10"), silent, covered)).isTrue();
    assertThat(hasQuorum(createRule(30, "9 11 10"), silent, covered)).isFalse();
    assertThat(hasQuorum(createRule(30, "10 20"), silent, covered)).isFalse();
  }

  private static boolean hasQuorum(QuorumRule rule, List<Integer> silent, List<ServerSet> covered) {
    return rule.hasQuorum(rule.servers().computeDifference(new ServerSet(silent)).numbers().stream().collect(Collectors.toMap(number -> number, _ -> covered)));
  }

  private static QuorumRule createRule(int serverCount, String siteSizes) {
    List<ServerSet> sites = new ArrayList<>();
    int first = 0;
    for (String size : siteSizes.split(" ", -1)) {
      sites.add(createRange(first, Integer.parseInt(size)));
      first += Integer.parseInt(size);
    }
    ServerSet servers = createRange(0, serverCount);
    return QuorumRule.fromServers(servers, servers, sites);
  }

  private static ServerSet createRange(int first, int count) {
    return new ServerSet(IntStream.range(first, first + count).boxed().toList());
  }
}
