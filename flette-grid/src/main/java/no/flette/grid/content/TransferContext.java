package no.flette.grid.content;

import no.flette.platform.Environment;
import no.flette.platform.Scheduler;

/** What the transfers of one folder share. */
record TransferContext(Environment environment, ChunkStore store, BlockMemory memory) {
  Scheduler getScheduler() {
    return environment.scheduler();
  }
}
