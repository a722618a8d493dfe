package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.device.DeviceApi;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The outcomes of a rename and a concurrent change, whichever device publishes first. */
class ConcurrentRenameScenarioTest extends BaseScenarioTest {
  /** The steps of two devices, and the accepted trees. Initially D has two files and E is empty. */
  private static final String CASES =
      """
      mv D F # write D/p.dwg v2 # F/n.txt=n0 F/p.dwg=v2
      mv D/p.dwg D/q.dwg # write D/p.dwg v2 # D/n.txt=n0 D/q.dwg=v2
      mv D/p.dwg E/p.dwg # write D/p.dwg v2 # D/n.txt=n0 E/p.dwg=v2
      mv D F; write F/p.dwg v1 # write D/p.dwg v2 # F/n.txt=n0 F/p.dwg=v1|v2
      mv D F; rm F/p.dwg; write F/p.dwg v1 # write D/p.dwg v2 # F/n.txt=n0 F/p.dwg=v1|v2
      write D/p.dwg v1; sleep; mv D F # write D/p.dwg v2 # F/n.txt=n0 F/p.dwg=v1|v2
      mv D F # rm D/p.dwg # F/n.txt=n0
      mv D/p.dwg D/q.dwg # rm D/p.dwg # D/n.txt=n0 D/q.dwg=v0
      mv D/p.dwg q.dwg # rm D # q.dwg=v0
      mv D F # rm D # F/n.txt=n0 F/p.dwg=v0
      mv D F; sleep; mv F G # write D/a a; write D/S/b b # G/S/b=b G/a=a G/n.txt=n0 G/p.dwg=v0
      mv E F # write E/a a # D/n.txt=n0 D/p.dwg=v0 F/a=a
      mv D F; write D/a a # write D/b b # D/a=a F/b=b F/n.txt=n0 F/p.dwg=v0
      mv D F # mv D G # F/n.txt=n0 F/p.dwg=v0 # G/n.txt=n0 G/p.dwg=v0
      mv D F # mv D/p.dwg D/q.dwg # F/n.txt=n0 F/q.dwg=v0
      mv D/p.dwg D/q.dwg # write D/q.dwg a # D/n.txt=n0 D/q.dwg=a|v0
      write E/e e; sync; mv D E/D # mv E D/E # D/E/e=e D/n.txt=n0 D/p.dwg=v0 # E/D/n.txt=n0 \
      E/D/p.dwg=v0 E/e=e
      write D/p.tmp v1; mv D/p.dwg D/p.bak; mv D/p.tmp D/p.dwg # write D/p.dwg v2 # D/n.txt=n0 \
      D/p.bak=v0 D/p.dwg=v1|v2
      mv D/p.dwg D/p.bak; sleep; write D/p.dwg v1 # write D/p.dwg v2 # D/n.txt=n0 D/p.bak=v0 \
      D/p.dwg=v1|v2
      mv D/p.dwg D/p.0001.dwg; sleep; write D/p.dwg v1 # write D/p.dwg v2 # D/n.txt=n0 \
      D/p.0001.dwg=v0 D/p.dwg=v1|v2
      write D/p.dwl x; mv D/p.dwg E/p.dwg; sleep; write D/p.dwg v1; rm D/p.dwl # write D/p.dwg \
      v2 # D/n.txt=n0 D/p.dwg=v1|v2 E/p.dwg=v0
      write 1.dwg b; sync; mv 1.dwg 2.dwg; mv D/p.dwg 1.dwg; write D/p.dwg v1 # write D/p.dwg v2 \
      # 1.dwg=v0 2.dwg=b D/n.txt=n0 D/p.dwg=v1|v2
      write q.dwg q; sync; mv q.dwg x.tmp; mv D/p.dwg q.dwg; mv x.tmp D/p.dwg # write D/p.dwg v2 \
      # D/n.txt=n0 D/p.dwg=q|v2 q.dwg=v0
      mkdir .Trash-1000; mv D .Trash-1000/D; sleep; rm .Trash-1000 # write D/p.dwg v2 # \
      D/p.dwg=v2
      """;

  /** What keeps the two devices from seeing each other's changes. */
  enum Separation {
    SECOND_PAUSED,
    FIRST_PAUSED_ON_WINDOWS,
    FIRST_STOPPED
  }

  static Stream<Arguments> listCases() {
    return CASES
        .lines()
        .flatMap(line ->
            Stream.of(Separation.values()).map(separation -> Arguments.of(line, separation)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void concurrentChangesHaveTheirOutcome(String line, Separation separation) throws IOException {
    if (separation == Separation.FIRST_PAUSED_ON_WINDOWS) {
      startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    }
    List<String> fields = List.of(line.split(" # ", -1));
    List<String> firstSteps = List.of(fields.getFirst().split("; sync; ", -1));
    runSteps(alpha, "write D/p.dwg v0; sleep; write D/n.txt n0; mkdir E");
    if (firstSteps.size() > 1) {
      runSteps(alpha, firstSteps.getFirst());
    }
    cluster.awaitSynced();
    runFor(3);

    SimulatedDevice separated = separation == Separation.SECOND_PAUSED ? alpha : beta;
    if (separation == Separation.FIRST_STOPPED) {
      separated.getNode().crashNode();
    } else {
      setPaused(separated, true);
    }
    runSteps(beta, firstSteps.getLast());
    runSteps(alpha, fields.get(1));
    runFor(6);
    cluster.startAll();
    setPaused(separated, false);
    runFor(25);
    cluster.awaitSynced();

    assertThat(describeTree(gamma))
        .as("%s, %s", line, separation)
        .isIn(fields.subList(2, fields.size()));
    assertThat(List.of(describeTree(alpha), describeTree(beta)))
        .as("%s, %s", line, separation)
        .containsOnly(describeTree(gamma));
  }

  @Test
  void fileThatIsRenamedAndEditedInPlaceConflictsAtItsNewPath() throws IOException {
    concurrentChangesHaveTheirOutcome(
        "mv D/p.dwg q.dwg; write q.dwg edited # write D/p.dwg v2 # D/n.txt=n0 q.dwg=edited|v2",
        Separation.FIRST_STOPPED);
  }

  @Test
  void renameAfterAnUnpublishedSaveWithANewInodeIsAMove() throws IOException {
    concurrentChangesHaveTheirOutcome(
        "write D/p.dwg v2 # rm D/p.dwg; write D/p.dwg v1; sleep; mv D/p.dwg q.dwg"
            + " # D/n.txt=n0 q.dwg=v1|v2",
        Separation.SECOND_PAUSED);
  }

  @ParameterizedTest
  @CsvSource({"D, F, F/p.dwg", "D/p.dwg, q.dwg, q.dwg"})
  void conflictFollowsARename(String source, String target, String conflictPath)
      throws IOException {
    createConflict("D/p.dwg");
    gamma.getDisk().renamePath(source, target);
    assertConflictEverywhere(conflictPath, "from alpha", "from beta");

    resolveConflict(alpha, conflictPath, conflictPath);
    assertEverywhere(Map.of(conflictPath, "from alpha"));
  }

  @Test
  void renamedConflictSurvivesALaterPublishedDelete() throws IOException {
    createConflict("D/p.dwg");
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("D");
    gamma.getDisk().renamePath("D", "F");
    runFor(5);

    setPaused(beta, false);
    assertConflictEverywhere("F/p.dwg", "from alpha", "from beta");
  }

  @Test
  void deletedEditDoesNotReturnAtAnOccupiedTarget() throws IOException {
    writeAndSync(alpha, "p.dwg", "v0");
    runFor(3);
    setPaused(beta, true);
    runSteps(beta, "mv p.dwg q.dwg; sleep; write q.dwg v1; sleep");
    runSteps(gamma, "write q.dwg other; sleep");
    runSteps(alpha, "write p.dwg deleted; sleep; rm p.dwg");
    cluster.getWorld().runFor(Duration.ofMillis(100));
    setPaused(beta, false);
    runFor(5);
    assertConflictEverywhere("q.dwg", "other", "v1");
  }

  @Test
  void moverDoesNotRepeatAMergedRepublication() throws IOException {
    writeAndSync(alpha, "D/p.dwg", "text");
    runFor(3);
    setPaused(alpha, true);
    runSteps(alpha, "mv D F");
    runSteps(beta, "rm D; sleep");
    alpha.getDisk().makeUnreadable("F/p.dwg");
    setPaused(alpha, false);
    runFor(25);
    assertThat(gamma.readAllTexts()).containsOnlyKeys("F/p.dwg");
    setPaused(gamma, true);
    runSteps(gamma, "rm F/p.dwg");
    alpha.getDisk().makeAllReadable();
    runFor(70);
    setPaused(gamma, false);

    assertEverywhere(Map.of());
  }

  private void runSteps(SimulatedDevice device, String steps) throws IOException {
    for (String step : steps.split("; ", -1)) {
      String[] words = step.split(" ", -1);
      switch (words[0]) {
        case "write" -> device.writeText(words[1], words[2]);
        case "mv" -> device.getDisk().renamePath(words[1], words[2]);
        case "mkdir" -> device.getDisk().createDirectory(words[1]);
        case "rm" -> device.getDisk().deleteRecursively(words[1]);
        case "sleep" -> runFor(4);
        default -> throw new IllegalArgumentException(step);
      }
    }
  }

  /** Lists a conflict copy under its main path, and checks that exactly those paths are flagged. */
  private static String describeTree(SimulatedDevice device) throws IOException {
    Map<String, Set<String>> textsByPath = new TreeMap<>();
    device
        .readAllTexts()
        .forEach((path, text) ->
            textsByPath
                .computeIfAbsent(path.replaceFirst("\\.conflict-[^.]*", ""), _ -> new TreeSet<>())
                .add(text));
    assertThat(device.listConflicts())
        .extracting(DeviceApi.Conflict::path)
        .containsExactlyElementsOf(
            textsByPath.entrySet().stream()
                .filter(entry -> entry.getValue().size() > 1)
                .map(Map.Entry::getKey)
                .toList());
    return textsByPath.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + String.join("|", entry.getValue()))
        .collect(Collectors.joining(" "));
  }
}
