package no.flette.device.install;

import no.flette.device.index.Intent;
import org.jspecify.annotations.Nullable;

/** An intent and the job it came from; there is none after a restart. */
record Swap(Intent intent, @Nullable InstallJob job) {
  InstallJob.@Nullable Move findMove() {
    return job == null ? null : job.move;
  }
}
