package no.flette.bench.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import no.flette.bench.scale.HostRecord.DeviceRecord;
import no.flette.bench.scale.Workload.Save;
import no.flette.bench.scale.Workload.Transfer;
import no.flette.bench.workload.FileStamp;

/** Acts as the user of one device for a round, and verifies the device afterwards. */
final class DeviceDriver {
  private static final Duration SAVE_POLL_INTERVAL = Duration.ofMillis(1);

  /** Keeps the polling of a backlog to a small part of a core. */
  private static final int FILES_PER_POLL_INTERVAL = 25;

  private static final Duration TRANSFER_POLL_INTERVAL = Duration.ofMillis(50);
  private static final String PROBE_DIRECTORY = "probe";
  private static final String EDITED_NAME = "edited.txt";
  private static final String DELETED_NAME = "deleted.txt";

  private final Host host;
  private final Plan plan;
  private final Workload workload;
  private final SharedClock clock;
  private final int device;
  private final List<Integer> folders;
  private final ArrivalTracker arrivals;
  private final Map<Integer, Long> closeMicros = new ConcurrentHashMap<>();
  private final Map<String, Long> transferMicros = new ConcurrentHashMap<>();
  private volatile long reconnectMicros;

  DeviceDriver(Host host, Workload workload, SharedClock clock, int device) {
    this.host = host;
    this.plan = host.plan();
    this.workload = workload;
    this.clock = clock;
    this.device = device;
    this.folders = plan.listFolders(device);
    this.arrivals =
        new ArrivalTracker(
            workload.listSaves().stream()
                .filter(save -> folders.contains(save.folder()) && !isWriter(save))
                .toList(),
            this::getRoot,
            clock::getMicros);
  }

  /** Returns the concurrent activities of the round. */
  List<Task> listTasks() {
    List<Task> tasks = new ArrayList<>(List.of(this::writeSaves, this::trackArrivals));
    tasks.add(this::createProbes);
    tasks.add(plan.scenario() == Scenario.F1 ? this::leaveAndReturn : this::reconnectDevice);
    for (Transfer transfer : workload.listTransfers()) {
      if (folders.contains(transfer.folder())) {
        tasks.add(() -> runTransfer(transfer));
      }
    }
    return tasks;
  }

  /** Checks every byte and conflict flag. Each round adds one real conflict to each folder. */
  void verifyDevice() throws IOException {
    host.waitUntilSynced(device);
    int roundNumber = workload.getRound().number();
    for (int folder : folders) {
      TreeVerifier.verifyTree(
          getRoot(folder),
          workload.computeExpectedFiles(folder),
          Set.of(".flette", PROBE_DIRECTORY));
      verifyProbe(folder);
      long conflictCount = host.getFolderStatus(device, folder).conflictCount();
      if (conflictCount != roundNumber) {
        throw new IOException(
            "%s has %d conflicts, expected %d"
                .formatted(getRoot(folder), conflictCount, roundNumber));
      }
    }
  }

  DeviceRecord toRecord() {
    return new DeviceRecord(
        device, closeMicros, arrivals.getArrivalMicros(), transferMicros, reconnectMicros);
  }

  private void writeSaves() throws IOException, InterruptedException {
    for (Save save : workload.listSaves().stream().filter(this::isWriter).toList()) {
      clock.sleepUntil(save.timeMicros());
      save.file().writeTo(getRoot(save.folder()));
      closeMicros.put(save.index(), clock.getMicros());
    }
  }

  private void trackArrivals() throws IOException, InterruptedException {
    while (!arrivals.isComplete()) {
      sleepBeforePoll(
          SAVE_POLL_INTERVAL.multipliedBy(
              1L + arrivals.getPendingFileCount() / FILES_PER_POLL_INTERVAL),
          "saves");
      clock.sleepUntil(arrivals.getNextPollMicros());
      arrivals.pollFiles();
    }
  }

  private void runTransfer(Transfer transfer) throws IOException, InterruptedException {
    Path root = getRoot(transfer.folder());
    clock.sleepUntil(transfer.timeMicros());
    for (GeneratedFile file : transfer.files()) {
      if (device == workload.getWriter(transfer)) {
        file.writeTo(root);
      }
      while (FileStamp.findStamp(root, file.path())
          .filter(stamp -> stamp.size() == file.size())
          .isEmpty()) {
        sleepBeforePoll(TRANSFER_POLL_INTERVAL, file.path());
      }
    }
    transferMicros.put(transfer.name(), clock.getMicros());
  }

  private void reconnectDevice() throws IOException, InterruptedException {
    clock.sleepUntil(Phase.RECONNECT.getStartMicros(plan));
    host.getClient(device).setPaused(true);
    changeProbes();
    clock.sleepUntil(Phase.RECONNECT.getEventMicros(plan));
    host.getClient(device).setPaused(false);
    host.waitUntilSynced(device);
    reconnectMicros = clock.getMicros();
  }

  /** The user of a returning device keeps saving while its daemon is off. */
  private void leaveAndReturn() throws IOException, InterruptedException {
    clock.sleepUntil(Phase.FAULT.getStartMicros(plan));
    if (workload.isReturning(device)) {
      host.stopNodes(List.of(host.getDevice(device)));
    }
    clock.sleepUntil(Phase.FAULT.getEventMicros(plan));
    changeProbes();
    if (workload.isReturning(device)) {
      clock.sleepUntil(Phase.RETURN.getStartMicros(plan));
      Host.startNodes(List.of(host.getDevice(device)));
      host.waitUntilSynced(device);
      reconnectMicros = clock.getMicros();
    }
  }

  private void createProbes() throws IOException, InterruptedException {
    clock.sleepUntil(0);
    if (device == 0) {
      for (int folder : folders) {
        Files.writeString(Files.createDirectories(getProbe(folder)).resolve(DELETED_NAME), "old");
      }
    }
  }

  /** Two devices per folder that cannot sync now edit one file, and device 0 deletes another. */
  private void changeProbes() throws IOException {
    for (int folder : folders) {
      if (listProbeEditors(folder).contains(device)) {
        Files.writeString(
            Files.createDirectories(getProbe(folder)).resolve(EDITED_NAME), "edit " + device);
      }
      if (device == 0) {
        Files.delete(getProbe(folder).resolve(DELETED_NAME));
      }
    }
  }

  private void verifyProbe(int folder) throws IOException {
    List<String> expected =
        listProbeEditors(folder).stream().map(editor -> "edit " + editor).sorted().toList();
    List<String> contents = new ArrayList<>();
    try (Stream<Path> files = Files.list(getProbe(folder))) {
      for (Path file : files.toList()) {
        contents.add(Files.readString(file));
      }
    }
    if (!contents.stream().sorted().toList().equals(expected)) {
      throw new IOException(
          "%s has the contents %s, expected %s".formatted(getProbe(folder), contents, expected));
    }
  }

  private void sleepBeforePoll(Duration interval, String awaited)
      throws IOException, InterruptedException {
    if (clock.getMicros() > plan.getRoundMicros() + host.timeout().toMillis() * 1000) {
      throw new IOException(
          "device %d lacks %s %s after the round".formatted(device, awaited, host.timeout()));
    }
    Thread.sleep(interval);
  }

  private List<Integer> listProbeEditors(int folder) {
    return List.of(0, workload.listDevices(folder).getLast());
  }

  private boolean isWriter(Save save) {
    return workload.getWriter(save) == device;
  }

  private Path getProbe(int folder) {
    return getRoot(folder).resolve(PROBE_DIRECTORY, "round-" + workload.getRound().number());
  }

  private Path getRoot(int folder) {
    return host.getRoot(device, folder);
  }
}
