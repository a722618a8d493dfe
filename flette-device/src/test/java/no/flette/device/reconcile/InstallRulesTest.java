package no.flette.device.reconcile;

import static no.flette.device.Versions.createVersion;
import static no.flette.device.Versions.createView;
import static no.flette.device.reconcile.FakeInstallFacts.FILE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import no.flette.core.Item;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstallRulesTest {

  private static final Version NEWER = createVersion(2);
  private static final LocalFile DIRECTORY =
      LocalFile.ofView(
          null,
          createView(createVersion(1).withItem(new Item.Directory())),
          null,
          Snapshot.ofDirectory(Permissions.DEFAULT),
          null);

  /** Each row has the facts that differ from {@link FakeInstallFacts}, and the expected step. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clean | Done
          no-row update moved-here | Move
          no-row update moved-here pending-parent | Wait OTHER_PATH
          no-row update busy-source young | Wait OWNER_CHANGE
          no-row update busy-source | Fetch
          no-row update removed-source | Wait OTHER_PATH
          removal moved-away | Wait OTHER_PATH
          unknown-base hashing update | Done
          withheld | Wait USER_DECISION WITHHELD
          no-row hashing update | ProbeName
          no-row hashing update name-free | Fetch
          no-row hashing update name-taken | Observe
          no-row hashing update name-taken bulk | Done
          update | Fetch
          update prerequisite | Wait OTHER_PATH
          update downloading | Wait DOWNLOAD
          update staged | Swap
          update staged prerequisite | Wait OTHER_PATH
          update OPEN | Wait CLOSED_FILE NOTICE
          update OPEN stale | ProbeHold
          update FAILED | Wait INSTALL_RETRY
          update FAILED stale | Fetch
          update NO_SPACE many-failures | Wait INSTALL_RETRY NO_SPACE
          update UNAVAILABLE many-failures | Wait DOWNLOAD_RETRY NOTICE
          no-row update changing-owner young | Wait OWNER_CHANGE
          no-row update changing-owner | Fetch
          no-row update illegal-name | Fail
          no-row update pending-parent | Wait OTHER_PATH
          no-row update blocked-parent | Skip
          no-row implied-directory | Done
          no-row implied-directory required | Swap
          removal | Swap
          removal unselected unacknowledged | Wait ACKNOWLEDGEMENT
          removal unselected young | Wait SETTLING
          directory removal pending-children | Wait OTHER_PATH
          directory removal retained-children | Fail
          directory removal NOT_EMPTY | Wait EMPTY_DIRECTORY
          """)
  void decidesStep(String factNames, String expected) {
    assertThat(ReconcilerTest.describeStep(decideStep(factNames))).isEqualTo(expected);
  }

  /** I8, over every combination of one fact from each group. */
  @Test
  void swapsNoUnmatchedOrUnacknowledgedFile() {
    for (String file :
        List.of("unknown-base hashing", "unknown-base searching", "unselected unacknowledged")) {
      for (String age : List.of("clean", "stale", "young")) {
        for (String operation : List.of("update", "removal")) {
          String factNames = String.join(" ", file, age, operation, "staged");
          assertThat(decideStep(factNames)).as(factNames).isNotInstanceOf(Step.Swap.class);
        }
      }
    }
  }

  private static Step decideStep(String factNames) {
    FakeInstallFacts facts = createFacts(factNames);
    return facts.decideStep();
  }

  private static FakeInstallFacts createFacts(String names) {
    FakeInstallFacts facts = new FakeInstallFacts();
    Stream.of(names.split(" ")).forEach(name -> setLocalState(facts, name));
    return facts;
  }

  private static void setLocalState(FakeInstallFacts facts, String name) {
    switch (name) {
      case "clean" -> {}
      case "no-row" -> facts.file = null;
      case "directory" -> facts.file = DIRECTORY;
      case "unknown-base" -> facts.file = LocalFile.ofUnpublished(FILE.snapshot(), null);
      case "withheld" -> facts.file = FILE.withoutVersion();
      case "unacknowledged" -> facts.isUnacknowledged = true;
      case "hashing" -> facts.phase = RebuildPhase.HASHING;
      case "searching" -> facts.phase = RebuildPhase.SEARCHING;
      case "stale" -> facts.isFresh = false;
      case "young" -> facts.age = Duration.ofMillis(100);
      case "bulk" -> facts.lane = Lane.BULK;
      case "many-failures" -> facts.failureCount = 10;
      case "unselected" -> facts.verdict = PathFilter.Verdict.UNSELECTED;
      default -> setInstallFact(facts, name);
    }
  }

  private static void setInstallFact(FakeInstallFacts facts, String name) {
    switch (name) {
      case "update" ->
          setTarget(facts, new Operation.Target(null, createView(NEWER), NEWER, false));
      case "implied-directory" ->
          setTarget(facts, new Operation.Target(null, PathView.EMPTY, null, false));
      case "removal" -> setTarget(facts, null);
      case "moved-here", "busy-source" ->
          facts.move = new InstallFacts.Move.Incoming("source", name.startsWith("busy"));
      case "removed-source" -> facts.move = new InstallFacts.Move.RemovedAtSource("source");
      case "moved-away" -> facts.move = new InstallFacts.Move.Outgoing("target");
      case "name-free" -> facts.name = InstallFacts.Name.FREE;
      case "name-taken" -> facts.name = InstallFacts.Name.TAKEN;
      case "illegal-name" -> facts.nameProblem = "reserved";
      case "prerequisite" -> facts.prerequisite = "other";
      case "downloading" -> facts.download = InstallFacts.Download.RUNNING;
      case "staged" -> facts.download = InstallFacts.Download.STAGED;
      case "changing-owner" -> facts.changingOwner = "owner";
      case "required" -> facts.isRequired = true;
      case "pending-parent" -> facts.parent = new InstallFacts.Parent.Pending();
      case "blocked-parent" -> facts.parent = new InstallFacts.Parent.Blocked("d");
      case "pending-children" ->
          facts.children = new InstallFacts.Children(false, List.of("f/child"));
      case "retained-children" -> facts.children = new InstallFacts.Children(false, List.of());
      default -> facts.failure = Outcome.of(Outcome.Kind.valueOf(name));
    }
  }

  private static void setTarget(FakeInstallFacts facts, Operation.@Nullable Target target) {
    Operation operation = new Operation("f", facts.file, target);
    facts.plan = new Plan(List.of(operation), false, operation.removesDirectory());
  }
}
