package no.flette.testkit.simulator;

import static no.flette.testkit.simulator.ScriptedPhase.getPath;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileStat;
import no.flette.testkit.simulator.Violation.Invariant;

/**
 * One user moves a directory. Another makes nested and opposite moves, mostly while the first move
 * is being installed. Nobody deletes anything, so every file must survive in one common tree.
 */
final class DirectoryMoveScript {
  private static final List<String> DIRECTORIES = List.of("A", "A/S", "B", "B/T");
  private static final List<String> FIRST_TARGETS = List.of("B/A", "B/T/A", "C");
  private static final int FILES_PER_DIRECTORY = 3;
  private static final int MAX_MOVE_COUNT = 3;
  private static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(60);

  private final RunContext context;
  private final ScriptedPhase phase;
  private final Set<String> texts = new TreeSet<>();

  DirectoryMoveScript(RunContext context, ScriptedPhase phase) {
    this.context = context;
    this.phase = phase;
  }

  void moveDuringInstall() throws IOException {
    Workstation first = phase.actors.get(0);
    Workstation second = phase.actors.get(1);
    createInitialTree(first);
    String targetPath = getPath(context.chooseElement(FIRST_TARGETS));
    moveDirectory(first, getPath("A"), targetPath);
    if (context.drawChance(0.8)) {
      var _ =
          context.world.runUntil(
              () -> listDirectories(second).contains(targetPath), ARRIVAL_TIMEOUT);
    }
    int moveCount = 1 + context.random.nextInt(MAX_MOVE_COUNT);
    for (int moveIndex = 0; moveIndex < moveCount; moveIndex++) {
      context.world.runFor(context.sampleDuration(0.00001, moveIndex == 0 ? 0.01 : 2));
      moveRandomDirectory(second, "M" + moveIndex);
    }
    context.waitUntilPasses(this::checkTrees, () -> {});
    context.awaitSynced();
    context.waitUntilPasses(this::checkTrees, () -> {});
  }

  private void createInitialTree(Workstation author) throws IOException {
    for (String directory : DIRECTORIES) {
      for (int fileIndex = 0; fileIndex < FILES_PER_DIRECTORY; fileIndex++) {
        String text = "f" + texts.size();
        author.device.writeText(getPath(directory + "/" + text + ".dwg"), text);
        texts.add(text);
      }
    }
    phase.awaitTree(
        Invariant.P5_VISIBLE,
        ShownTree.readTree(author.device, ScriptedPhase.DIRECTORY).toString());
  }

  private void moveRandomDirectory(Workstation actor, String name) throws IOException {
    List<String> parents = new ArrayList<>(listDirectories(actor));
    String sourcePath = context.chooseElement(parents);
    parents.removeIf(parent -> PathKeys.isWithin(parent, sourcePath));
    parents.add(ScriptedPhase.DIRECTORY);
    moveDirectory(actor, sourcePath, PathKeys.joinPath(context.chooseElement(parents), name));
  }

  private void moveDirectory(Workstation actor, String sourcePath, String targetPath)
      throws IOException {
    context.world.traceMessage("%s moves %s to %s".formatted(actor.name, sourcePath, targetPath));
    actor.runStep(() -> actor.disk.renamePath(sourcePath, targetPath));
  }

  private static List<String> listDirectories(Workstation actor) {
    return actor.device.listEntries().entrySet().stream()
        .filter(entry -> entry.getValue().type() == FileStat.Type.DIRECTORY)
        .map(entry -> entry.getKey())
        .filter(path -> path.startsWith(getPath("")))
        .toList();
  }

  private void checkTrees() throws IOException {
    phase.releaseSavesOfClones();
    ShownTree tree = ShownTree.readTree(phase.actors.getFirst().device, ScriptedPhase.DIRECTORY);
    Set<String> missingTexts = new TreeSet<>(texts);
    tree.textsByPath().values().forEach(shown -> shown.forEach(missingTexts::remove));
    if (!missingTexts.isEmpty()) {
      throw new Violation(Invariant.RACE_OUTCOME, "[%s] lacks %s".formatted(tree, missingTexts));
    }
    for (Workstation actor : phase.actors) {
      phase.checkTree(actor, Invariant.P5_VISIBLE, tree.toString());
    }
  }
}
