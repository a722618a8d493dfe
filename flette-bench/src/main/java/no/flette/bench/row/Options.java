package no.flette.bench.row;

import java.util.Objects;
import no.flette.bench.system.Link;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a workload.
 *
 * @param scale multiplies file counts, sample counts and the size of the large file
 * @param savesPerSecond null for the row's own rate
 */
public record Options(double scale, @Nullable Double savesPerSecond, Link link) {
  int scaleCount(int count) {
    return Math.toIntExact(Math.max(1, Math.round(count * scale)));
  }

  double getSaveRate(double defaultRate) {
    return Objects.requireNonNullElse(savesPerSecond, defaultRate);
  }
}
