package no.flette.device.reconcile;

import static no.flette.device.Versions.createLocalFile;
import static no.flette.device.Versions.createVersion;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.LocalFile;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** The facts of a synced file on a device that is online. A test changes the fields it needs. */
final class FakeInstallFacts implements InstallFacts {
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
  boolean isMovedDirectory;
  boolean hasUncapturedEntries;
  boolean isProjecting;
  @Nullable String prerequisite;

  @Override
  public String getPath() {
    return "f";
  }

  @Override
  public Move getMove() {
    return move;
  }

  @Override
  public Lane getLane() {
    return lane;
  }

  @Override
  public LocalState getLocalState() {
    return LocalState.of(file, phase, isUnacknowledged);
  }

  @Override
  public int getFailureCount() {
    return failureCount;
  }

  @Override
  public boolean isAwaitingIgnoreRules() {
    return isAwaitingIgnoreRules;
  }

  @Override
  public Plan getPlan() {
    return plan;
  }

  @Override
  public @Nullable Operation findOperation() {
    return plan.findOperation(getPath());
  }

  @Override
  public boolean isBackupOfOpenDocument() {
    return false;
  }

  @Override
  public boolean isOwnLocklessSave() {
    return false;
  }

  @Override
  public boolean isEviction() {
    return verdict == PathFilter.Verdict.UNSELECTED;
  }

  @Override
  public boolean isOnlyCopy() {
    return false;
  }

  @Override
  public Optional<Duration> findTimeSinceChange() {
    return Optional.of(age);
  }

  @Override
  public Duration getAge() {
    return age;
  }

  @Override
  public Optional<String> findChangingOwner() {
    return Optional.ofNullable(changingOwner);
  }

  @Override
  public boolean isRequired() {
    return isRequired;
  }

  @Override
  public @Nullable Outcome findFailure() {
    return failure;
  }

  @Override
  public boolean isFailureFresh() {
    return isFresh;
  }

  @Override
  public Name getName() {
    return name;
  }

  @Override
  public Optional<String> findNameProblem() {
    return Optional.ofNullable(nameProblem);
  }

  @Override
  public Parent getParent() {
    return parent;
  }

  @Override
  public Children getChildren() {
    return children;
  }

  @Override
  public Download getDownload() {
    return download;
  }

  @Override
  public Optional<String> findFetchPrerequisite() {
    return Optional.ofNullable(prerequisite);
  }

  @Override
  public Optional<String> findSwapPrerequisite() {
    return Optional.ofNullable(prerequisite);
  }

  @Override
  public boolean isMovedDirectory() {
    return isMovedDirectory;
  }

  @Override
  public boolean hasUncapturedEntries() {
    return hasUncapturedEntries;
  }

  @Override
  public boolean isProjecting() {
    return isProjecting;
  }
}
