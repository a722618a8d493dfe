package no.flette.platform.net;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import no.flette.platform.Scheduler;

/**
 * Connects to a name's addresses in overlapping attempts, as RFC 8305 does, because the first may
 * be unreachable from the current network. Confined to the event loop.
 */
final class AddressRace<T> {
  private static final Duration ATTEMPT_DELAY = Duration.ofMillis(250);

  private final Scheduler scheduler;
  private final List<T> addresses;
  private final BiConsumer<T, Consumer<IOException>> startAttempt;
  private final BooleanSupplier isDone;
  private final Consumer<IOException> onFailure;
  private int startedCount;
  private int failedCount;

  private AddressRace(
      Scheduler scheduler,
      List<T> addresses,
      BiConsumer<T, Consumer<IOException>> startAttempt,
      BooleanSupplier isDone,
      Consumer<IOException> onFailure) {
    this.scheduler = scheduler;
    this.addresses = addresses;
    this.startAttempt = startAttempt;
    this.isDone = isDone;
    this.onFailure = onFailure;
  }

  /** Starts attempts until {@code isDone}, and calls {@code onFailure} if all of them fail. */
  static <T> void startRace(
      Scheduler scheduler,
      List<T> addresses,
      BiConsumer<T, Consumer<IOException>> startAttempt,
      BooleanSupplier isDone,
      Consumer<IOException> onFailure) {
    new AddressRace<>(scheduler, addresses, startAttempt, isDone, onFailure).startIfNext(0);
  }

  private void startIfNext(int index) {
    if (index != startedCount || index == addresses.size() || isDone.getAsBoolean()) {
      return;
    }
    if (++startedCount < addresses.size()) {
      scheduler.scheduleTask(ATTEMPT_DELAY, () -> startIfNext(index + 1));
    }
    startAttempt.accept(
        addresses.get(index),
        error -> {
          if (++failedCount == addresses.size()) {
            onFailure.accept(error);
          }
          startIfNext(index + 1);
        });
  }
}
