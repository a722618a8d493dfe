package no.flette.testkit.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The renames of a directory and of its subdirectory are found together. */
class NestedRenameScenarioTest extends BaseSpoolScenarioTest {
  /** The renames of {@code P} and {@code P/S} as pairs of paths, and their final paths. */
  record Renames(List<String> paths, String parent, String child) {}

  private static final List<Renames> SEQUENCES =
      List.of(
          new Renames(List.of("P", "Q", "Q/S", "T"), "Q", "T"),
          new Renames(List.of("P", "Q", "Q/S", "A"), "Q", "A"),
          new Renames(List.of("P/S", "T", "P", "Q"), "Q", "T"),
          new Renames(List.of("P", "Q", "Q/S", "Q/T"), "Q", "Q/T"),
          new Renames(List.of("P", "O/Q", "O/Q/S", "T"), "O/Q", "T"),
          new Renames(List.of("P", "Q", "Q/S", "O/T"), "Q", "O/T"),
          new Renames(List.of("P/S", "T", "P", "T/Q"), "T/Q", "T"));

  enum Timing {
    SIMULTANEOUS,
    STAGGERED,
    DAEMON_STOPPED
  }

  static Stream<Arguments> listCases() {
    return SEQUENCES.stream()
        .flatMap(
            renames -> Stream.of(Timing.values()).map(timing -> Arguments.of(renames, timing)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void concurrentChangesFollowTheSubdirectory(Renames renames, Timing timing) throws IOException {
    writeFiles(
        beta,
        Map.of(
            "O/other",
            "other",
            "P/parent",
            "parent",
            "P/S/deleted",
            "deleted",
            "P/S/edited",
            "base"));
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    if (timing == Timing.DAEMON_STOPPED) {
      alpha.getNode().crashNode();
    }
    for (int index = 0; index < renames.paths().size(); index += 2) {
      alpha.getDisk().renamePath(renames.paths().get(index), renames.paths().get(index + 1));
      if (timing == Timing.STAGGERED) {
        cluster.getWorld().runFor(Duration.ofMillis(300));
      }
    }
    beta.getDisk().deleteFile("P/S/deleted");
    beta.writeText("P/S/edited", "edit");
    beta.writeText("P/S/created", "created");
    runFor(SETTLE_SECONDS);
    if (timing == Timing.DAEMON_STOPPED) {
      alpha.restartProcess();
    }
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(
        Map.of(
            "O/other",
            "other",
            PathKeys.joinPath(renames.parent(), "parent"),
            "parent",
            PathKeys.joinPath(renames.child(), "edited"),
            "edit",
            PathKeys.joinPath(renames.child(), "created"),
            "created"));
  }
}
