package no.flette.bench.scale;

import java.util.List;

/** The rows that run on several machines. docs/benchmarks.md defines each one. */
enum Scenario {
  /** Files of a few kB, so that the cost of the fan-out shows. */
  S8,
  /** The office's file sizes, a large save in each phase, and laptops that leave and return. */
  F1;

  List<Phase> listPhases() {
    return switch (this) {
      case S8 -> List.of(Phase.WARM_UP, Phase.STEADY, Phase.RECONNECT, Phase.IMPORT, Phase.FAULT);
      case F1 -> List.of(Phase.WARM_UP, Phase.STEADY, Phase.IMPORT, Phase.FAULT, Phase.RETURN);
    };
  }
}
