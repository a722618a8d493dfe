package no.flette.testkit.checker;

import java.util.List;

/**
 * A planned fault. Times are offsets from the start of the workload.
 *
 * @param peers for a partition, the nodes that cannot exchange traffic with {@code nodes}
 */
record Fault(Kind kind, long startMillis, long endMillis, List<String> nodes, List<String> peers) {
  enum Kind {
    /** SIGKILL, and a restart at the end. */
    KILL,
    /** SIGSTOP, and SIGCONT at the end. */
    SUSPEND,
    /** {@code flette pause}, and {@code flette resume} at the end. */
    PAUSE,
    PARTITION,
    /** A kill that also deletes a server's data or a device's index. */
    WIPE,
    /** Copies a server's data or a device's index, and restores that copy at the end. */
    ROLLBACK,
    /** Takes all free space of the node's file system, and frees it at the end. */
    FULL_DISK,
    /** Leaves every server less than its reserve until the end, so the grid refuses all saves. */
    FULL_GRID,
    /** A kill that also damages a file of the node's key-value stores. */
    DAMAGE,
    /**
     * Copies a working copy, and restores it at the end: with or without the state and the
     * timestamps, whole or over the present files.
     */
    RESTORE,
    /** Removes a working copy while its daemon runs. The device starts anew at the end. */
    REMOVE_ROOT,
    /** Reduces a device's selection until the end, while its user keeps working everywhere. */
    DESELECT,
    /** Takes a device's write access until the end. */
    READ_ONLY;

    /**
     * Returns whether the fault is an outage in a node's record. The others can overlap with one.
     */
    boolean isRecordedByNode() {
      return this != PARTITION && this != FULL_GRID;
    }

    boolean fillsFileSystem() {
      return this == FULL_DISK || this == FULL_GRID;
    }

    boolean isDataLoss() {
      return this == WIPE || this == ROLLBACK || this == DAMAGE;
    }

    /** Returns whether the fault is planned in the gaps between the others. */
    boolean isRare() {
      return compareTo(DAMAGE) >= 0;
    }

    boolean isCausedByUser() {
      return compareTo(RESTORE) >= 0;
    }

    /** Returns whether the fault itself removes files from the working copy, or adds old ones. */
    boolean changesWorkingCopy() {
      return isCausedByUser() && this != READ_ONLY;
    }
  }

  boolean isSeparating(String first, String second) {
    return (nodes.contains(first) && peers.contains(second))
        || (nodes.contains(second) && peers.contains(first));
  }
}
