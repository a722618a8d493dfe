package no.flette.bench.row;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import no.flette.bench.workload.SaveLoad.Sample;
import no.flette.bench.workload.Trial;

/** Reduces the samples of a save row to its figures. */
public final class SaveFigures {
  /** The name of the figure that has one latency for each of {@link #PERCENTILES}. */
  public static final String PERCENTILES_NAME = "percentiles_ms";

  public static final List<Integer> PERCENTILES = List.of(1, 10, 25, 50, 75, 90, 95, 98, 99, 100);

  private SaveFigures() {}

  static Figures summarizeSamples(List<Sample> samples) {
    List<Double> millis = listLatencyMillis(samples, _ -> true);
    return new Figures()
        .addKeyFigure("save_p99_ms", Figures.computePercentile(millis, 99))
        .addKeyFigure("save_p50_ms", Figures.computePercentile(millis, 50))
        .addFigure("save_max_ms", Collections.max(millis))
        .addFigure("sample_count", samples.size())
        .addFigure(
            "max_write_delay_ms",
            samples.stream().mapToLong(Sample::writeDelayNanos).max().orElseThrow() / 1e6)
        .addSeries(
            PERCENTILES_NAME,
            PERCENTILES.stream()
                .map(percent -> Figures.computePercentile(millis, percent))
                .toList());
  }

  /** Also reports the saves that share a device with the bulk transfer. */
  public static Figures summarizeSamplesByWriter(List<Sample> samples) {
    Figures figures = summarizeSamples(samples);
    addP99(figures, "importing_device_p99_ms", samples, sample -> sample.writer() == Trial.WRITER);
    return figures;
  }

  /** Also reports the saves that share a device or a folder with the bulk transfer. */
  static Figures summarizeSamplesByOrigin(List<Sample> samples) {
    Figures figures = summarizeSamplesByWriter(samples);
    addP99(
        figures, "importing_folder_p99_ms", samples, sample -> sample.folder().equals(MAIN_FOLDER));
    addP99(figures, "other_folder_p99_ms", samples, sample -> !sample.folder().equals(MAIN_FOLDER));
    return figures;
  }

  private static void addP99(
      Figures figures, String name, List<Sample> samples, Predicate<Sample> filter) {
    List<Double> millis = listLatencyMillis(samples, filter);
    if (!millis.isEmpty()) {
      figures.addFigure(name, Figures.computePercentile(millis, 99));
    }
  }

  private static List<Double> listLatencyMillis(List<Sample> samples, Predicate<Sample> filter) {
    return samples.stream().filter(filter).map(sample -> sample.latencyNanos() / 1e6).toList();
  }
}
