package no.flette.device.work;

import no.flette.core.Content;
import no.flette.platform.Lane;

/** A class of transfers that never waits for another class. */
public enum TransferClass {
  INTERACTIVE_SMALL(Lane.INTERACTIVE, 4, 64),
  INTERACTIVE_MEDIUM(Lane.BULK, 2, 1),
  INTERACTIVE_LARGE(Lane.BULK, 2, 1),
  BULK_SMALL(Lane.BULK, 6, 512),
  BULK_MEDIUM(Lane.BULK, 6, 1),
  BULK_LARGE(Lane.BULK, 2, 1);

  private static final long MAX_MEDIUM_BYTES = 32 << 20;

  /** The threads that do this class's disk work. */
  final Lane workerLane;

  final int concurrentBatchCount;
  final int maxBatchFileCount;

  TransferClass(Lane workerLane, int concurrentBatchCount, int maxBatchFileCount) {
    this.workerLane = workerLane;
    this.concurrentBatchCount = concurrentBatchCount;
    this.maxBatchFileCount = maxBatchFileCount;
  }

  static TransferClass classifyTransfer(Lane lane, long size) {
    if (size <= Content.MAX_CHUNK_BYTES) {
      return lane == Lane.INTERACTIVE ? INTERACTIVE_SMALL : BULK_SMALL;
    }
    if (size <= MAX_MEDIUM_BYTES) {
      return lane == Lane.INTERACTIVE ? INTERACTIVE_MEDIUM : BULK_MEDIUM;
    }
    return lane == Lane.INTERACTIVE ? INTERACTIVE_LARGE : BULK_LARGE;
  }
}
