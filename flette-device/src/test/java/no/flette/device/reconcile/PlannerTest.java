package no.flette.device.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.CopyNames;
import no.flette.core.PathView;
import no.flette.core.Version;
import no.flette.device.Versions;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  /** Versions are digits, and the highest has the highest rank. A plan lists "file:old>new". */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # live | main | copies | device | hold | plan
          1  | 0 | '' | d9 | NONE     | main:0>1
          1  | 1 | '' | d9 | NONE     | ''
          2  | 1 | '' | d9 | NONE     | main:1>2
          '' | 1 | '' | d9 | NONE     | main:1>0
          '' | 1 | '' | d9 | IN_USE   | ''
          2  | 1 | '' | d9 | IN_USE   | incoming:0>2
          2  | 1 | '' | d9 | MODIFIED | conflict:0>2
          12 | 0 | '' | d9 | NONE     | conflict:0>1 main:0>2
          12 | 1 | '' | d9 | NONE     | conflict:0>1
          12 | 1 | 1  | d9 | NONE     | main:1>2
          12 | 2 | 1  | d9 | NONE     | ''
          12 | 1 | '' | d1 | NONE     | conflict:0>2
          1  | 2 | 1  | d9 | NONE     | main:2>1
          1  | 1 | 1  | d9 | NONE     | conflict:1>0
          2  | 2 | 1  | d9 | NONE     | conflict:1>0
          """)
  void keepsEveryLiveVersionVisible(
      String live,
      int main,
      String copies,
      String deviceName,
      Planner.HoldReason hold,
      String expected) {
    Map<String, LocalFile> copiesByPath = new LinkedHashMap<>();
    LocalFile.Copy copy = new LocalFile.Copy("f", false);
    for (Version version : parseVersions(copies)) {
      copiesByPath.put(copy.getPath(version, 0), Versions.createLocalFile(version, copy));
    }
    Entry entry =
        Entry.ofView(
            "f",
            createView(parseVersions(live)),
            0,
            main == 0 ? null : Versions.createLocalFile(Versions.createVersion(main), null),
            List.copyOf(copiesByPath.keySet()));

    List<Operation> plan =
        Planner.planOperations(
            new Planner.Input(entry, copiesByPath, deviceName, hold, null, _ -> false));

    assertThat(String.join(" ", plan.stream().map(PlannerTest::formatOperation).toList()))
        .isEqualTo(expected);
  }

  @Test
  void copyAvoidsATakenName() {
    String taken = CopyNames.getConflictPath("f", Versions.createVersion(1));
    Entry entry =
        Entry.ofView(
            "f",
            createView(parseVersions("12")),
            0,
            Versions.createLocalFile(Versions.createVersion(2), null),
            List.of());

    assertThat(
            Planner.planOperations(
                new Planner.Input(
                    entry, Map.of(), "d9", Planner.HoldReason.NONE, null, taken::equals)))
        .extracting(Operation::path)
        .singleElement()
        .asString()
        .startsWith("f.conflict-d1-")
        .isNotEqualTo(taken);
  }

  /** A rebase consumes no download, so it would be repeated forever. */
  @Test
  void downloadOfAReplacedVersionIsFinishedOnlyIfTheFileDiffers() {
    Version replaced = Versions.createVersion(2);
    Operation.Target target =
        new Operation.Target(null, createView(List.of(replaced)), replaced, false);
    for (Version shown : parseVersions("12")) {
      LocalFile file = Versions.createLocalFile(shown, null);
      Entry entry = Entry.ofView("f", createView(parseVersions("3")), 0, file, List.of());
      Plan plan =
          Planner.planPath(
              new Planner.Input(entry, Map.of(), "d9", Planner.HoldReason.NONE, null, _ -> false));
      assertThat(Planner.isWorthFinishing(new Operation("f", file, target), file, entry, plan))
          .isEqualTo(!shown.equals(replaced));
    }
  }

  private static PathView createView(List<Version> versions) {
    return versions.stream()
        .map(version -> Versions.createLocalFile(version, null).view())
        .reduce(PathView.EMPTY, PathView::mergeView);
  }

  private static List<Version> parseVersions(String digits) {
    return digits.chars().mapToObj(digit -> Versions.createVersion(digit - '0')).toList();
  }

  private static String formatOperation(Operation operation) {
    return "%s:%d>%d"
        .formatted(
            operation.path().equals("f")
                ? "main"
                : operation.path().substring(2, operation.path().indexOf('-')),
            operation.previous() == null
                ? 0
                : operation.previous().base().getInterval(0).replicaId(),
            operation.target() == null
                ? 0
                : operation.target().getVersionDots().getInterval(0).replicaId());
  }
}
