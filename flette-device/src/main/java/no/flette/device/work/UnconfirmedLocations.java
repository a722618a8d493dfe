package no.flette.device.work;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.DotSet;
import no.flette.device.index.IndexMetadata;

/**
 * Confirms the merged locations that leave a local file at its path, as after a rename and its
 * reversal. No install shows that the file still exists, so a removal is concurrent with them until
 * the scans have found every change from before their merge.
 */
public final class UnconfirmedLocations {
  private final FolderContext context;
  private final IndexMetadata metadata;
  private final Supplier<CompletableFuture<Void>> flushEvents;

  /** The generation of the oldest location that no round covers yet. */
  private long nextGeneration = Generations.NONE;

  private boolean isRunning;

  /** {@code flushEvents} completes when every change made before its call has a generation. */
  public UnconfirmedLocations(
      FolderContext context, Supplier<CompletableFuture<Void>> flushEvents) {
    this.context = context;
    this.metadata = context.index().getMetadata();
    this.flushEvents = flushEvents;
  }

  /** Call after the first scan is requested. */
  public void startTracking() {
    metadata.setUnconfirmedLocationObserver(this::requestRound);
    if (!metadata.getUnconfirmedLocationDots().isEmpty()) {
      requestRound();
    }
  }

  /** A sync wait covers the round, so that a later delete replaces the locations. */
  private void requestRound() {
    if (nextGeneration == Generations.NONE) {
      nextGeneration = context.getGeneration();
      context.generations().addWork(Generations.Kind.INSTALLATION, nextGeneration);
    }
    if (!isRunning) {
      isRunning = true;
      context.getScheduler().execute(this::runRound);
    }
  }

  private void runRound() {
    DotSet dots = metadata.getUnconfirmedLocationDots();
    long generation = nextGeneration;
    nextGeneration = Generations.NONE;
    context
        .getScheduler()
        .observeFuture(
            flushEvents
                .get()
                .thenCompose(_ -> context.generations().awaitWork(Generations.Kind.DETECTION)),
            _ -> {
              metadata.confirmLocations(dots);
              context.generations().removeWork(Generations.Kind.INSTALLATION, generation);
              isRunning = false;
              if (nextGeneration != Generations.NONE) {
                requestRound();
              }
            });
  }
}
