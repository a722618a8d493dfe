package no.flette.device.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import no.flette.core.Change;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DependencyGraphTest {
  private static final Item FILE = new Item.File(Content.EMPTY, 0, false);

  private final QueueFixture fixture = new QueueFixture();
  private final DependencyGraph graph = new DependencyGraph(fixture.unitsBySequence::get);

  /** Each command is {@code VERB NODE PATH [SOURCE_PATH]}. A directory's node is its first path. */
  @ParameterizedTest
  @CsvSource({
    "save a a; save b b, []",
    "save a a; save b b; save a a, [1]",
    "remove a a; save b a, [1]",
    "remove a a; save b a/b, [1]",
    "remove a d/a; save b d/b, []",
    "move a old a; save b a, [1]",
    "moveDirectory d e d; save a d/a, [1]",
    "moveDirectory d private/d d; save a private/d/a, [1]",
    "chmod d d; save a d/a, [1]",
    "remove a d/a; move b b d/b; remove c c; remove d d, '[1, 2]'",
    "collect a d/e/a; remove d d, [1]",
    "moveDirectory b b a/b; moveDirectory a b/a a, [1]",
    "moveDirectory d e d; save rules .fletteignore, [1]"
  })
  void lastOperationWaitsOnlyForRelatedOnes(String commands, String expectedSequences) {
    List<Unit> units = Pattern.compile("; ").splitAsStream(commands).map(this::addCommand).toList();

    assertThat(units.getLast().prerequisites.stream().map(unit -> unit.sequence).sorted().toList())
        .hasToString(expectedSequences);
  }

  @Test
  void repeatedReuseOfAPathHasLinearEdgesAndDrainsInOrder() {
    List<Unit> units = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      units.add(addCommand("save node" + index + " plan"));
      units.add(addCommand("remove node" + index + " plan"));
    }

    assertThat(units).allMatch(unit -> unit.prerequisiteCount <= 2);
    for (int index = 1; index < units.size(); index++) {
      assertThat(graph.removeUnit(units.get(index - 1))).containsExactly(units.get(index));
    }
  }

  private Unit addCommand(String command) {
    List<String> words = List.of(command.split(" ", -1));
    Change change =
        switch (words.getFirst()) {
          case "save" -> new Change.Save(FILE, 0);
          case "remove" -> new Change.Remove(false);
          case "collect" -> new Change.Collect();
          case "chmod" -> Change.Attribute.CHMOD;
          case "move" -> createKeep(words.get(1), FILE);
          case "moveDirectory" -> createKeep(words.get(1), new Item.Directory());
          default -> throw new IllegalArgumentException("command has an unknown verb: " + command);
        };
    Unit unit =
        fixture.addOperation(
            words.get(1), words.get(2), change, words.size() > 3 ? words.get(3) : null);
    graph.addUnit(unit);
    return unit;
  }

  private static Change createKeep(String nodeName, Item item) {
    Version version =
        new Version(
            new Dot(1, 1), "d000", 0, 0, item, ServerSet.EMPTY, QueueFixture.getNode(nodeName), 0);
    return new Change.Keep(version, List.of(), List.of(), DotSet.EMPTY);
  }
}
