package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.CopyNames;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Version;
import no.flette.device.index.rows.Entry;
import no.flette.grid.history.PointInTime;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.simulation.SimulatedWorld;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PagedRestoreTest {
  /** Records what is written. */
  private static final class RecordingDestination implements Destination {
    final List<String> writes = new ArrayList<>();

    @Override
    public Entry getEntry(String folderPath) {
      return Entry.ofEmpty(folderPath);
    }

    @Override
    public int getWindowSize() {
      return 1;
    }

    @Override
    public CompletableFuture<Boolean> createDirectory(
        String path, @Nullable Version version, Lane lane) {
      return completedFuture(writes.add(path + (version == null ? "/" : "/ owner-only")));
    }

    @Override
    public CompletableFuture<Boolean> writeFile(RestorePlanner.Step step, Lane lane) {
      return completedFuture(writes.add(CopyNames.hasMarker(step.path()) ? "copy" : step.path()));
    }

    @Override
    public CompletableFuture<Void> syncWrites() {
      return completedFuture(null);
    }
  }

  @Test
  void directoryOfALaterPageKeepsItsModeAndItsName() {
    Version directory = PointInTime.createRestrictedDirectory(FileId.ofRandom("Private", 1), "d");
    Version link = directory.withItem(new Item.Symlink("target"));
    Function<String, CompletableFuture<PointInTime.Page>> readPage =
        firstPath ->
            completedFuture(
                firstPath.isEmpty()
                    ? new PointInTime.Page(
                        new TreeMap<>(
                            Map.of("Private", List.of(link), "Private/moved", List.of(link))),
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        "Private",
                        List.of())
                    : new PointInTime.Page(
                        new TreeMap<>(Map.of("Private", List.of(directory))),
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        null,
                        List.of()));
    SimulatedWorld world = new SimulatedWorld(1);
    Scheduler scheduler = world.addNode("device").getEnvironment().scheduler();
    RecordingDestination destination = new RecordingDestination();
    HistoryApi.Time time = new HistoryApi.Time(0, false, false);
    RestoreRun run = new RestoreRun("", scheduler, "", destination, time, _ -> {});

    scheduler.execute(
        () -> run.finishAfter(new PagedRestore(run, time, readPage, page -> page).restoreTree("")));
    world.runFor(Duration.ofSeconds(1));

    assertThat(run.getStatus().isDone()).isTrue();
    assertThat(destination.writes).containsExactly("Private/ owner-only", "copy", "Private/moved");
  }
}
