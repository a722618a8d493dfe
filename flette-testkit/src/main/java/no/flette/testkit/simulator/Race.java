package no.flette.testkit.simulator;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.testkit.simulator.Violation.Invariant;

/**
 * Concurrent changes to {@link #INITIAL_STEPS}, and the outcomes that the rules allow.
 *
 * @param setupSteps run and synced before the race
 * @param steps separated by semicolons; each is an actor's index and a command of {@link
 *     RaceRunner}
 * @param acceptedTrees in the format of {@link ShownTree}
 */
record Race(String setupSteps, String steps, List<String> acceptedTrees) {
  static final String INITIAL_STEPS = "2 write D/a.dwg a; 2 write D/b.dwg b";

  private static final String CONFLICT_STEPS = "0 write D/c.dwg x; 1 write D/c.dwg y";

  static final List<Race> ALL =
      List.of(
          // Edits follow a rename.
          createRace("0 mv D F; 1 write D/a.dwg x", "F/a.dwg=x F/b.dwg=b"),
          createRace("0 mv D/a.dwg c.dwg; 1 write D/a.dwg x", "D/b.dwg=b c.dwg=x"),
          createRace("0 mv D F; 0 write F/a.dwg x; 1 write D/a.dwg y", "F/a.dwg=x|y F/b.dwg=b"),
          createRace("0 mv D F; 1 write D/a.dwg x; 2 save D/a.dwg y", "F/a.dwg=x|y F/b.dwg=b"),
          createRace("0 mv D F; 0 save F/a.dwg x; 1 write D/a.dwg y", "F/a.dwg=x|y F/b.dwg=b"),
          createRace(
              "0 mv D/a.dwg c.dwg; 0 write c.dwg x; 1 write D/a.dwg y", "D/b.dwg=b c.dwg=x|y"),
          // A delete follows the rename of a directory above it. The renamed entry itself survives.
          createRace("0 mv D F; 1 rm D/a.dwg", "F/b.dwg=b"),
          createRace("0 mv D F; 1 rm D/a.dwg; 2 write D/a.dwg x", "F/a.dwg=x F/b.dwg=b"),
          createRace("0 mv D/a.dwg c.dwg; 1 rm D/a.dwg", "D/b.dwg=b c.dwg=a"),
          createRace("0 mv D/a.dwg c.dwg; 1 rm D", "c.dwg=a"),
          createRace("0 mv D F; 1 rm D", "F/a.dwg=a F/b.dwg=b"),
          // A new file at a vacated path is another file.
          createRace("0 rm D/a.dwg; 0 write D/a.dwg x", "D/a.dwg=x D/b.dwg=b"),
          createRace("0 mv D/a.dwg c.dwg; 0 write D/a.dwg x", "D/a.dwg=x D/b.dwg=b c.dwg=a"),
          // New files follow a directory, even if its name is in use again.
          createRace("0 mv D F; 1 write D/n.dwg n", "F/a.dwg=a F/b.dwg=b F/n.dwg=n"),
          createRace(
              "0 mv D F; 0 mv F G; 1 write D/S/n.dwg n; 2 rm D/b.dwg", "G/S/n.dwg=n G/a.dwg=a"),
          createRace(
              "0 mv D F; 0 write D/m.dwg m; 1 write D/n.dwg n",
              "D/m.dwg=m F/a.dwg=a F/b.dwg=b F/n.dwg=n"),
          // Several renames leave each file once.
          createRace(
              "0 mv D F; 1 mv D G; 2 write D/a.dwg x",
              "F/a.dwg=x F/b.dwg=b",
              "G/a.dwg=x G/b.dwg=b"),
          createRace(
              "0 mv D F; 1 mv D G; 2 mv D H",
              "F/a.dwg=a F/b.dwg=b",
              "G/a.dwg=a G/b.dwg=b",
              "H/a.dwg=a H/b.dwg=b"),
          createRace("0 mv D F; 1 mv D G; 2 rm D/a.dwg", "F/b.dwg=b", "G/b.dwg=b"),
          createRace(
              "0 mv D/a.dwg c.dwg; 1 mv D/a.dwg e.dwg; 2 write D/a.dwg x",
              "D/b.dwg=b c.dwg=x",
              "D/b.dwg=b e.dwg=x"),
          createRace("0 mv D F; 1 mv D/a.dwg D/c.dwg", "F/b.dwg=b F/c.dwg=a"),
          createRace("0 mv D F; 1 mv D/a.dwg D/c.dwg; 2 write D/a.dwg x", "F/b.dwg=b F/c.dwg=x"),
          createRace(
                  "0 mv D E/D; 1 mv E D/E",
                  "D/E/e.dwg=e D/a.dwg=a D/b.dwg=b",
                  "E/D/a.dwg=a E/D/b.dwg=b E/e.dwg=e")
              .withSetup("0 write E/e.dwg e"),
          // Conflicts arise at, and move to, the new path.
          createRace("0 mv D/a.dwg c.dwg; 1 write c.dwg x", "D/b.dwg=b c.dwg=a|x"),
          createRace("0 mv D/a.dwg c.dwg; 1 mv D/b.dwg c.dwg", "c.dwg=a|b"),
          createRace("2 mv D F", "F/a.dwg=a F/b.dwg=b F/c.dwg=x|y").withSetup(CONFLICT_STEPS),
          createRace("0 mv D F; 1 rm D/a.dwg", "F/b.dwg=b F/c.dwg=x|y").withSetup(CONFLICT_STEPS),
          // Backups, swaps and the trash take no edit with them.
          createRace(
              "0 mv D/a.dwg D/a.bak; 0 write D/a.dwg x; 1 write D/a.dwg y",
              "D/a.bak=a D/a.dwg=x|y D/b.dwg=b"),
          createRace("0 rotate D/a.dwg D/b.dwg x; 1 write D/a.dwg y", "D/a.dwg=x|y D/b.dwg=a"),
          createRace("0 swap D/a.dwg D/b.dwg; 1 write D/a.dwg y", "D/a.dwg=b|y D/b.dwg=a"),
          createRace("0 trash D; 1 write D/a.dwg x", "D/a.dwg=x"),
          // A new modification time loses to every change.
          createRace(
              "0 touch D/a.dwg; 0 touch D/b.dwg; 1 write D/a.dwg x; 2 rm D/b.dwg", "D/a.dwg=x"),
          // Each author keeps its own version.
          createRace("0 rm-copies D/c.dwg; 1 rm-copies D/c.dwg", "D/a.dwg=a D/b.dwg=b D/c.dwg=x|y")
              .withSetup(CONFLICT_STEPS));

  /** Returns whether actor 0 may rename and edit a file between two scans. */
  boolean needsInodeNumbers() {
    return steps.startsWith("0 mv D/a.dwg c.dwg; 0 write c.dwg");
  }

  /** Also accepts both edits of such a race as two files. */
  Race allowEditAtOldName() {
    return new Race(
        setupSteps, steps, List.of(acceptedTrees.getFirst(), "D/a.dwg=y D/b.dwg=b c.dwg=x"));
  }

  /**
   * Also accepts the save of {@code actorIndex} as a new file at {@code path}, if another step
   * edits or deletes that file. That has replaced the save's base, which the grid may have
   * collected.
   */
  Race allowReleasedSave(int actorIndex, String path) {
    Matcher save =
        Pattern.compile("%d (?:write|save) %s ([xy])".formatted(actorIndex, Pattern.quote(path)))
            .matcher(steps);
    String tree = acceptedTrees.getFirst();
    if (!save.find()
        || tree.contains(path + "=")
        || !(tree.contains("=x|y") || steps.contains(" rm " + path))) {
      return this;
    }
    String text = save.group(1);
    Stream<String> otherFiles =
        Arrays.stream(tree.split(" ", -1))
            .filter(file -> !file.endsWith("=" + text))
            .map(file -> file.replace("x|y", text.equals("x") ? "y" : "x"));
    String splitTree =
        Stream.concat(otherFiles, Stream.of(path + "=" + text))
            .sorted()
            .collect(Collectors.joining(" "));
    return new Race(
        setupSteps, steps, Stream.concat(acceptedTrees.stream(), Stream.of(splitTree)).toList());
  }

  boolean movesFileOverAnother() {
    return steps.contains("D/a.dwg D/b.dwg");
  }

  /** Checks the final tree of one device, and the paths that it flags there. */
  void checkOutcome(String machine, ShownTree tree, List<String> flaggedPaths) {
    if (!acceptedTrees.contains(tree.toString())
        || !flaggedPaths.equals(tree.listConflictPaths())) {
      throw new Violation(
          Invariant.RACE_OUTCOME,
          "after [%s], %s shows [%s] and flags %s, expected %s"
              .formatted(steps, machine, tree, flaggedPaths, acceptedTrees));
    }
  }

  /** A race that ends without a conflict must not be flagged at any time. */
  void checkFlags(String machine, List<String> flaggedPaths) {
    if (!flaggedPaths.isEmpty() && !acceptedTrees.getFirst().contains("|")) {
      throw new Violation(
          Invariant.P2_REPLACED, "after [%s], %s flags %s".formatted(steps, machine, flaggedPaths));
    }
  }

  static Race createRace(String steps, String... acceptedTrees) {
    return new Race(INITIAL_STEPS, steps, List.of(acceptedTrees));
  }

  private Race withSetup(String furtherSteps) {
    return new Race(setupSteps + "; " + furtherSteps, steps, acceptedTrees);
  }
}
