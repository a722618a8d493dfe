package no.flette.device.reconcile;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next operations for one path and its copies.
 *
 * @param isComplete whether the working copy needs no operation, now or after a hold
 * @param removesDirectory whether the path is a directory that is to be removed, now or after a
 *     hold
 */
public record Plan(List<Operation> operations, boolean isComplete, boolean removesDirectory) {
  public static final Plan COMPLETE = new Plan(List.of(), true, false);

  public @Nullable Operation findOperation(String path) {
    for (Operation operation : operations) {
      if (operation.path().equals(path)) {
        return operation;
      }
    }
    return null;
  }
}
