package no.flette.grid.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.PathState;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PathChangeTest {
  @ParameterizedTest
  @CsvSource({"false, draft.dwg", "true, final.dwg"})
  void keptVersionOfACheckpointHasAPathThatAUserChose(boolean isHomeGenerated, String expected) {
    FileId node =
        isHomeGenerated ? FileId.ofGeneratedHome("draft.dwg", 7) : FileId.ofRandom("draft.dwg", 7);
    Chain chain = LegacyRecords.createChain(node, "final.dwg");
    Change save = new Change.Save(new Item.Symlink("target"), 0);
    Version replaced = Objects.requireNonNull(createRecord(1, chain, save).findVersion());
    LiveRecord keep =
        createRecord(2, chain, new Change.Keep(replaced, List.of(), List.of(), DotSet.EMPTY));
    PathState state = new PathState(List.of(keep), DotSet.EMPTY);

    List<PathChange> changes =
        PathChange.listBaseChanges(new CheckpointEntry(node.homePath(), state));

    assertThat(changes.getFirst().toSave(replaced).getPath()).isEqualTo(expected);
  }

  private static LiveRecord createRecord(long counter, Chain chain, Change change) {
    return new LiveRecord(new Dot(1, counter), "author", 0, ServerSet.EMPTY, chain, change);
  }
}
