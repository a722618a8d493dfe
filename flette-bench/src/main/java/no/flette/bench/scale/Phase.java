package no.flette.bench.scale;

/** The consecutive parts of a round. Saves continue at the same rate through all of them. */
enum Phase {
  WARM_UP(2),
  /** Only saves, which gives the cost per change. */
  STEADY(4),
  /** All devices are paused for one step, and then resume at once. */
  RECONNECT(3),
  IMPORT(6),
  /** A second import. Seven servers fail after one step. */
  FAULT(6),
  /** The laptops that were off during the last phase start at once. The servers are still down. */
  RETURN(3);

  private final int stepCount;

  Phase(int stepCount) {
    this.stepCount = stepCount;
  }

  static long getStepMicros(Plan plan) {
    return plan.phaseMillis() * 1000 / IMPORT.stepCount;
  }

  long getStartMicros(Plan plan) {
    return getStepMicros(plan)
        * plan.scenario().listPhases().stream()
            .takeWhile(phase -> phase != this)
            .mapToInt(phase -> phase.stepCount)
            .sum();
  }

  /** Returns when the devices resume, or when the servers fail. */
  long getEventMicros(Plan plan) {
    return getStartMicros(plan) + getStepMicros(plan);
  }

  long getEndMicros(Plan plan) {
    return getStartMicros(plan) + getStepMicros(plan) * stepCount;
  }
}
