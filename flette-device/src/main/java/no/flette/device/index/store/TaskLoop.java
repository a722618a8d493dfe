package no.flette.device.index.store;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import no.flette.platform.Scheduler;
import no.flette.platform.store.KeyValueStore;

/** Runs a long read of the index in deferred tasks, between which saves can proceed. */
public final class TaskLoop {
  private static final int SCAN_ROW_COUNT = 32;
  private static final int SLICE_BYTES = 256 << 10;

  private TaskLoop() {}

  /** Calls {@code step} in one task after another, until it returns false. */
  public static CompletableFuture<Void> repeatStep(Scheduler scheduler, BooleanSupplier step) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    scheduler.executeDeferred(
        new Runnable() {
          @Override
          public void run() {
            if (step.getAsBoolean()) {
              scheduler.executeDeferred(this);
            } else {
              done.complete(null);
            }
          }
        });
    return done;
  }

  /** Passes the rows of a key range to {@code visitor}, until it returns false. */
  public static CompletableFuture<Void> visitRows(
      Scheduler scheduler,
      KeyValueStore store,
      byte[] fromKey,
      byte[] toKey,
      Predicate<KeyValueStore.Row> visitor) {
    return repeatStep(
        scheduler,
        new BooleanSupplier() {
          private byte[] nextKey = fromKey;

          @Override
          public boolean getAsBoolean() {
            for (int byteCount = 0; byteCount < SLICE_BYTES; ) {
              List<KeyValueStore.Row> rows = store.scanRows(nextKey, toKey, SCAN_ROW_COUNT);
              for (KeyValueStore.Row row : rows) {
                if (!visitor.test(row)) {
                  return false;
                }
                nextKey = Arrays.copyOf(row.key(), row.key().length + 1);
                byteCount += row.key().length + row.value().length;
              }
              if (rows.size() < SCAN_ROW_COUNT) {
                return false;
              }
            }
            return true;
          }
        });
  }
}
