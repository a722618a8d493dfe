package no.flette.bench.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import no.flette.bench.scale.HostRecord.DeviceRecord;
import no.flette.bench.scale.Workload.Save;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScaleWorkloadTest {
  private static final Plan PLAN =
      new Plan(
          Scenario.S8,
          1,
          17,
          5,
          6,
          20,
          10,
          0,
          20,
          3000,
          7000,
          List.of("s"),
          List.of("a", "b", "c"));
  private static final Round ROUND = new Round(1, PLAN.deviceCount(), Round.Fault.KILL);

  private final Workload workload = new Workload(PLAN, ROUND);

  @Test
  void expectedFilesDoNotDependOnTheOnlineDevices() {
    Workload small = new Workload(PLAN, new Round(2, 3, Round.Fault.KILL));
    Workload large = new Workload(PLAN, new Round(2, 5, Round.Fault.SUSPEND));

    assertThat(small.computeExpectedFiles(0))
        .isEqualTo(large.computeExpectedFiles(0))
        .isNotEqualTo(workload.computeExpectedFiles(0));
    assertThat(small.listSaves()).allMatch(save -> small.getWriter(save) < 3);
  }

  @Test
  void supersededSaveArrivesWithItsSuccessor(@TempDir Path root) throws IOException {
    List<Save> saves = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      saves.add(new Save(index, index, 0, new GeneratedFile("file", 16 + index, index)));
    }
    ArrivalTracker tracker = new ArrivalTracker(saves, _ -> root, () -> 10);
    new GeneratedFile("file", 16, -1).writeTo(root);
    tracker.pollFiles();
    assertThat(tracker.getArrivalMicros()).isEmpty();

    saves.get(1).file().writeTo(root);
    tracker.pollFiles();

    assertThat(tracker.getArrivalMicros()).isEqualTo(Map.of(0, 10L, 1, 10L));
    assertThat(tracker.isComplete()).isFalse();
  }

  @Test
  void verifierFindsChangedMissingAndExtraFiles(@TempDir Path root) throws IOException {
    Map<String, GeneratedFile> expected = workload.computeExpectedFiles(0);
    for (GeneratedFile file : expected.values()) {
      file.writeTo(root);
    }
    TreeVerifier.verifyTree(root, expected, Set.of());
    List<GeneratedFile> files = List.copyOf(expected.values());

    new GeneratedFile(files.get(0).path(), files.get(0).size(), -1).writeTo(root);
    Files.delete(root.resolve(files.get(1).path()));
    Files.writeString(root.resolve("extra"), "");

    assertThatThrownBy(() -> TreeVerifier.verifyTree(root, expected, Set.of()))
        .hasMessageContaining("differs at 3 paths");
  }

  @Test
  void reportTimesTheSlowestReaderAndRejectsAMissOfP5() throws IOException {
    RoundReport report = new RoundReport(workload, List.of(createRecord(40_000)));

    assertThat(report.computeLatencyMillis(Phase.STEADY, 100)).isEqualTo(40);
    assertThatThrownBy(
            () -> new RoundReport(workload, List.of(createRecord(61_000_000))).requireValid())
        .hasMessageContaining("P5 is missed");
  }

  @Test
  void returningDevicesAreTimedSeparatelyFromTheirReturn() throws IOException {
    Plan plan =
        new Plan(
            Scenario.F1,
            1,
            30,
            130,
            15,
            20,
            100,
            1000,
            2,
            60_000,
            7000,
            List.of("s"),
            List.of("a"));
    Workload firm = new Workload(plan, new Round(1, 130, Round.Fault.KILL));
    long leaveMicros = Phase.FAULT.getStartMicros(plan);
    long returnMicros = Phase.RETURN.getStartMicros(plan);
    HostRecord record =
        createRecord(
            firm,
            List.of("other bytes"),
            (save, device) ->
                save.timeMicros() >= leaveMicros
                        && (firm.isReturning(device) || firm.isReturning(firm.getWriter(save)))
                    ? Math.max(save.timeMicros(), returnMicros) + 5_000_000
                    : save.timeMicros() + 1000);

    RoundReport report = new RoundReport(firm, List.of(record));

    assertThat(IntStream.range(0, 130).filter(firm::isReturning)).hasSize(20);
    assertThat(report.formatLines())
        .anyMatch(line -> line.matches("  returning devices: .* p50_ms=5000 .* max_ms=5000 .*"))
        .anyMatch(line -> line.matches("  during the faults: .* max_ms=1 .*"));
    assertThatThrownBy(report::requireValid).hasMessage("a: other bytes");
  }

  @Test
  void clockOffsetIsWithinHalfOfTheRoundTrip() {
    SharedClock.Estimate estimate = SharedClock.Estimate.fromProbe(1000, 51_100, 1400);

    assertThat(estimate.offsetMicros()).isEqualTo(49_900);
    assertThat(estimate.getErrorBoundMicros(1400)).isEqualTo(200);
  }

  @Test
  void simulationCountsTenPreparesPerSave() throws IOException {
    List<String> lines = new CostSimulation(PLAN).measureCosts(CostSimulation.Failure.NONE);

    assertThat(lines).anyMatch(line -> line.matches(" *prepare: messages_per_save=(19|20)\\b.*"));
  }

  /** Device 0 sees each save after {@code slowMicros}, and the others after 1 ms. */
  private HostRecord createRecord(long slowMicros) {
    return createRecord(
        workload,
        List.of(),
        (save, device) -> save.timeMicros() + (device == 0 ? slowMicros : 1000));
  }

  private static HostRecord createRecord(
      Workload workload, List<String> failures, ToLongBiFunction<Save, Integer> getArrivalMicros) {
    Map<String, Long> transferMicros = new HashMap<>();
    workload
        .listTransfers()
        .forEach(transfer -> transferMicros.put(transfer.name(), transfer.timeMicros()));
    List<DeviceRecord> devices = new ArrayList<>();
    for (int device = 0; device < workload.getPlan().deviceCount(); device++) {
      Map<Integer, Long> closeMicros = new HashMap<>();
      Map<Integer, Long> arrivalMicros = new HashMap<>();
      for (Save save : workload.listSaves()) {
        closeMicros.put(save.index(), save.timeMicros());
        arrivalMicros.put(save.index(), getArrivalMicros.applyAsLong(save, device));
      }
      devices.add(new DeviceRecord(device, closeMicros, arrivalMicros, transferMicros, 0));
    }
    return new HostRecord("a", workload.getRound(), 0, 0, 0, failures, devices, List.of());
  }
}
