package no.flette.bench.office;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import no.flette.bench.row.CpuMeter;
import no.flette.bench.row.Figures;
import no.flette.bench.row.SaveFigures;
import no.flette.bench.system.SwitchedNetwork;
import no.flette.bench.workload.SaveLoad.Sample;
import no.flette.bench.workload.SingleSave;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import org.jspecify.annotations.Nullable;

/** One started office with one system, and the measurements that its rows have taken. */
final class Office {
  private static final String SENT_MEGABYTES = "sent_mb";

  final Trial trial;
  final OfficeSize size;
  final OfficeFiles files;
  final List<Integer> officeDevices;
  final List<Integer> siteDevices;

  /** The measured bytes per second of the slowest link: a site's if the layout has one. */
  final double linkRate;

  final List<Measurement> measurements = new ArrayList<>();

  /** The figures of {@code --profile}, which the summary omits. */
  final List<Measurement> profile = new ArrayList<>();

  private final SwitchedNetwork network;

  /** Counts a writer's traffic and each role's CPU time from its creation. */
  final class Meter {
    private final int writer;
    private final long startByteCount;
    private final CpuMeter cpuMeter = new CpuMeter(trial);

    private Meter(int writer) throws IOException {
      this.writer = writer;
      this.startByteCount = network.getDevice(writer).readSentByteCount();
    }

    long readSentByteCount() throws IOException {
      return network.getDevice(writer).readSentByteCount() - startByteCount;
    }

    Figures readCosts() throws IOException {
      return cpuMeter.addCpuFigures(
          new Figures().addFigure(SENT_MEGABYTES, readSentByteCount() / 1e6), writer);
    }

    /** Records transfers that are all that the writer has sent. */
    void recordTransfers(String name, List<Double> seconds, long byteCount) throws IOException {
      Office.this.recordTransfers(
          name, seconds, byteCount, byteCount * seconds.size(), readCosts());
    }
  }

  /** Measures the idle link, and then starts all nodes. */
  Office(Trial trial, SwitchedNetwork network, OfficeSize size, int officeDeviceCount)
      throws IOException {
    this.trial = trial;
    this.network = network;
    this.size = size;
    files = new OfficeFiles(trial, size);
    List<Integer> devices = trial.listDevices();
    officeDevices = devices.subList(0, officeDeviceCount);
    siteDevices = devices.subList(officeDeviceCount, devices.size());
    linkRate = network.measureRate(devices.getLast());
    trial.startDevices(devices.size());
  }

  @Nullable ImportProfiler startProfiler(StagedTree tree) {
    return size.isProfiled ? new ImportProfiler(this, network, tree) : null;
  }

  Meter startMeter(int writer) throws IOException {
    return new Meter(writer);
  }

  Path getRoot(int device) {
    return trial.getSystem().getRoot(device, MAIN_FOLDER);
  }

  void waitUntilIdle() throws IOException {
    trial.waitUntilIdle(trial.listDevices());
  }

  /** Returns a save that is timed to the slowest of all other devices. */
  SingleSave createSave(int writer, String path) {
    return new SingleSave(trial, writer, trial.listOtherDevices(writer), MAIN_FOLDER, path);
  }

  /**
   * Records the median of transfers of {@code byteCount} bytes each.
   *
   * @param savedByteCount all content that the writer saved while {@code costs} were measured
   */
  void recordTransfers(
      String name, List<Double> seconds, long byteCount, long savedByteCount, Figures costs) {
    double median = Figures.computeMedian(seconds);
    costs.addFigure("content_mb", byteCount / 1e6);
    measurements.add(
        new Measurement(
            name + "_s",
            median,
            median * linkRate / byteCount,
            costs.getValue(SENT_MEGABYTES) * 1e6 / savedByteCount,
            seconds.size() > 1 ? costs.addSeries("each_s", seconds) : costs));
  }

  /** Records the p99 of {@code samples}, against the link time of {@code maxByteCount}. */
  void recordSaves(String name, List<Sample> samples, int maxByteCount, Figures costs)
      throws IOException {
    if (samples.isEmpty()) {
      throw new IOException(name + " has no samples: the transfer ended before the first save");
    }
    Figures details = SaveFigures.summarizeSamplesByWriter(samples);
    details.addAll(costs);
    double millis = details.getValue("save_p99_ms");
    measurements.add(
        new Measurement(
            name + "_ms", millis, millis / 1e3 * linkRate / maxByteCount, Double.NaN, details));
  }
}
