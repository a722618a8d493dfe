package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * The properties of {@link Capture} and of queued operations that {@link TreeModelTest} does not
 * observe.
 */
class CaptureTest {
  private static final Item FILE = Fixtures.createFile("content");
  private static final DotSet FIRST_DOT = DotSet.of(Dot.ofSequence(1));

  private final Random random = new Random(1);
  private final Capture capture =
      new Capture(new TreeDevice(1, random), "d1", 1, 1000, random::nextLong);

  @Test
  void keepsModifiedTimeThroughRenameAndChmod() {
    Permissions executable = Permissions.of(true, false, false);
    capture.createNode("a", FILE, PathView.EMPTY);
    capture.changeModifiedTime("a", FIRST_DOT, 77);
    capture.moveFile("a", "b");
    capture.changePermissions("b", false, executable);

    PathView view = projectQueue().getView("b", DotSet.EMPTY);
    assertThat(view.listVersions())
        .extracting(Version::item)
        .containsExactly(new Item.File(((Item.File) FILE).content(), 77, executable));
    assertThat(capture.getChangedViews())
        .containsEntry("a", PathView.EMPTY)
        .containsEntry("b", view);
  }

  @Test
  void deleteLeavesTheRestrictionOfASave() {
    capture.createNode("a", FILE, PathView.EMPTY);
    capture.saveFile(
        "a", FILE.withPermissions(Permissions.of(false, true, false)), FIRST_DOT, null);
    capture.removeFile("a");

    PathState state = PathState.EMPTY;
    for (NodeOperation operation : capture.listOperations()) {
      state = state.applyOperation(operation, "d1");
    }
    assertThat(NodeState.listNodes(state.live(), _ -> false))
        .singleElement()
        .matches(NodeState::isOwnerOnly);
  }

  @Test
  void deleteLeavesNoRecordOfAFileThatWasAlwaysOwnerOnly() {
    capture.createNode(
        "a", FILE.withPermissions(Permissions.of(false, true, false)), PathView.EMPTY);
    capture.removeFile("a");

    assertThat(capture.listOperations())
        .extracting(NodeOperation::base)
        .containsExactly(DotSet.EMPTY, FIRST_DOT);
  }

  @Test
  void createsMissingParents() {
    capture.createNode("D/E/a", FILE, PathView.EMPTY);

    assertThat(capture.listOperations())
        .extracting(operation -> operation.chain().getPath())
        .containsExactly("D", "D/E", "D/E/a");
  }

  @Test
  void avoidsHomeOfRenamedNode() {
    capture.createNode("Untitled", FILE, PathView.EMPTY);
    capture.moveFile("Untitled", "plan");
    capture.createNode("Untitled", FILE, PathView.EMPTY);

    assertThat(capture.listOperations().getLast().getNode().homePath()).isNotEqualTo("Untitled");
    assertThat(projectQueue().listPaths()).containsExactly("Untitled", "plan");
  }

  @Test
  void sealsOnlyAfterDependencies() {
    capture.createNode("a", FILE, PathView.EMPTY);
    capture.moveFile("a", "b");
    capture.removeFile("b");
    NodeOperation remove = capture.listOperations().getLast();

    assertThat(remove.listDependencies()).containsExactly(1L, 2L);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RecordSealer.sealOperation(new ModelFolder(), remove, 0));
    NodeOperation resolved = remove.mapDots(dot -> new Dot(7, dot.getSequence()));
    assertThat(RecordSealer.sealOperation(new ModelFolder(), resolved, 0).extraContext())
        .isEqualTo(DotSet.ofRange(7, 1, 2));
  }

  private TreeProjection projectQueue() {
    Map<String, PathState> states = new HashMap<>();
    for (NodeOperation operation : capture.listOperations()) {
      String homePath = operation.getNode().homePath();
      states.put(
          homePath, states.getOrDefault(homePath, PathState.EMPTY).applyOperation(operation, "d1"));
    }
    return TreeProjection.projectStates(states, DotSet.EMPTY);
  }
}
