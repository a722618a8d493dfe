package no.flette.testkit.simulator;

import java.util.List;

/**
 * The actions, faults and scripts that are off until the product keeps the rules that they test.
 */
final class PendingChecks {
  private static final List<String> NAME_PATTERNS = List.of();

  private PendingChecks() {}

  static boolean isPending(String name) {
    return NAME_PATTERNS.stream().anyMatch(name::matches);
  }
}
