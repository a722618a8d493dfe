package no.flette.device.work;

import no.flette.core.SharedBudget;

/**
 * The limits on the objects that all folders of a device hold in memory. Work beyond a limit stays
 * in the working copy or the index. journal/footprint.md has the measurements.
 *
 * @param changes local changes; a scan defers files at the limit, which fits a renamed import tree
 * @param operations the queued operations; at the limit, the rename of a directory waits
 * @param scheduledUnits the oldest units of the operation queue, whose rows are in memory
 * @param tasks paths that await installation, which also fit that rename; a sweep of the index
 *     finds the others later
 * @param bulkJobs planned installations, which are much larger than tasks
 * @param cachedEntries decoded index rows
 * @param unsentBytes the content of saves that waits to be sent with their segments
 * @param merges the long merges that bulk installs wait for
 * @param forgottenRecordLimit per folder, the own records that a rolled-back index compares with
 *     its changes. Beyond it, a change that may be published already is withheld.
 */
public record QueueBudgets(
    SharedBudget changes,
    SharedBudget operations,
    SharedBudget scheduledUnits,
    SharedBudget tasks,
    SharedBudget bulkJobs,
    SharedBudget cachedEntries,
    SharedBudget unsentBytes,
    MergeGate merges,
    int forgottenRecordLimit) {
  public static final int DEFAULT_CHANGE_LIMIT = 120_000;

  public static QueueBudgets createDefault() {
    return createWithChangeLimit(DEFAULT_CHANGE_LIMIT);
  }

  public static QueueBudgets createWithChangeLimit(int changeLimit) {
    return new QueueBudgets(
        new SharedBudget(changeLimit, Math.min(changeLimit, 4096)),
        new SharedBudget(10L * changeLimit, Math.min(changeLimit, 4096)),
        new SharedBudget(Math.min(changeLimit, 65_536), Math.min(changeLimit, 4096)),
        new SharedBudget(120_000, 4096),
        new SharedBudget(16_384, 1024),
        new SharedBudget(32_768, 2048),
        new SharedBudget(8 << 20, 1),
        new MergeGate(),
        Math.min(changeLimit, 100_000));
  }
}
