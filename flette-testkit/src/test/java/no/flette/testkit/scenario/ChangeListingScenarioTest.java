package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import no.flette.device.history.ChangePage;
import no.flette.device.history.ChangePage.Action;
import no.flette.device.history.ChangePage.Row;
import no.flette.device.history.ChangeQuery;
import no.flette.testkit.simulator.SimulatedDevice;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code gamma} and {@code beta} make changes, and {@code alpha} lists them. */
class ChangeListingScenarioTest extends BaseHistoryScenarioTest {
  private static final Map<String, String> FILES =
      Map.of("A/a.dwg", "a", "A/b.pdf", "b", "A/S/s.dwg", "s", "B/Blå.dwg", "c");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          write A/a.dwg x; write A/a.dwg y          |         |       |         | edited A/a.dwg
          write A/a.dwg x; write n.dwg y            |         |       |         | created n.dwg, edited A/a.dwg
          mv A Z                                    |         |       |         | renamed Z/ from A
          write A/a.dwg x; mv A Z                   |         |       |         | renamed Z/ from A, edited Z/a.dwg from A/a.dwg
          rm B/Blå.dwg; write B/Blå.dwg x           |         |       |         | created B/Blå.dwg
          rm A/S                                    |         |       | s.dwg   | deleted A/S/s.dwg
          restrict A/a.dwg                          |         |       |         |
          write A/a.dwg x; beta write A/a.dwg y     |         | d002  |         | edited A/a.dwg
          write A/a.dwg x; beta write A/b.pdf y     |         | d001  |         | edited A/b.pdf
          write A/a.dwg x; write B/Blå.dwg y        | B       |       |         | edited B/Blå.dwg
          write A/a.dwg x; mv A Z                   | Z/a.dwg |       |         | renamed Z/ from A, edited Z/a.dwg from A/a.dwg
          mv A/a.dwg B/z.dwg                        | A       |       |         | renamed B/z.dwg from A/a.dwg
          write A/a.dwg x; write A/b.pdf y          |         |       | *.PDF   | edited A/b.pdf
          write A/a.dwg x; write A/S/s.dwg y        |         |       | s/*.dwg | edited A/S/s.dwg
          write A/a.dwg x; write B/Blå.dwg y        |         |       | BLÅ     | edited B/Blå.dwg
          mv A/b.pdf B/z.pdf; write B/z.pdf x       |         |       | b.pdf   | edited B/z.pdf
          write a x; mv a b; write b y; mv b c; rm c |        |       |         | deleted c
          write A/a.dwg x; beta rm A/a.dwg          |         | d002  |         | edited A/a.dwg (absent)
          rm A/a.dwg; beta write A/a.dwg x          |         | d002  |         | deleted A/a.dwg (present)
          replace A/a.dwg B/Blå.dwg                 | B       |       |         | created B/Blå.dwg
          write A/t.dwg x && replace A/t.dwg A/a.dwg |        |       |         | edited A/a.dwg
          beta pause; beta write A/a.dwg x; rm A/a.dwg; beta resume   | | |     | edited A/a.dwg
          beta pause; beta mv A/a.dwg z.dwg; rm A/a.dwg; beta resume  | | |     | renamed z.dwg from A/a.dwg
          """)
  void listsTheNewestSelectedChangeOfEachFile(
      String commands,
      @Nullable String path,
      @Nullable String device,
      @Nullable String searchText,
      @Nullable String expected)
      throws IOException {
    writeFiles(alpha, FILES);
    long sinceMillis = markTime().timeMillis();
    runCommands(commands);
    ChangeQuery query =
        new ChangeQuery(
            Objects.requireNonNullElse(path, ""),
            sinceMillis,
            Long.MAX_VALUE,
            Objects.requireNonNullElse(device, ""),
            Objects.requireNonNullElse(searchText, ""),
            false);

    List<Row> rows = readAllRows(query, 100);

    assertThat(String.join(", ", rows.stream().map(ChangeListingScenarioTest::formatRow).toList()))
        .isEqualTo(Objects.requireNonNullElse(expected, ""));
  }

  @Test
  void listsAnImportAndAMassDeleteAsOneRowEach() throws IOException {
    writeFiles(alpha, FILES);
    long sinceMillis = markTime().timeMillis();
    runCommands("beta write A/a.dwg x");
    writeNumberedFiles(gamma, "Photos/", 220);
    runCommands("beta write A/b.pdf x; rm Photos");

    assertThat(readAllRows(selectSince(sinceMillis, false), 100))
        .extracting(Row::action, Row::path, Row::device, Row::fileCount)
        .containsExactlyInAnyOrder(
            tuple(Action.MASS_DELETED, "Photos", "d002", 220L),
            tuple(Action.EDITED, "A/b.pdf", "d001", 1L),
            tuple(Action.IMPORTED, "Photos", "d002", 220L),
            tuple(Action.EDITED, "A/a.dwg", "d001", 1L));
    assertThat(readAllRows(selectSince(sinceMillis, true), 100))
        .filteredOn(row -> row.action() == Action.DELETED && !row.isDirectory())
        .hasSize(220);
  }

  @Test
  void directoryThatReplacesAnotherIsNoMassDelete() throws IOException {
    List<String> paths = writeNumberedFiles(gamma, "Model/", 150);
    long sinceMillis = markTime().timeMillis();

    for (String path : paths) {
      gamma.writeText(path.replace("Model", "Model.tmp"), "changed " + path);
    }
    runCommands("mv Model Old.tmp && mv Model.tmp Model && rm Old.tmp");

    assertThat(readAllRows(selectSince(sinceMillis, false), 200))
        .extracting(Row::action)
        .isNotEmpty()
        .doesNotContain(Action.MASS_DELETED, Action.DELETED);
    assertThat(alpha.getProgram().listMassDeletes()).isEmpty();
  }

  @Test
  void listsEachFileOnceAcrossPagesWhileServersAreDown() throws IOException {
    long sinceMillis = markTime().timeMillis();
    List<String> expected = new ArrayList<>();
    for (int round = 0; round < 30; round++) {
      expected.addAll(writeNumberedFiles(round % 2 == 0 ? beta : gamma, round + "-", 60));
      runFor(10);
    }
    cluster.awaitSynced();
    cluster.getServers().subList(0, 2).forEach(server -> server.getNode().crashNode());
    runFor(30);

    List<Row> rows = readAllRows(selectSince(sinceMillis, false), 170);

    assertThat(rows).extracting(Row::path).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(rows.reversed()).extracting(Row::timeMillis).isSorted();
  }

  @Test
  void keepsItsPagesWhenFilesChange() throws IOException {
    long sinceMillis = markTime().timeMillis();
    runCommands("write 1 x; write 2 x; write 3 x");
    ChangePage first =
        alpha.awaitResult(() -> getHistory(alpha).readChanges(selectSince(sinceMillis, false), 2));
    runCommands("write 1 y; write 4 x");

    assertThat(readNextPage(Objects.requireNonNull(first.nextCursor()), 2).changes())
        .extracting(Row::action, Row::path)
        .containsExactly(tuple(Action.CREATED, "1"));
    assertThatThrownBy(() -> readNextPage("1-2", 2)).hasMessageContaining("has expired");
  }

  private static ChangeQuery selectSince(long sinceMillis, boolean isExpanded) {
    return new ChangeQuery("", sinceMillis, Long.MAX_VALUE, "", "", isExpanded);
  }

  private static List<String> writeNumberedFiles(SimulatedDevice device, String prefix, int count)
      throws IOException {
    List<String> paths = IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    for (String path : paths) {
      device.writeText(path, path);
    }
    return paths;
  }

  private List<Row> readAllRows(ChangeQuery query, int limit) throws IOException {
    ChangePage page = alpha.awaitResult(() -> getHistory(alpha).readChanges(query, limit));
    List<Row> rows = new ArrayList<>(page.changes());
    while (page.nextCursor() != null) {
      page = readNextPage(page.nextCursor(), limit);
      rows.addAll(page.changes());
    }
    assertThat(page.problems()).isEmpty();
    return rows;
  }

  private ChangePage readNextPage(String cursor, int limit) throws IOException {
    return alpha.awaitResult(() -> getHistory(alpha).readMoreChanges(cursor, limit));
  }

  private static String formatRow(Row row) {
    return "%s %s%s%s%s"
        .formatted(
            row.action().toString(),
            row.path(),
            row.isDirectory() ? "/" : "",
            row.formerPath() == null ? "" : " from " + row.formerPath(),
            row.isPresent() == (row.action() != Action.DELETED)
                ? ""
                : row.isPresent() ? " (present)" : " (absent)");
  }
}
