package no.flette.grid.milestone;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.PathState;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.grid.proto.MilestoneLabel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MilestoneReaderTest {
  private static final int DIRECTORY_COUNT = 30;

  private final List<List<CheckpointEntry>> pages = new ArrayList<>();
  private final MilestoneLabel.Builder label = MilestoneLabel.newBuilder();
  private final List<Integer> readIndexes = new ArrayList<>();

  /** Two windows, with pages of different sizes, both have a version of every {@code shared}. */
  @BeforeEach
  void createOverlappingPages() {
    for (int window = 0; window < 2; window++) {
      List<CheckpointEntry> entries = new ArrayList<>();
      for (int directory = 10; directory < 10 + DIRECTORY_COUNT; directory++) {
        entries.add(createEntry(directory + "/only" + window));
        entries.add(createEntry(directory + "/shared"));
      }
      entries.stream().gather(Gatherers.windowFixed(3 + 2 * window)).forEach(pages::add);
    }
    for (List<CheckpointEntry> page : pages) {
      label.addSpans(
          MilestoneLabel.PageSpan.newBuilder()
              .setFirstPath(page.getFirst().path())
              .setLastPath(page.getLast().path()));
    }
  }

  @Test
  void eachPathIsInOneBatchWithAllItsVersions() {
    List<Map.Entry<String, List<Version>>> entries =
        readEntries(MilestoneReader.Query.ofSubtree(""));

    assertThat(entries)
        .extracting(Map.Entry::getKey)
        .hasSize(3 * DIRECTORY_COUNT)
        .doesNotHaveDuplicates()
        .isSorted();
    assertThat(entries)
        .allMatch(entry -> entry.getValue().size() == (entry.getKey().endsWith("shared") ? 2 : 1));
  }

  @Test
  void subtreeReadsOnlyItsPages() {
    assertThat(readEntries(MilestoneReader.Query.ofSubtree("25")))
        .extracting(Map.Entry::getKey)
        .containsExactly("25/only0", "25/only1", "25/shared");
    assertThat(readIndexes).hasSize(2);
  }

  @Test
  void listingContinuesAfterAPath() {
    assertThat(readEntries(new MilestoneReader.Query("", List.of(), "39/only0")))
        .extracting(Map.Entry::getKey)
        .containsExactly("39/only1", "39/shared");
  }

  private List<Map.Entry<String, List<Version>>> readEntries(MilestoneReader.Query query) {
    MilestoneReader reader =
        new MilestoneReader(
            label.build(),
            query,
            index -> {
              readIndexes.add(index);
              return completedFuture(pages.get(index));
            });
    return Stream.generate(() -> reader.readBatch().resultNow())
        .takeWhile(batch -> !batch.isEmpty())
        .flatMap(batch -> batch.entrySet().stream())
        .toList();
  }

  private static CheckpointEntry createEntry(String path) {
    LiveRecord record =
        new LiveRecord(
            new Dot(1, 1),
            "",
            0,
            ServerSet.EMPTY,
            Objects.requireNonNull(Chain.ofLegacyDirectory(path)),
            new Change.Save(new Item.Symlink("target"), 0));
    return new CheckpointEntry(path, new PathState(List.of(record), DotSet.EMPTY));
  }
}
