package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test has the live records of the home path {@code a}. The record 1 created the node. */
class LegacyRecordsTest {
  private static final Dot CREATION_DOT = new Dot(1, 1);
  private static final FileId NODE = new FileId("a", CREATION_DOT);
  private static final Item FILE = Fixtures.createFile("text");
  private static final Item DIRECTORY = new Item.Directory();
  private static final DotSet MOVED = DotSet.of(CREATION_DOT);

  @Test
  void locationWithMoreRenamesWinsAgainstAHigherRank() {
    assertPaths(
        "c",
        createSave(1, FILE, "a"),
        createLocation(2, "b", "c", 2, MOVED),
        createLocation(3, "a", "d", 1, MOVED));
  }

  @Test
  void locationWinsAgainstALaterEditAtAnotherPath() {
    assertPaths("b", createLocation(2, "z", "b", 2, MOVED), createSave(3, FILE, "z"));
  }

  @Test
  void userMoveWinsAgainstTheFollowUpThatItContinues() {
    assertPaths(
        "c",
        createSave(1, FILE, "a"),
        createLocation(2, "b", "c", 0, MOVED),
        createLocation(3, "a", "b", 0, DotSet.EMPTY));
  }

  @Test
  void contentAwayFromTheHomePathWinsWithoutALocation() {
    assertPaths("b", createSave(2, FILE, "z"), createSave(3, FILE, "b"), createSave(4, FILE, "a"));
  }

  @Test
  void locationWithoutContentShowsNothing() {
    assertPaths("", createLocation(2, "a", "b", 1, MOVED));
  }

  @Test
  void unmovedDirectoryHasTheIdThatItsChildrenName() {
    TreeProjection tree = projectRecords(createSave(1, DIRECTORY, "a"));

    assertThat(tree.findChain(FileId.ofLegacyDirectory("a")))
        .isEqualTo(Chain.ofLegacyDirectory("a"));
    assertThat(tree.findChain(NODE)).isNull();
  }

  @Test
  void movedDirectoryIsSeparateFromALaterOneAtItsHomePath() {
    Change later = new Change.Save(DIRECTORY, 3, 0, DotSet.EMPTY, List.of(), Lineage.NONE);

    assertPaths(
        "a b",
        createSave(1, DIRECTORY, "a"),
        createLocation(2, "a", "b", 1, MOVED),
        createRecord(3, Lineage.NONE, later));
  }

  @Test
  void newRenameWinsAgainstALocationAndOutlivesIt() {
    LiveRecord save = createSave(1, DIRECTORY, "a");
    Link link = save.chain().link().applyRename("c", 1, 0);
    Change keep = new Change.Keep(save.findVersion(), List.of(), List.of(), DotSet.EMPTY);
    LiveRecord rename =
        new LiveRecord(new Dot(2, 1), "d", 0, ServerSet.EMPTY, new Chain(null, link), keep);

    assertPaths("c", save, createLocation(9, "a", "b", 5, MOVED), rename);
    assertPaths("c", save, rename);
  }

  /** A concurrent rename must carry the edit, and must not carry the new file. */
  @Test
  void editInFormat1AndARecreatedFileHaveEqualCheckpoints() {
    ModelFolder edited = createFormat1Checkpoint("save a", "save b", "rm b", "save a");
    ModelFolder recreated = createFormat1Checkpoint("save a", "save a", "rm a", "save a");

    assertThat(edited.getKnowledge()).isEqualTo(recreated.getKnowledge());
    assertThat(edited.getCanonicalStates())
        .containsOnlyKeys("a")
        .isEqualTo(recreated.getCanonicalStates());
  }

  /** After the first pair the renamed file must stay (P4), and after the second it must not. */
  @Test
  void collectedLocationAndALaterDeleteHaveEqualCheckpoints() {
    DotSet locationDot = DotSet.of(new Dot(1, 2));
    NodeOperation collection =
        Fixtures.createOperation(NODE, null, locationDot, 0).withChange(new Change.Collect());
    ModelFolder concurrent =
        createCheckpointAfterRename(Fixtures.createOperation(NODE, null, MOVED, 0), collection);
    ModelFolder later =
        createCheckpointAfterRename(
            Fixtures.createOperation(NODE, FILE, MOVED, 0),
            Fixtures.createOperation(
                NODE, null, locationDot.computeUnion(DotSet.of(new Dot(2, 1))), 0));

    assertThat(concurrent.getKnowledge()).isEqualTo(later.getKnowledge());
    assertThat(concurrent.getCanonicalStates()).isEqualTo(later.getCanonicalStates()).isEmpty();
  }

  private static ModelFolder createCheckpointAfterRename(
      NodeOperation first, NodeOperation second) {
    ModelFolder folder = new ModelFolder();
    LiveRecord move = createLocation(2, "a", "b", 1, MOVED);
    folder.commitOperations(
        CREATION_DOT, List.of(Fixtures.createOperation(NODE, FILE, DotSet.EMPTY, 0)));
    folder.commitOperations(
        move.dot(),
        List.of(
            new NodeOperation(
                1, 0, move.chain(), move.change(), DotSet.EMPTY, DotSet.EMPTY, null)));
    folder.commitOperations(new Dot(2, 1), List.of(first));
    assertThat(folder.getLiveDots("a")).contains(move.dot());
    folder.commitOperations(new Dot(2, 2), List.of(second));
    return folder.createCheckpoint();
  }

  /** In format 1, each save creates a node and replaces the live records of its path. */
  private static ModelFolder createFormat1Checkpoint(String... commands) {
    ModelFolder folder = new ModelFolder();
    for (int index = 0; index < commands.length; index++) {
      TreeCommand command = TreeCommand.parseCommand(commands[index]);
      Dot dot = new Dot(1, index + 1);
      NodeOperation operation =
          Fixtures.createOperation(
              new FileId(command.path(), dot),
              command.verb() == TreeCommand.Verb.SAVE ? FILE : null,
              DotSet.ofDots(folder.getLiveDots(command.path())),
              1000L * index);
      folder.commitOperations(dot, List.of(operation));
    }
    return folder.createCheckpoint();
  }

  private static void assertPaths(String expectedPaths, LiveRecord... live) {
    assertThat(String.join(" ", projectRecords(live).listPaths())).isEqualTo(expectedPaths);
  }

  private static TreeProjection projectRecords(LiveRecord... live) {
    return new TreeProjection(NodeState.listNodes(List.of(live), _ -> false));
  }

  private static LiveRecord createSave(int counter, Item item, String path) {
    Lineage lineage =
        new Lineage(counter == 1 ? null : CREATION_DOT, path.equals("a") ? null : path);
    return createRecord(
        counter, lineage, new Change.Save(item, counter, 0, DotSet.EMPTY, List.of(), lineage));
  }

  private static LiveRecord createLocation(
      int counter, String sourcePath, String targetPath, int renameCount, DotSet shownDots) {
    Change location = new Change.Location(sourcePath, renameCount, 0, shownDots, counter);
    return createRecord(counter, new Lineage(CREATION_DOT, targetPath), location);
  }

  private static LiveRecord createRecord(int counter, Lineage lineage, Change change) {
    Dot dot = new Dot(1, counter);
    Chain chain = LegacyRecords.createChain("a", dot, lineage, change);
    return new LiveRecord(dot, "d", counter, ServerSet.EMPTY, chain, change);
  }
}
