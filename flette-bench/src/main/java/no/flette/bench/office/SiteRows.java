package no.flette.bench.office;

import static no.flette.bench.office.OfficeFiles.MEDIAN_SAVE_BYTES;
import static no.flette.bench.office.OfficeFiles.MEGABYTE;
import static no.flette.bench.row.Row.MAIN_FOLDER;
import static no.flette.bench.workload.Trial.WRITER;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.bench.row.Figures;
import no.flette.bench.row.Stopwatch;
import no.flette.bench.workload.FileStamp;
import no.flette.bench.workload.SaveLoad;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;

/** R5 and R6 with their variants: saves that cross a site's link. */
final class SiteRows {
  private static final int DRAWING_BYTES = 20 * MEGABYTE;
  private static final int SITE_TO_SITE_BYTES = 30 * MEGABYTE;
  private static final int BULK_BYTES = 60 * MEGABYTE;

  /** Keeps the link busy for several saves at a small scale. */
  private static final int MIN_BULK_BYTES = 20 * MEGABYTE;

  private SiteRows() {}

  static void measureFromSite(Office office) throws IOException, InterruptedException {
    int writer = office.siteDevices.getFirst();
    office.waitUntilIdle();
    SingleSaveRows.measureRewrites(office, "R5", writer, MEGABYTE, office.size.getLargeSaveCount());
    if (office.size.scaleCount(DRAWING_BYTES) != MEGABYTE) {
      SingleSaveRows.measureLargeSave(office, "R5", writer, DRAWING_BYTES);
    }
  }

  static void measureBetweenSites(Office office) throws IOException, InterruptedException {
    SingleSaveRows.measureLargeSave(
        office, "R5s", office.siteDevices.getFirst(), SITE_TO_SITE_BYTES);
  }

  static void measureToSite(Office office) throws IOException, InterruptedException {
    SingleSaveRows.measureLargeSave(office, "R6", WRITER, DRAWING_BYTES);
  }

  static void measureBehindBulk(Office office, String row) throws IOException {
    measureBehindTransfers(office, row + " down", List.of(WRITER));
    measureBehindTransfers(office, row + " up", office.siteDevices);
  }

  /** One device at each end of the link saves while each of {@code bulkWriters} sends a file. */
  private static void measureBehindTransfers(Office office, String name, List<Integer> bulkWriters)
      throws IOException {
    Trial trial = office.trial;
    long byteCount =
        Math.max(MIN_BULK_BYTES, office.size.scaleCount(BULK_BYTES)) / office.siteDevices.size();
    List<Integer> writers = List.of(office.officeDevices.getLast(), office.siteDevices.getFirst());
    try (SaveLoad load = office.files.createLoad(1, writers, _ -> MEDIAN_SAVE_BYTES)) {
      office.waitUntilIdle();
      Office.Meter meter = office.startMeter(bulkWriters.getFirst());
      Stopwatch stopwatch = new Stopwatch();
      List<FileStamp> stamps = new ArrayList<>();
      for (int writer : bulkWriters) {
        StagedTree file = trial.stageFile(MAIN_FOLDER, "bulk-%d.bin".formatted(writer), byteCount);
        file.moveInto(office.getRoot(writer));
        stamps.addAll(file.files());
      }
      load.startSaving(Integer.MAX_VALUE);
      trial.waitForFiles(trial.listDevices(), MAIN_FOLDER, stamps);
      load.stopSaving();
      Figures costs = meter.readCosts().addFigure("bulk_s", stopwatch.getSeconds());
      office.recordSaves(name, load.collectSamples(), MEDIAN_SAVE_BYTES, costs);
    }
  }
}
