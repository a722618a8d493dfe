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
    FULL_DISK;

    boolean isDataLoss() {
      return this == WIPE || this == ROLLBACK;
    }
  }

  boolean isSeparating(String first, String second) {
    return (nodes.contains(first) && peers.contains(second))
        || (nodes.contains(second) && peers.contains(first));
  }
}
