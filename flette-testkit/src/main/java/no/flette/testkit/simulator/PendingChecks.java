package no.flette.testkit.simulator;

import java.util.List;

/**
 * The actions, faults and scripts that are off until the product keeps the rules that they test.
 */
final class PendingChecks {
  private static final List<String> NAME_PATTERNS =
      List.of(
          "RACES",
          "race .*rm-copies.*",
          "TOUCH_FILE",
          "CHANGE_SELECTION",
          "rule /d/",
          "REMOVE_ROOT",
          "DELETE_WITHOUT_WRITE_ACCESS",
          "RENAME_WITH_INVALID_RULES",
          "EXCLUDE_QUEUED_CHANGES",
          "DELETE_WITH_IGNORED_FILE");

  private PendingChecks() {}

  static boolean isPending(String name) {
    return NAME_PATTERNS.stream().anyMatch(name::matches);
  }
}
