package no.flette.grid.checkpoint;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.DotSet;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.trust.DeviceInfo;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Membership;
import no.flette.platform.Environment;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Writes a checkpoint when one is due and no device earlier in the rendezvous order has written it
 * in its slot. No timer runs while the newest checkpoint covers the knowledge.
 */
public final class CheckpointWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointWriter.class);
  private static final int MAX_BACKOFF_SLOT_COUNT = 32;

  /** A pending reduction of the retention takes effect without an event. */
  private static final Duration MAX_PLAN_AGE = Duration.ofHours(1);

  /** Starts the upload of the current state. */
  public interface Uploader {
    CompletableFuture<ParsedCheckpoint> startUpload() throws IOException;
  }

  /** The next checkpoint, relative to the known one that covers the most dots. */
  private record Plan(String predecessor, long entryCount, Duration timeUntilDue) {}

  private final Environment environment;
  private final Scheduler scheduler;
  private final FolderPermissions permissions;
  private final CheckpointCatalog catalog;
  private final Supplier<DotSet> knowledge;
  private final Supplier<CompletableFuture<Void>> barrier;
  private final Supplier<CompletableFuture<Void>> indexCheck;
  private final Uploader uploader;
  private DotSet lostDots = DotSet.EMPTY;
  private Scheduler.@Nullable Timer ageTimer;
  private Scheduler.@Nullable Timer planTimer;
  private Scheduler.@Nullable Timer turnTimer;
  private boolean isBusy;
  private int failureCount;

  public CheckpointWriter(
      Environment environment,
      FolderPermissions permissions,
      CheckpointCatalog catalog,
      Supplier<DotSet> knowledge,
      Supplier<CompletableFuture<Void>> barrier,
      Supplier<CompletableFuture<Void>> indexCheck,
      Uploader uploader) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.permissions = permissions;
    this.catalog = catalog;
    this.knowledge = knowledge;
    this.barrier = barrier;
    this.indexCheck = indexCheck;
    this.uploader = uploader;
  }

  /** Reports that the knowledge or the membership has changed. Takes constant time. */
  public void notifyChange() {
    if (!isBusy && permissions.findWriteProblem().isEmpty()) {
      isBusy = true;
      Duration slot = getPolicy().getSlot();
      RetryTimer.Delays delays =
          new RetryTimer.Delays(slot, slot.multipliedBy(MAX_BACKOFF_SLOT_COUNT));
      planTimer = scheduler.scheduleTask(delays.getDelay(failureCount), this::awaitSlot);
    }
  }

  /**
   * Reports a new checkpoint, which ends the wait for a slot. The device may be the first in the
   * next order, and devices that started that order at different times would write duplicates.
   */
  public void notifyCheckpoint() {
    if (turnTimer != null) {
      turnTimer.cancel();
      turnTimer = null;
      isBusy = false;
    }
    notifyChange();
  }

  /** Reports all merged {@code dots} that no server has. Any makes a checkpoint due at once. */
  public void notifyLostDots(DotSet dots) {
    lostDots = dots;
    if (dots.isEmpty()) {
      return;
    }
    LOGGER.warn(
        "folder {}: no reachable server has the commits of {}; a checkpoint must replace them",
        permissions.getFolderId(),
        dots);
    if (planTimer != null) {
      planTimer.cancel();
      planTimer = null;
      isBusy = false;
    }
    notifyCheckpoint();
  }

  private void awaitSlot() {
    planTimer = null;
    if (ageTimer != null) {
      ageTimer.cancel();
    }
    Plan plan = createPlan();
    if (plan == null) {
      isBusy = false;
    } else if (plan.timeUntilDue().isPositive()) {
      isBusy = false;
      ageTimer =
          scheduler.scheduleTask(
              Collections.min(List.of(plan.timeUntilDue(), MAX_PLAN_AGE)), this::notifyChange);
    } else {
      // The barrier reveals a checkpoint of an earlier slot, and makes this one cover every base.
      turnTimer =
          scheduler.scheduleTask(
              getPolicy().getSlotDelay(computeRank(plan.predecessor()), plan.entryCount()),
              () -> {
                turnTimer = null;
                runStep(plan, barrier, () -> runStep(plan, indexCheck, this::writeCheckpoint));
              });
    }
  }

  /** Runs {@code step} and then {@code next}, unless another checkpoint has appeared. */
  private void runStep(Plan expected, Supplier<CompletableFuture<Void>> step, Runnable next) {
    scheduler.observeFuture(
        step.get(),
        _ -> {
          Plan plan = createPlan();
          if (plan != null && plan.predecessor().equals(expected.predecessor())) {
            next.run();
          } else {
            finishSlot();
          }
        },
        this::retryLater);
  }

  private void writeCheckpoint() {
    try {
      scheduler.observeFuture(
          uploader.startUpload(),
          checkpoint -> {
            failureCount = 0;
            catalog.addCheckpoint(checkpoint, Duration.ZERO);
            finishSlot();
          },
          this::retryLater);
    } catch (IOException e) {
      retryLater(e);
    }
  }

  private void retryLater(IOException error) {
    LOGGER
        .atLevel(error instanceof StateMismatchException ? Level.ERROR : Level.INFO)
        .log(
            "folder {}: writing a checkpoint failed and will be retried: {}",
            permissions.getFolderId(),
            error.getMessage());
    failureCount++;
    finishSlot();
  }

  private void finishSlot() {
    isBusy = false;
    notifyChange();
  }

  /** Returns null if one checkpoint covers the knowledge. */
  private @Nullable Plan createPlan() {
    DotSet dots = knowledge.get();
    CheckpointCatalog.Known previous =
        catalog.listNewest().stream()
            .max(
                Comparator.comparingLong(
                        (CheckpointCatalog.Known known) -> known.checkpoint().vector().countDots())
                    .thenComparing(known -> known.checkpoint().getId().toString()))
            .orElse(null);
    if (previous == null) {
      return dots.isEmpty()
          ? null
          : new Plan(permissions.getFolderId().toString(), 0, Duration.ZERO);
    }
    DotSet uncovered = dots.computeDifference(previous.checkpoint().vector());
    if (uncovered.isEmpty()) {
      return null;
    }
    long entryCount = previous.checkpoint().checkpoint().entryCount();
    Duration age =
        Duration.ofNanos(environment.clock().getMonotonicNanos() - previous.creationNanos());
    return new Plan(
        previous.checkpoint().getId().toString(),
        entryCount,
        getPolicy().getTimeUntilDue(uncovered, entryCount, age));
  }

  private int computeRank(String seed) {
    Membership membership = permissions.getMembership();
    List<String> writers =
        membership.listDevices().stream()
            .map(DeviceInfo::name)
            .filter(name -> membership.canWrite(name, permissions.getFolderId()))
            .toList();
    return permissions
        .findDevice()
        .map(device -> CheckpointPolicy.computeRank(device.name(), writers, seed))
        .orElse(writers.size());
  }

  /** Returns whether some merged commit is on no server and in no checkpoint. */
  public boolean hasLostDots() {
    if (!lostDots.isEmpty()) {
      lostDots = lostDots.computeDifference(catalog.getCoveredDots());
    }
    return !lostDots.isEmpty();
  }

  private CheckpointPolicy getPolicy() {
    return hasLostDots() ? CheckpointPolicy.IMMEDIATE : getRegularPolicy();
  }

  private CheckpointPolicy getRegularPolicy() {
    return new CheckpointPolicy(
        permissions
            .getMembership()
            .getRetention(permissions.getFolderId(), environment.clock().getWallMillis()));
  }
}
