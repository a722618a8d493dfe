package no.flette.device;

import static no.flette.platform.Futures.composeCancellable;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.device.index.merged.IndexMetadata;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/**
 * Tracks this device's commits whose acknowledgements were lost with its outbox. They are confirmed
 * in the background, so that a later wait does not depend on their holders.
 */
final class ForgottenCommits {
  /** Lets one confirmation cover the segments that a rebuild merges together. */
  private static final Duration BATCH_DELAY = Duration.ofSeconds(5);

  private final FolderContext context;
  private final IndexMetadata metadata;
  private @Nullable CompletableFuture<Void> confirmation;
  private boolean isScheduled;

  ForgottenCommits(FolderContext context) {
    this.context = context;
    this.metadata = context.index().getMetadata();
  }

  /** An own segment comes from the log only if the outbox is lost. A join has no outbox to lose. */
  void observeSegment(CommittedSegment committed) {
    if (committed.author().equals(context.deviceName())
        && !(metadata.isJoin() && metadata.isRebuilding())) {
      metadata.setUnconfirmedDots(
          metadata.getUnconfirmedDots().computeUnion(committed.segment().getDots()));
      scheduleConfirmation();
    }
  }

  void scheduleConfirmation() {
    if (!isScheduled && !metadata.getUnconfirmedDots().isEmpty()) {
      isScheduled = true;
      context.getScheduler().scheduleTask(BATCH_DELAY, this::startConfirmation);
    }
  }

  /** A file that matches such a commit is saved only once 10 servers have that. */
  static CompletableFuture<Void> awaitConfirmation(FolderContext context) {
    IndexMetadata metadata = context.index().getMetadata();
    DotSet dots = metadata.getUnconfirmedDots();
    return dots.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : composeCancellable(
            context.log().awaitConfirmation(dots),
            _ -> {
              metadata.setUnconfirmedDots(metadata.getUnconfirmedDots().computeDifference(dots));
              return CompletableFuture.completedFuture(null);
            });
  }

  /** Replaces the previous one, whose dots are still in the set. */
  private void startConfirmation() {
    isScheduled = false;
    if (confirmation != null) {
      confirmation.cancel(false);
    }
    confirmation = awaitConfirmation(context);
  }
}
