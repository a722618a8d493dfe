package no.flette.server.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.placement.Sites;
import no.flette.server.store.Availability;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A grid of servers 0 to 13, and a segment that lists servers 0 to 9. */
class HoldersTest {
  private static final List<Integer> SERVERS = IntStream.range(0, 14).boxed().toList();
  private static final ServerSet LISTED = new ServerSet(SERVERS.subList(0, 10));
  private static final FolderId FOLDER_ID = new FolderId(7);
  private static final List<Integer> ORDER =
      Holders.orderServers(FOLDER_ID, LISTED, new ServerSet(SERVERS));

  /** Servers are given by their index in the order of preference. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                        | unavailable | full  | expected substitutes
          all available                 | ''          | ''    | ''
          unavailable spare             | 10          | ''    | ''
          one unavailable holder        | 3           | ''    | 10
          two unavailable holders       | 3 9         | ''    | 10 11
          unavailable substitute        | 3 10        | ''    | 11
          too few spares                | 0 1 2 3 4   | ''    | 10 11 12 13
          full holder                   | ''          | 3     | ''
          full and unavailable holders  | 4           | 3     | 10
          full spares                   | 3 4         | 10 12 | 11 13
          only full spares              | 3 10 11     | 12 13 | ''
          """)
  void selectsTheListedHoldersAndTheFirstCandidates(
      String description, String unavailable, String full, String substitutes) {
    List<Integer> available = new ArrayList<>(SERVERS);
    available.removeAll(parseServers(unavailable));
    Availability availability =
        new Availability(new ServerSet(available), new ServerSet(parseServers(full)), Sites.NONE);
    List<Integer> expected = new ArrayList<>(LISTED.numbers());
    expected.addAll(parseServers(substitutes));

    assertThat(SERVERS)
        .as(description)
        .filteredOn(server -> Holders.shouldHold(server, FOLDER_ID, LISTED, availability))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  /** Trimming relies on this: servers with different views agree on which of two comes first. */
  @Test
  void orderOfTwoServersDoesNotDependOnTheOthers() {
    for (int first = 0; first < ORDER.size(); first++) {
      for (int second = first + 1; second < ORDER.size(); second++) {
        List<Integer> pair = List.of(ORDER.get(first), ORDER.get(second));
        assertThat(Holders.orderServers(FOLDER_ID, LISTED, new ServerSet(pair))).isEqualTo(pair);
      }
    }
  }

  private static List<Integer> parseServers(String indexes) {
    return indexes.isEmpty()
        ? List.of()
        : Stream.of(indexes.split(" ", -1))
            .map(index -> ORDER.get(Integer.parseInt(index)))
            .toList();
  }
}
