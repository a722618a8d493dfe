package no.flette.device.task;

import static no.flette.device.work.Generations.Kind.DETECTION;
import static no.flette.device.work.Generations.Kind.EXAMINATION;
import static no.flette.device.work.Generations.Kind.INSTALLATION;
import static no.flette.device.work.Generations.Kind.PUBLICATION;

import java.util.List;
import no.flette.core.SharedBudget;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.Outcome;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.Generations;
import no.flette.device.work.QueueBudgets;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * What waits, budgets and the status need to know about all tasks. Each task's share is derived
 * from its state, so no step counts anything itself.
 */
public final class TaskCounts {
  /** The sets of tasks that are counted. */
  public enum Group {
    /** Local changes that are not blocked. */
    QUEUED,
    /** The queued and held changes that count towards the limit. A directory may await a scan. */
    CHANGES,
    INSTALLS,
    INTERACTIVE_INSTALLS,
    /** Planned bulk installs, which need much more memory than other tasks. */
    BULK_STEPS,
    /** The running removals of deleted files. */
    REMOVALS,
    /** New files that invalid ignore rules block. */
    BLOCKED_BY_RULES,
    /** Installs that wait for the holders of their version. */
    UNAVAILABLE,
    NO_SPACE,
    /** Installs that wait for a retry after any other failure. */
    FAILED,
    /** Tasks that are about to change their row. */
    ROW_CHANGES;

    @SuppressWarnings("EnumOrdinal") // Never stored.
    int getIndex() {
      return ordinal();
    }
  }

  /** One task's generations, and its groups as a bit set. */
  public record Share(
      long listing,
      long detection,
      long examination,
      long publication,
      long installation,
      int groups) {
    static final Share NONE =
        new Share(
            Generations.NONE,
            Generations.NONE,
            Generations.NONE,
            Generations.NONE,
            Generations.NONE,
            0);

    public boolean isIn(Group group) {
      return (groups >> group.getIndex() & 1) != 0;
    }
  }

  private static final List<Group> GROUPS = List.of(Group.values());

  private final Generations generations;
  private final int[] counts = new int[GROUPS.size()];
  private final SharedBudget.Account changes;
  private final SharedBudget.Account installs;
  private final SharedBudget.Account bulkSteps;

  TaskCounts(Generations generations, QueueBudgets budgets) {
    this.generations = generations;
    this.changes = budgets.changes().openAccount();
    this.installs = budgets.tasks().openAccount();
    this.bulkSteps = budgets.bulkJobs().openAccount();
  }

  public int getCount(Group group) {
    return counts[group.getIndex()];
  }

  public SharedBudget.Account getChanges() {
    return changes;
  }

  SharedBudget.Account getInstalls() {
    return installs;
  }

  SharedBudget.Account getBulkSteps() {
    return bulkSteps;
  }

  void setShare(PathTask task, Share share) {
    Share previous = task.share;
    task.share = share;
    generations.moveWork(Generations.Kind.LISTING, previous.listing(), share.listing());
    generations.moveWork(DETECTION, previous.detection(), share.detection());

    generations.moveWork(EXAMINATION, previous.examination(), share.examination());
    generations.moveWork(
        Generations.Kind.QUEUE_EXAMINATION, previous.examination(), share.examination());
    generations.moveWork(PUBLICATION, previous.publication(), share.publication());
    generations.moveWork(INSTALLATION, previous.installation(), share.installation());
    if (previous.groups() != share.groups()) {
      for (int index = 0; index < counts.length; index++) {
        counts[index] += (share.groups() >> index & 1) - (previous.groups() >> index & 1);
      }
      changes.setUsage(getCount(Group.CHANGES));
      installs.setUsage(getCount(Group.INSTALLS));
      bulkSteps.setUsage(getCount(Group.BULK_STEPS));
    }
  }

  static Share computeShare(PathTask task) {
    long changeGeneration = task.change == null ? Generations.NONE : task.change.generation;
    int groups = 0;
    for (int index = 0; index < GROUPS.size(); index++) {
      groups |= (belongsTo(task, GROUPS.get(index)) ? 1 : 0) << index;
    }
    boolean isUndecidedRemoval =
        task.isReady && task.change != null && task.change.getState() instanceof DiskState.Absent;
    // A scan that meets a running upload has already registered its rename candidates.
    boolean isPublishing = task.status == PathTask.Status.RUNNING && task.change != null;
    return new Share(
        isPublishing ? Generations.NONE : task.rescanGeneration,
        Math.min(task.rescanGeneration, isUndecidedRemoval ? changeGeneration : Generations.NONE),
        Math.min(task.rescanGeneration, getAwaited(task, EXAMINATION, changeGeneration)),
        Math.min(task.rescanGeneration, getAwaited(task, PUBLICATION, changeGeneration)),
        getAwaited(task, INSTALLATION, task.installGeneration),
        groups);
  }

  /** The tasks of one such group affect waits alike, so that each can stand for the others. */
  public static @Nullable Group findFailureGroup(PathTask task, Step.Wait wait) {
    return switch (wait.condition()) {
      case IGNORE_RULES -> wait.blockage() == null ? null : Group.BLOCKED_BY_RULES;
      case DOWNLOAD_RETRY -> Group.UNAVAILABLE;
      case INSTALL_RETRY ->
          task.install.hasFailed(Outcome.Kind.NO_SPACE) ? Group.NO_SPACE : Group.FAILED;
      default -> null;
    };
  }

  private static long getAwaited(PathTask task, Generations.Kind kind, long generation) {
    boolean isActive =
        task.wait == null
            || task.wait.condition().delaysWait(kind)
            || (kind == INSTALLATION && task.install.isDownloading);
    return isActive && !task.isExempt ? generation : Generations.NONE;
  }

  private static boolean belongsTo(PathTask task, Group group) {
    return switch (group) {
      case QUEUED -> task.change != null && (task.blockage == null || task.change.isOverdue);
      case CHANGES ->
          (belongsTo(task, Group.QUEUED) || (task.change != null && task.change.isHeld))
              && !task.isWaitingFor(WaitCondition.CHILD_CHANGES);
      case INSTALLS ->
          task.change == null
              && task.installGeneration != Generations.NONE
              && !task.isStalled()
              && !task.isWaitingFor(WaitCondition.COPIES);
      case INTERACTIVE_INSTALLS ->
          task.lane == Lane.INTERACTIVE
              && task.install.failure == null
              && belongsTo(task, Group.INSTALLS);
      case BULK_STEPS ->
          task.lane == Lane.BULK
              && (task.status == PathTask.Status.SWAPPING || task.install.isFetching());
      case REMOVALS -> task.install.isRemoval && task.status == PathTask.Status.SWAPPING;
      case BLOCKED_BY_RULES, UNAVAILABLE, NO_SPACE, FAILED ->
          task.wait != null && findFailureGroup(task, task.wait) == group;
      case ROW_CHANGES -> task.change != null || task.status == PathTask.Status.SWAPPING;
    };
  }
}
