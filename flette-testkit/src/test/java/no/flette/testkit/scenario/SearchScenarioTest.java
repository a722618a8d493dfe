package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import no.flette.core.PathKeys;
import no.flette.device.FolderView;
import no.flette.device.FolderView.DeletedInfo;
import no.flette.device.FolderView.PathInfo;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;

class SearchScenarioTest extends BaseScenarioTest {
  @Test
  void sizesAndMatchesFollowChangesThatRaceWithQueries() throws IOException {
    Random random = new Random(1);
    List<String> directories = List.of("a", "a/b", "a/b/c", "a b", "d");
    for (int round = 0; round < 25; round++) {
      String directory = directories.get(random.nextInt(directories.size()));
      if (random.nextInt(3) == 0 && alpha.listEntries().containsKey(directory)) {
        alpha.getDisk().deleteRecursively(directory);
      } else {
        for (int count = round % 6 == 0 ? 500 : 5; count > 0; count--) {
          alpha.writeText(directory + "/Øst" + random.nextInt(999), "x".repeat(random.nextInt(99)));
        }
      }
      for (int count = 0; count < 40; count++) {
        cluster.getWorld().runFor(Duration.ofMillis(random.nextInt(30)));
        beta.awaitResult(() -> getView(beta).computeSizes("", ""));
      }
      cluster.awaitSynced();
      assertQueries("");
      assertQueries("a");
    }
  }

  @Test
  void pagesThroughADirectoryInNaturalOrder() throws IOException {
    List<String> expected = new ArrayList<>(List.of("z"));
    alpha.writeText("z/file", "text");
    for (int index = 0; index < 300; index++) {
      expected.add("plan " + index);
      alpha.writeText(expected.getLast(), "text");
    }
    cluster.awaitSynced();

    List<String> paths = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      String after = cursor;
      FolderView.Page<PathInfo> page =
          beta.awaitResult(() -> getView(beta).listDirectory("", after));
      page.items().forEach(item -> paths.add(item.path()));
      cursor = page.nextCursor();
    }

    assertThat(paths).isEqualTo(expected);
  }

  @Test
  void findsADeleteThatACheckpointHasSkipped() throws IOException {
    gamma.getNode().wipeDisks();
    writeAndSync(alpha, "site/Old Plan.dwg", "text");
    writeAndSync(alpha, "site/renamed plan.dwg", "other text");
    alpha.getDisk().deleteRecursively("site/Old Plan.dwg");
    alpha.getDisk().renamePath("site/renamed plan.dwg", "site/renamed plan.bak");
    cluster.awaitSynced();
    for (int index = 0; index < 2000; index++) {
      alpha.writeText("import/" + index, "text " + index);
    }
    cluster.awaitSynced();
    runFor(200);
    gamma.startProcess();
    cluster.awaitSynced();

    setPaused(gamma, true);
    assertThat(searchDeletedPlans(gamma).problems()).isNotEmpty();
    setPaused(gamma, false);
    cluster.awaitSynced();
    assertThat(
            gamma.awaitResult(() -> getView(gamma).searchIndexedDeletes("", "plan", "", 0)).items())
        .isEmpty();
    for (SimulatedDevice device : List.of(beta, gamma)) {
      assertThat(searchDeletedPlans(device).items())
          .extracting(DeletedInfo::path)
          .containsExactly("site/Old Plan.dwg");
      setPaused(device, true);
      assertThat(searchDeletedPlans(device).problems()).isEmpty();
      device.getNode().shiftWallClock(Duration.ofDays(31));
      assertThat(searchDeletedPlans(device).items()).isEmpty();
    }
  }

  private void assertQueries(String directory) throws IOException {
    Map<String, String> texts = new TreeMap<>(alpha.readAllTexts());
    texts.keySet().removeIf(path -> !PathKeys.isWithin(path, directory));
    assertThat(beta.awaitResult(() -> getView(beta).computeSizes(directory, "")))
        .containsEntry(directory, texts.values().stream().mapToLong(String::length).sum());
    assertThat(
            beta.awaitResult(() -> getView(beta).searchLivePaths(directory, "77 øST", "", 0))
                .items())
        .extracting(PathInfo::path)
        .containsExactlyInAnyOrderElementsOf(
            texts.keySet().stream().filter(path -> path.contains("77")).toList());
  }

  private static FolderView.Matches<DeletedInfo> searchDeletedPlans(SimulatedDevice device)
      throws IOException {
    return device.awaitResult(() -> getView(device).searchDeletedPaths("", "plan", "", 0));
  }

  private static FolderView getView(SimulatedDevice device) throws IOException {
    return device.getProgram().getView(SimulatedCluster.FOLDER);
  }
}
