package no.flette.testkit.checker;

import java.util.List;
import no.flette.testkit.checker.Event.OperationStarted;

/**
 * An operation with what the record shows about its fate.
 *
 * @param endMillis for an incomplete operation, an upper bound
 * @param acknowledgedMillis the end of the first successful wait that covers it, or {@link
 *     Long#MAX_VALUE}
 * @param isComplete whether {@code written} and {@code displaced} are its known effect
 * @param hasBase false if the device lost its index, selection or write access around that time.
 *     The edit may then be published as concurrent with what it displaced, and a delete or
 *     resolution may be undone.
 * @param isIsolated whether no other unacknowledged operation of the device had a related path. The
 *     device may publish several such operations as their net effect.
 */
record Operation(
    String device,
    OperationStarted start,
    long endMillis,
    long acknowledgedMillis,
    boolean isComplete,
    boolean hasBase,
    boolean isIsolated,
    List<FileContent> written,
    List<FileContent> displaced) {
  long getStartMillis() {
    return start.timeMillis();
  }

  OperationKind getKind() {
    return start.kind();
  }

  /** Returns whether {@code displaced} is all that the operation can have replaced. */
  boolean isExact() {
    return isComplete && getKind() != OperationKind.RESOLVE;
  }

  /** Returns whether the device publishes exactly this operation, from a known base. */
  boolean isPublishedAlone() {
    return isComplete && hasBase && isIsolated;
  }

  /** Returns whether what the operation wrote must survive until something displaces it. */
  boolean isCertainWrite() {
    return isComplete && (hasBase || getKind() != OperationKind.RESOLVE);
  }

  /** Returns whether the operation only changes paths. A renamed copy becomes another file. */
  boolean isMove() {
    return isComplete && getKind().isRename() && !FileNames.isCopy(start.path());
  }

  /** Returns whether the operation leaves a version at the path where it displaces one. */
  boolean isEdit() {
    return getKind().isSave() || getKind() == OperationKind.RESOLVE;
  }

  @Override
  public String toString() {
    return "%s %s (%s to %s, acknowledged %s)"
        .formatted(
            getKind(),
            start.id(),
            Report.formatTime(getStartMillis()),
            Report.formatTime(endMillis),
            acknowledgedMillis == Long.MAX_VALUE ? "never" : Report.formatTime(acknowledgedMillis));
  }
}
