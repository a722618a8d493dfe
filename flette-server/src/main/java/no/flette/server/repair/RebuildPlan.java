package no.flette.server.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.core.PackRange;
import no.flette.grid.format.PackRanges;

/** Ranges that the same peers hold. Different peers may supply different parts of one range. */
record RebuildPlan(List<Integer> sources, List<PackRange> ranges) {
  /**
   * Partitions {@code ranges} by their first {@code maxSourceCount} holders, and omits the parts
   * with fewer than {@code minSourceCount}.
   */
  static List<RebuildPlan> createPlans(
      List<PackRange> ranges,
      Map<Integer, List<PackRange>> missingByPeer,
      int minSourceCount,
      int maxSourceCount) {
    List<RebuildPlan> plans = List.of(new RebuildPlan(List.of(), ranges));
    for (Map.Entry<Integer, List<PackRange>> peer : missingByPeer.entrySet()) {
      List<RebuildPlan> refined = new ArrayList<>();
      for (RebuildPlan plan : plans) {
        List<PackRange> held =
            plan.sources().size() < maxSourceCount
                ? PackRanges.subtractRanges(plan.ranges(), peer.getValue())
                : List.of();
        List<Integer> sources = new ArrayList<>(plan.sources());
        sources.add(peer.getKey());
        refined.add(new RebuildPlan(sources, held));
        refined.add(
            new RebuildPlan(plan.sources(), PackRanges.subtractRanges(plan.ranges(), held)));
      }
      plans = refined.stream().filter(plan -> !plan.ranges().isEmpty()).toList();
    }
    return plans.stream().filter(plan -> plan.sources().size() >= minSourceCount).toList();
  }
}
