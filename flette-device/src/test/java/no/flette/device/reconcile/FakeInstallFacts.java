package no.flette.device.reconcile;

import static no.flette.device.Versions.createLocalFile;
import static no.flette.device.Versions.createVersion;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.InstallFacts.Children;
import no.flette.device.reconcile.InstallFacts.Download;
import no.flette.device.reconcile.InstallFacts.Move;
import no.flette.device.reconcile.InstallFacts.Name;
import no.flette.device.reconcile.InstallFacts.Parent;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** The facts of a synced file on a device that is online. A test changes the fields it needs. */
final class FakeInstallFacts {
  static final LocalFile FILE = createLocalFile(createVersion(1), null);

  Lane lane = Lane.INTERACTIVE;
  @Nullable LocalFile file = FILE;
  RebuildPhase phase = RebuildPhase.DONE;
  boolean isUnacknowledged;
  boolean isFresh = true;
  Duration age = Duration.ofMinutes(1);
  int failureCount = 1;
  PathFilter.Verdict verdict = PathFilter.Verdict.SYNCED;
  boolean isAwaitingIgnoreRules;

  Plan plan = Plan.COMPLETE;
  @Nullable String changingOwner;
  Move move = new Move.None();
  boolean isRequired;
  @Nullable Outcome failure;
  Name name = Name.UNKNOWN;
  @Nullable String nameProblem;
  Parent parent = new Parent.Present();
  Children children = new Children(true, List.of());
  Download download = Download.NOT_STARTED;
  boolean isProjecting;
  @Nullable String prerequisite;

  Step decideStep() {
    Operation operation = plan.findOperation("f");

    InstallFacts facts =
        new InstallFacts(
            "f",
            lane,
            LocalState.of(file, phase, isUnacknowledged),
            age,
            plan,
            operation,
            failure == null ? null : new InstallFacts.Failure(failure, failureCount, isFresh),
            isRequired,
            isProjecting,
            false,
            false);
    Step step = InstallRules.decidePlanStep(facts);
    return step != null
        ? step
        : InstallRules.decideOperationStep(
            facts, createOperationFacts(Objects.requireNonNull(operation)));
  }

  private OperationFacts createOperationFacts(Operation operation) {
    return new OperationFacts(
        move,
        changingOwner,
        verdict == PathFilter.Verdict.UNSELECTED
            ? new OperationFacts.Eviction(false, false, age)
            : null,
        operation.previous() == null
            ? new OperationFacts.Creation(isAwaitingIgnoreRules, nameProblem, parent, name)
            : null,
        operation.removesDirectory() ? children : null,
        /* isOnlyCopy= */ false,
        operation.needsStaging() ? download : Download.STAGED,
        prerequisite);
  }
}
