package no.flette.grid.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import no.flette.core.ServerSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SitesTest {
  /** One character per server, in order: site a, site b, no site (-), or unusable (!). */
  @ParameterizedTest
  @CsvSource({
    "-------------,  xxxxxxxxxx",
    "aaaaa,          xxxxx",
    "aaaaaaaaaaaa,   xxxxxxxxxx",
    "aaaaaaabbbab,   xxxxxxxxxx",
    "aaaaaaaaaabbbb, xxxxxxx...xxx",
    "aaaaaaaaaa-b--, xxxxxxx...xxx",
    "aaaaaaaabbab,   xxxxxxx.xx.x",
    "aaaaaaaaaaab,   xxxxxxxxx..x",
    "aaaaaaaaaa!b!b, xxxxxxxx...x.x",
  })
  void selectsTheFirstServersWithinTheLimit(String layout, String expected) {
    Sites sites = Sites.fromServers(List.of(findServers(layout, 'a'), findServers(layout, 'b')));
    List<Integer> order = IntStream.range(0, layout.length()).boxed().toList();

    assertThat(sites.selectHolders(order, number -> layout.charAt(number) != '!'))
        .containsExactlyInAnyOrderElementsOf(findServers(expected, 'x').numbers());
  }

  private static ServerSet findServers(String layout, char symbol) {
    return new ServerSet(
        IntStream.range(0, layout.length())
            .filter(number -> layout.charAt(number) == symbol)
            .boxed()
            .toList());
  }
}
