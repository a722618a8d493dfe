package no.flette.testkit.simulator;

import static no.flette.testkit.simulator.OracleTest.assertViolation;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.Set;
import no.flette.testkit.simulator.Violation.Invariant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks after which steps of one machine a colleague's overwritten version may be shown. */
class UnobservedSavesTest {
  private static final VersionKey ORIGINAL = new VersionKey("a.dwg", 1);
  private static final VersionKey INSTALLED = new VersionKey("a.dwg", 2);
  private static final VersionKey SAVED = new VersionKey("a.dwg", 3);
  private static final VersionKey DELETED = new VersionKey("a.dwg", Write.NO_CONTENT);

  private final History history = new History(() -> 0);
  private List<VersionKey> shown = List.of(ORIGINAL);
  private Runnable deliverLoad = () -> {};
  private boolean isRunning = true;
  private long acknowledgedSequence;

  @ParameterizedTest
  @CsvSource({
    "load install stop save, false, true",
    "load install stop save, true, true",
    "install stop save, false, false",
    "install load stop save, false, false",
    "load install save, false, false",
    "load install stop start save, false, false",
    "load install save stop, false, true",
    "load install save publish stop, false, false",
    "load install delete stop start save, false, true",
    "load install delete wait stop save, false, false",
    "load install stop delete, false, false",
    "load install stop load save, false, true",
    "load install stop load save, true, false",
    "load install load stop start save, false, true",
    "load install load wait stop save, false, true",
    "load install load deliver wait stop save, false, false",
    "load install save load, true, true",
    "load install save load, false, false",
    "load install save publish load, true, false",
    "load install load save, false, false"
  })
  void overwrittenVersionMayRemainOnlyIfAStaleSaveHasTheSameEvidence(
      String steps, boolean hasAccessTimes, boolean isAccepted) {
    UnobservedSaves saves = new UnobservedSaves(history, hasAccessTimes);
    history.addWrite("a", ORIGINAL, List.of());
    for (String step : steps.split(" ", -1)) {
      runStep(saves, step);
    }
    Oracle oracle = new Oracle(history);
    oracle.checkConverged("a", Set.copyOf(shown), _ -> true);
    Set<VersionKey> conflict = shown.isEmpty() ? Set.of(INSTALLED) : Set.of(INSTALLED, SAVED);
    Runnable check = () -> oracle.checkConverged("a", conflict, _ -> true);
    if (isAccepted) {
      assertThatCode(check::run).doesNotThrowAnyException();
    } else {
      assertViolation(Invariant.P2_REPLACED, check);
    }
  }

  private void runStep(UnobservedSaves saves, String step) {
    switch (step) {
      case "load" -> deliverLoad = saves.recordLoad(shown.getFirst(), isRunning);
      case "deliver" -> deliverLoad.run();
      case "install" -> addWrite("b", INSTALLED);
      case "save" -> saves.recordWrite(addWrite("a", SAVED), isRunning);
      case "delete" -> saves.recordWrite(addWrite("a", DELETED), isRunning);
      case "publish" -> history.getWrites().getLast().publishedSequence = history.advanceSequence();
      case "wait" -> {
        history.acknowledgeOperations("a", _ -> true);
        acknowledgedSequence = history.advanceSequence();
      }
      case "stop" -> {
        isRunning = false;
        saves.recordExit(acknowledgedSequence);
      }
      case "start" -> isRunning = true;
      default -> throw new IllegalArgumentException("unknown step " + step);
    }
  }

  private Write addWrite(String machine, VersionKey key) {
    Write write = history.addWrite(machine, key, shown);
    shown = write.isDelete() ? List.of() : List.of(key);
    return write;
  }
}
