package no.flette.bench.office;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.bench.row.Figures;
import no.flette.bench.system.FletteSystem;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.DirectorySize;

/** R7: the bytes that an upload from the site sends and stores again after interruptions. */
final class InterruptionRow {
  private static final int FILE_BYTES = 200 * OfficeFiles.MEGABYTE;
  private static final int INTERRUPTION_COUNT = 5;

  /** The uninterrupted reference is smaller by this factor, to save time. */
  private static final int REFERENCE_DIVISOR = 4;

  /** Bytes per byte of content. */
  private record Cost(double sentRatio, double storedRatio) {}

  private InterruptionRow() {}

  static void measureInterruptedUpload(Office office) throws IOException {
    long byteCount = office.size.scaleCount(FILE_BYTES);
    Cost reference = uploadFile(office, "reference.bin", byteCount / REFERENCE_DIVISOR, List.of());
    double interval = reference.sentRatio() * byteCount / (INTERRUPTION_COUNT + 1);
    List<Double> offsets =
        IntStream.rangeClosed(1, INTERRUPTION_COUNT).mapToObj(index -> index * interval).toList();
    Cost cost = uploadFile(office, "interrupted.bin", byteCount, offsets);
    office.measurements.add(
        new Measurement(
            "R7 sent_x",
            cost.sentRatio() / reference.sentRatio(),
            Double.NaN,
            cost.sentRatio(),
            new Figures().addFigure("stored_ratio", cost.storedRatio())));
    office.measurements.add(
        new Measurement("R7 stored_x", cost.storedRatio() / reference.storedRatio()));
  }

  /** Kills and restarts the writer whenever its sent bytes reach one of {@code offsets}. */
  private static Cost uploadFile(Office office, String name, long byteCount, List<Double> offsets)
      throws IOException {
    Trial trial = office.trial;
    FletteSystem system = (FletteSystem) trial.getSystem();
    int writer = office.siteDevices.getFirst();
    StagedTree file = trial.stageFile(MAIN_FOLDER, name, byteCount);
    office.waitUntilIdle();
    long storedByteCount = sumStoredBytes(system);
    Office.Meter meter = office.startMeter(writer);
    file.moveInto(office.getRoot(writer));
    for (double offset : offsets) {
      trial.waitUntil(
          () -> "%.0f sent bytes".formatted(offset), () -> meter.readSentByteCount() >= offset);
      system.getDevice(writer).killDaemon();
      system.getDevice(writer).startDaemon();
    }
    trial.waitForFiles(office.officeDevices, MAIN_FOLDER, file.files());
    office.waitUntilIdle();
    return new Cost(
        (double) meter.readSentByteCount() / byteCount,
        (double) (sumStoredBytes(system) - storedByteCount) / byteCount);
  }

  private static long sumStoredBytes(FletteSystem system) throws IOException {
    long byteCount = 0;
    for (ClusterNode server : system.getServers()) {
      byteCount += DirectorySize.sumFileSizes(server.getStorageDirectory().resolve("volumes"));
    }
    return byteCount;
  }
}
