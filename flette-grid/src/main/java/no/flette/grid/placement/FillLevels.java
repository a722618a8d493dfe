package no.flette.grid.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import no.flette.grid.proto.SpaceReport;

/**
 * Decides between which servers shares should move. Bytes move only from a server above its target
 * to one below it, and each move lowers the sum of squared surpluses over capacities, so moves end.
 */
public final class FillLevels {
  /** Two servers whose levels differ by at most this fraction exchange nothing. */
  private static final double TOLERANCE = 0.04;

  /** Bounds the bytes that are stored twice, as a fraction of the recipient's capacity. */
  private static final double MAX_STEP = 0.1;

  /** A move of twice the bytes that would level two servers would only exchange their roles. */
  private static final double MAX_OVERSHOOT = 1.5;

  /** A move of about {@code targetBytes} from {@code donor}. */
  public record Move(int donor, long targetBytes, long maxBytes) {}

  private record Level(int number, long capacityBytes, long freeBytes, double surplusBytes) {
    double getDeviation() {
      return surplusBytes / capacityBytes;
    }
  }

  private final Map<Integer, Level> levels = new TreeMap<>();

  /** Ignores the reports without a capacity. */
  public FillLevels(Map<Integer, SpaceReport> reportsByServer, Sites sites) {
    Map<Integer, SpaceReport> reports = new TreeMap<>(reportsByServer);
    reports.values().removeIf(report -> report.getCapacityBytes() <= 0);
    Map<Integer, Long> capacities = new TreeMap<>();
    reports.forEach((number, report) -> capacities.put(number, report.getCapacityBytes()));
    Map<Integer, Double> probabilities = Placement.computeProbabilities(capacities, sites);
    double bytesPerHolder =
        reports.values().stream().mapToDouble(SpaceReport::getUsedBytes).sum()
            / Math.min(Placement.HOLDER_COUNT, reports.size());
    reports.forEach((number, report) ->
        levels.put(
            number,
            new Level(
                number,
                report.getCapacityBytes(),
                report.getCapacityBytes() - report.getUsedBytes(),
                report.getUsedBytes() - bytesPerHolder * probabilities.getOrDefault(number, 0.0))));
  }

  /** Returns the alternative moves to {@code recipient}, with the fullest donor first. */
  public List<Move> listMoves(int recipient) {
    Level own = levels.get(recipient);
    if (own == null || own.surplusBytes() >= 0) {
      return List.of();
    }
    return levels.values().stream()
        .filter(donor ->
            donor.surplusBytes() > 0 && donor.getDeviation() - own.getDeviation() > TOLERANCE)
        .sorted(Comparator.comparingDouble(Level::getDeviation).reversed())
        .map(donor -> planMove(donor, own))
        .toList();
  }

  /** Returns the bytes that {@code recipient} lacks of its target, or 0 if it has no move. */
  public long getDeficitBytes(int recipient) {
    return listMoves(recipient).isEmpty()
        ? 0
        : (long) -Objects.requireNonNull(levels.get(recipient)).surplusBytes();
  }

  private static Move planMove(Level donor, Level recipient) {
    double levelingBytes =
        (donor.getDeviation() - recipient.getDeviation())
            / (1.0 / donor.capacityBytes() + 1.0 / recipient.capacityBytes());
    double targetBytes =
        Math.min(
            Math.min(donor.surplusBytes(), -recipient.surplusBytes()),
            MAX_STEP * recipient.capacityBytes());
    return new Move(
        donor.number(),
        (long) targetBytes,
        Math.min((long) (MAX_OVERSHOOT * levelingBytes), recipient.freeBytes() / 2));
  }
}
