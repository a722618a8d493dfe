package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.testkit.simulator.SimulatedDevice;

/** The actions that the scenarios of queued changes share. */
abstract class BaseSpoolScenarioTest extends BaseHistoryScenarioTest {
  /** Exceeds the capture delay of a save, and of a single delete or rename. */
  static final int SETTLE_SECONDS = 5;

  static final List<String> SAVES = List.of("save 1", "save 2", "save 3");

  /** Which of the two devices are offline, and the order of their reconnection. */
  enum Schedule {
    ALPHA_OFFLINE,
    BETA_OFFLINE,
    ALPHA_RETURNS_FIRST,
    BETA_RETURNS_FIRST
  }

  /** Saves each of {@code texts} at {@code path}, and lets each save settle. */
  final void saveTexts(SimulatedDevice device, String path, List<String> texts) throws IOException {
    for (String text : texts) {
      device.writeText(path, text);
      runFor(SETTLE_SECONDS);
    }
  }

  /** Returns the contents of the versions at and below {@code path}, oldest first. */
  final List<String> readHistoryTexts(String path) throws IOException {
    List<String> texts = new ArrayList<>();
    for (HistoryEntry entry : listVersions(gamma, path).reversed()) {
      if (entry.kind().equals("file")) {
        texts.add(new String(readVersion(gamma, entry), UTF_8));
      }
    }
    return texts;
  }

  final void disconnectDevices(Schedule schedule) throws IOException {
    runFor(SETTLE_SECONDS);
    setPaused(alpha, schedule != Schedule.BETA_OFFLINE);
    setPaused(beta, schedule != Schedule.ALPHA_OFFLINE);
  }

  final void reconnectDevices(Schedule schedule) throws IOException {
    setPaused(schedule == Schedule.ALPHA_RETURNS_FIRST ? alpha : beta, false);
    runFor(30);
    setPaused(alpha, false);
    setPaused(beta, false);
    syncAfterDelay();
  }
}
