package no.flette.testkit.simulator;

import java.util.random.RandomGenerator;

/** What a run does after convergence. Scripts that take much CPU time are rare. */
enum Script {
  RACES(200),
  REMOVE_ROOT(10),
  DELETE_WITHOUT_WRITE_ACCESS(15),
  RENAME_WITH_INVALID_RULES(15),
  EXCLUDE_QUEUED_CHANGES(15),
  DELETE_WITH_IGNORED_FILE(10),
  LOSE_INDEX_ROW(30),
  DELETE_ON_FULL_GRID(15),
  APPEND_CONTINUOUSLY(8),
  INTERRUPT_UPLOAD(3),
  INTERRUPT_DOWNLOAD(3),

  LOSE_RANDOM_ROWS(20),
  INTERRUPT_DOWNLOAD_ON_SLOW_DOWNLINK(3),
  MOVE_DURING_INSTALL(40),
  NONE(0);

  private final int runsPerThousand;

  Script(int runsPerThousand) {
    this.runsPerThousand = runsPerThousand;
  }

  static Script drawScript(RandomGenerator random) {
    int remaining = random.nextInt(1000);
    for (Script script : values()) {
      remaining -= script.runsPerThousand;
      if (remaining < 0) {
        return script;
      }
    }
    return NONE;
  }
}
