package no.flette.bench.scale;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import no.flette.bench.office.OfficeFiles;
import no.flette.bench.workload.ZipfSampler;
import no.flette.testkit.process.TestFiles;

/** What each device writes in a round, and when. A pure function of the plan and the round. */
final class Workload {
  static final String BASE_DIRECTORY = "base";
  static final List<Phase> IMPORT_PHASES = List.of(Phase.IMPORT, Phase.FAULT);
  static final int FAILED_SERVER_COUNT = 7;
  private static final int BASE_FILE_BYTES = 64;
  private static final double RETURNING_FRACTION = 20.0 / 130;

  /** Makes the versions of a file distinguishable by their bytes. */
  private static final int MIN_SAVE_BYTES = 16;

  /** A save, at {@code timeMicros} after the start. Its {@code index} orders those of a round. */
  record Save(int index, long timeMicros, int folder, GeneratedFile file) {}

  /** An import or a large save: new files that one device writes from {@code timeMicros} on. */
  record Transfer(String name, long timeMicros, int folder, List<GeneratedFile> files) {}

  private final Plan plan;
  private final Round round;
  private final List<List<Save>> savesByRound = new ArrayList<>();
  private final List<List<Transfer>> transfersByRound = new ArrayList<>();
  private final List<List<Integer>> devicesByFolder;

  Workload(Plan plan, Round round) {
    this.plan = plan;
    this.round = round;
    devicesByFolder =
        IntStream.range(0, plan.folderCount())
            .mapToObj(folder -> plan.listDevices(folder, round.onlineCount()))
            .toList();
    SplittableRandom random = new SplittableRandom(plan.seed());
    ZipfSampler<Integer> files =
        new ZipfSampler<>(
            IntStream.range(0, plan.folderCount() * plan.filesPerFolder()).boxed().toList(),
            random);
    for (int number = 1; number <= round.number(); number++) {
      savesByRound.add(drawSaves(files, random));
      transfersByRound.add(drawTransfers(number));
    }
  }

  Plan getPlan() {
    return plan;
  }

  Round getRound() {
    return round;
  }

  List<Save> listSaves() {
    return savesByRound.getLast();
  }

  /** Returns the online devices of {@code folder}, starting with device 0. */
  List<Integer> listDevices(int folder) {
    return devicesByFolder.get(folder);
  }

  /** A file has one writer per round, so any conflict on it is false. */
  int getWriter(Save save) {
    List<Integer> devices = listDevices(save.folder());
    long seed = Objects.hash(plan.seed(), round.number(), save.folder(), save.file().path());
    return devices.get(new SplittableRandom(seed).nextInt(devices.size()));
  }

  static List<GeneratedFile> listBaseFiles(Plan plan, int folder) {
    SplittableRandom random = createRandom(plan, 0, folder);
    return IntStream.range(0, plan.filesPerFolder())
        .mapToObj(
            index -> new GeneratedFile(getBasePath(index), BASE_FILE_BYTES, random.nextLong()))
        .toList();
  }

  List<Transfer> listTransfers() {
    return transfersByRound.getLast();
  }

  Transfer getImport(Phase phase) {
    return listTransfers().get(IMPORT_PHASES.indexOf(phase));
  }

  List<Transfer> listLargeSaves() {
    return listTransfers().subList(IMPORT_PHASES.size(), listTransfers().size());
  }

  int getWriter(Transfer transfer) {
    return listDevices(transfer.folder()).get(1);
  }

  /** Returns whether {@code device} is off during {@link Phase#FAULT}. Each folder has one. */
  boolean isReturning(int device) {
    long count =
        Math.max(
            Math.round(round.onlineCount() * RETURNING_FRACTION),
            Math.ceilDiv(plan.folderCount(), Plan.FOLDERS_PER_DEVICE));
    return plan.scenario() == Scenario.F1 && device >= round.onlineCount() - count;
  }

  List<Integer> listFailedServers() {
    List<Integer> servers =
        new ArrayList<>(IntStream.range(0, plan.serverCount()).boxed().toList());
    Collections.shuffle(servers, createRandom(plan, round.number(), -1));
    return servers.subList(0, FAILED_SERVER_COUNT);
  }

  /** Returns the files of {@code folder} after this round by path, without the conflict probes. */
  Map<String, GeneratedFile> computeExpectedFiles(int folder) {
    Map<String, GeneratedFile> files = new HashMap<>();
    listBaseFiles(plan, folder).forEach(file -> files.put(file.path(), file));
    for (int number = 1; number <= round.number(); number++) {
      savesByRound.get(number - 1).stream()
          .filter(save -> save.folder() == folder)
          .forEach(save -> files.put(save.file().path(), save.file()));
      transfersByRound.get(number - 1).stream()
          .filter(transfer -> transfer.folder() == folder)
          .flatMap(transfer -> transfer.files().stream())
          .forEach(file -> files.put(file.path(), file));
    }
    return files;
  }

  private List<Save> drawSaves(ZipfSampler<Integer> files, SplittableRandom random) {
    List<Save> saves = new ArrayList<>();
    long endMicros = plan.getRoundMicros();
    for (long micros = 0;
        micros < endMicros;
        micros += Math.round(random.nextExponential() * 1e6 / plan.savesPerSecond())) {
      int file = files.drawItem();
      int size =
          Math.max(
              MIN_SAVE_BYTES,
              plan.scenario() == Scenario.F1
                  ? OfficeFiles.drawSaveSize(random)
                  : TestFiles.drawFileSize(random));
      saves.add(
          new Save(
              saves.size(),
              micros,
              file % plan.folderCount(),
              new GeneratedFile(getBasePath(file / plan.folderCount()), size, random.nextLong())));
    }
    return saves;
  }

  private List<Transfer> drawTransfers(int roundNumber) {
    List<Transfer> transfers = new ArrayList<>();
    IMPORT_PHASES.forEach(phase -> transfers.add(drawImport(roundNumber, phase)));
    if (plan.scenario() == Scenario.F1) {
      SplittableRandom random = createRandom(plan, roundNumber, IMPORT_PHASES.size());
      for (long micros = Phase.STEADY.getStartMicros(plan);
          micros < plan.getRoundMicros();
          micros += plan.phaseMillis() * 1000) {
        String path = "large-%d-%d.bin".formatted(roundNumber, transfers.size());
        GeneratedFile file = new GeneratedFile(path, plan.largeSaveBytes(), random.nextLong());
        transfers.add(
            new Transfer(path, micros, random.nextInt(plan.folderCount()), List.of(file)));
      }
    }
    return transfers;
  }

  /** Consecutive imports go to different devices, so that no disk collects them all. */
  private Transfer drawImport(int roundNumber, Phase phase) {
    int phaseIndex = IMPORT_PHASES.indexOf(phase);
    int importIndex = (roundNumber - 1) * IMPORT_PHASES.size() + phaseIndex;
    SplittableRandom random = createRandom(plan, roundNumber, phaseIndex);
    Map<Integer, Integer> drawingSizes =
        plan.scenario() == Scenario.F1
            ? OfficeFiles.drawDrawingSizes(
                plan.importFileCount(), plan.largeSaveBytes() / 2, random.nextLong())
            : Map.of();
    String name = "import-" + roundNumber + "-" + phaseIndex;
    return new Transfer(
        name,
        phase.getStartMicros(plan),
        importIndex * (Plan.FOLDERS_PER_DEVICE + 1) % plan.folderCount(),
        IntStream.range(0, plan.importFileCount())
            .mapToObj(index ->
                new GeneratedFile(
                    name + "/" + TestFiles.getImportPath(index),
                    drawingSizes.getOrDefault(index, TestFiles.drawFileSize(random)),
                    random.nextLong()))
            .toList());
  }

  private static String getBasePath(int index) {
    return BASE_DIRECTORY + "/" + TestFiles.getImportPath(index);
  }

  private static SplittableRandom createRandom(Plan plan, int roundNumber, int streamIndex) {
    return new SplittableRandom((plan.seed() << 32) + ((long) roundNumber << 16) + streamIndex);
  }
}
