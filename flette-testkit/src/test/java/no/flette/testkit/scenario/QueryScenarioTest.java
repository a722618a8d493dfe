package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.FolderView;
import no.flette.device.FolderView.Page;
import no.flette.device.queue.Activity;
import no.flette.device.queue.Activity.QueueReason;
import no.flette.device.queue.Activity.QueuedPath;
import no.flette.device.queue.Activity.SavedPath;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Waits and paged listings. */
class QueryScenarioTest extends BaseScenarioTest {
  @Test
  void cancelledWaitsDoNotExhaustTheBarriers() throws IOException {
    setPaused(alpha, true);
    alpha.writeText("plan.dwg", "offline edit");
    for (int count = 0; count < 300; count++) {
      alpha.awaitResult(
          () -> CompletableFuture.completedFuture(alpha.getProgram().awaitSynced().cancel(false)));
    }
    CompletableFuture<Void> synced =
        alpha
            .awaitResult(
                () -> CompletableFuture.completedFuture(List.of(alpha.getProgram().awaitSynced())))
            .getFirst();
    runFor(5);
    assertThat(synced).isNotDone();

    setPaused(alpha, false);
    waitUntil(synced::isDone);
    assertThat(synced).isCompleted();
  }

  @Test
  void listsAChangeAsQueuedUntilItIsAcknowledged() throws IOException {
    setPaused(alpha, true);
    alpha.writeText("plan.dwg", "offline edit");
    runFor(5);
    assertThat(getView().getActivity())
        .isEqualTo(
            new Activity(
                List.of(new QueuedPath("plan.dwg", QueueReason.FOLDER_PROBLEM)), List.of()));

    setPaused(alpha, false);
    cluster.awaitSynced();
    assertThat(getView().getActivity().queued()).isEmpty();
    assertThat(getView().getActivity().saved())
        .extracting(SavedPath::path)
        .containsExactly("plan.dwg");
  }

  @Test
  void pagesThroughConflictsWithoutAGapOrARepeat() throws IOException {
    List<String> paths =
        IntStream.range(0, 2 * FolderView.PAGE_ROW_COUNT)
            .mapToObj(index -> "f" + index)
            .sorted()
            .toList();
    setPaused(alpha, true);
    for (String path : paths) {
      alpha.writeText(path, "alpha");
      beta.writeText(path, "beta");
    }
    runFor(5);
    setPaused(alpha, false);
    cluster.awaitSynced();

    Page<Conflict> first = getView().listConflicts("");
    Page<Conflict> second = getView().listConflicts(first.nextCursor());
    assertThat(first.items()).extracting(Conflict::path).isEqualTo(paths.subList(0, 100));
    assertThat(second.items()).extracting(Conflict::path).isEqualTo(paths.subList(100, 200));
    assertThat(second.nextCursor()).isNull();
    assertThat(getView().getActivity().saved()).hasSize(50);
  }

  private FolderView getView() throws IOException {
    return alpha.getProgram().getView(SimulatedCluster.FOLDER);
  }
}
