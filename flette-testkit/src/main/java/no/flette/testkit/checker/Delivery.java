package no.flette.testkit.checker;

import java.util.function.Supplier;

/**
 * How long one device took to reflect one acknowledged change.
 *
 * @param delayMillis the longest stretch of that time in which it could reach its servers
 * @param hasIndexLoss whether it had to rebuild its index meanwhile
 */
record Delivery(
    String device,
    long delayMillis,
    long visibleMillis,
    boolean hasIndexLoss,
    Supplier<String> describeChange) {
  static final long LIMIT_MILLIS = 60_000;

  static Delivery measureDelivery(
      NodeHistory device,
      Reachability reachability,
      long acknowledgedMillis,
      long visibleMillis,
      Supplier<String> describeChange) {
    return new Delivery(
        device.name,
        reachability.measureDelayMillis(acknowledgedMillis, visibleMillis),
        visibleMillis,
        device.hasIndexLoss(acknowledgedMillis, visibleMillis),
        describeChange);
  }

  @Override
  public String toString() {
    return "%s took %s%s, until %s, to %s"
        .formatted(
            device,
            Report.formatTime(delayMillis),
            hasIndexLoss ? " after losing its index" : "",
            Report.formatTime(visibleMillis),
            describeChange.get());
  }
}
