package no.flette.testkit.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The figures and violations of one run. */
final class Report {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 100;

  private static final class Row {
    long checkCount;
    long maxDelayMillis = -1;
    final List<String> violations = new ArrayList<>();
  }

  private final Map<Promise, Row> rows = new TreeMap<>();
  private final Map<String, Integer> operationCounts = new TreeMap<>();
  private final Map<String, Integer> faultCounts = new TreeMap<>();
  private final List<Long> delaysMillis = new ArrayList<>();
  private final Map<String, Delivery> slowestDeliveriesByCase = new TreeMap<>();

  void addChecks(Promise promise, long count) {
    getRow(promise).checkCount += count;
  }

  /** Checks a delivery against P5, and adds its delay to the figures of {@code promises}. */
  void addDelivery(Delivery delivery, List<Promise> promises) {
    promises.forEach(promise -> raiseMaxDelay(promise, delivery.delayMillis()));
    checkDelivery("change", delivery);
  }

  void addBurstDelivery(Delivery delivery) {
    checkDelivery("burst", delivery);
  }

  void addViolation(Promise promise, String description) {
    getRow(promise).violations.add(description);
  }

  void countOperation(String kind) {
    operationCounts.merge(kind.toLowerCase(Locale.ROOT), 1, Integer::sum);
  }

  void countFault(String kind) {
    faultCounts.merge(kind.toLowerCase(Locale.ROOT), 1, Integer::sum);
  }

  long getCheckCount(Promise promise) {
    return getRow(promise).checkCount;
  }

  List<Promise> listViolatedPromises() {
    return rows.keySet().stream().filter(promise -> !getRow(promise).violations.isEmpty()).toList();
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>();
    for (Promise promise : Promise.values()) {
      getRow(promise).violations.stream()
          .limit(MAX_PRINTED_VIOLATION_COUNT)
          .forEach(violation -> lines.add("violation of " + promise + ": " + violation));
    }
    lines.add(formatCounts("operations", operationCounts));
    lines.add(formatCounts("faults", faultCounts));
    String format = "%-12s %9s %-25s %10s %19s";
    lines.add(format.formatted("promise", "checked", "", "violations", "time to visibility"));
    rows.forEach((promise, row) ->
        lines.add(
            format.formatted(
                promise,
                row.checkCount,
                promise.unit,
                row.violations.size(),
                row.maxDelayMillis < 0 ? "" : "<= " + formatTime(row.maxDelayMillis))));
    List<Long> delays = delaysMillis.stream().sorted().toList();
    if (!delays.isEmpty()) {
      lines.add(
          "time to visibility: median %s, 99th percentile %s"
              .formatted(
                  formatTime(delays.get(delays.size() / 2)),
                  formatTime(delays.get((int) (delays.size() * 0.99)))));
    }
    slowestDeliveriesByCase.forEach(
        (name, delivery) -> lines.add("slowest " + name + ": " + delivery));
    return String.join("\n", lines);
  }

  static String formatTime(long millis) {
    return String.format(Locale.ROOT, "%.3f s", millis / 1e3);
  }

  private void checkDelivery(String subject, Delivery delivery) {
    delaysMillis.add(delivery.delayMillis());
    addChecks(Promise.P5, 1);
    raiseMaxDelay(Promise.P5, delivery.delayMillis());
    slowestDeliveriesByCase.merge(
        subject + (delivery.hasIndexLoss() ? ", index lost" : ", index intact"),
        delivery,
        BinaryOperator.maxBy(Comparator.comparingLong(Delivery::delayMillis)));
    if (delivery.delayMillis() > Delivery.LIMIT_MILLIS) {
      addViolation(Promise.P5, delivery.toString());
    }
  }

  private void raiseMaxDelay(Promise promise, long delayMillis) {
    Row row = getRow(promise);
    row.maxDelayMillis = Math.max(row.maxDelayMillis, delayMillis);
  }

  private Row getRow(Promise promise) {
    return rows.computeIfAbsent(promise, _ -> new Row());
  }

  private static String formatCounts(String label, Map<String, Integer> counts) {
    int total = counts.values().stream().mapToInt(Integer::intValue).sum();
    return "%d %s: %s".formatted(total, label, counts);
  }
}
