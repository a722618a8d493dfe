package no.flette.platform;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Runs blocking work that has no result. */
public final class Workers {
  /** Blocking work. */
  public interface Action {
    void run() throws IOException;
  }

  private Workers() {}

  public static CompletableFuture<Void> runAction(Scheduler scheduler, Lane lane, Action action) {
    return scheduler
        .offloadWork(
            lane,
            () -> {
              action.run();
              return true;
            })
        .thenAccept(_ -> {});
  }
}
