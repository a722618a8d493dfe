package no.flette.testkit.simulator;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.device.DeviceApi;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.Violation.Invariant;

/**
 * Runs several {@link Race}s at once, each in its own directory, under faults that lose no data.
 */
final class RaceRunner {
  private static final int MAX_RACE_COUNT = 5;
  private static final int MAX_FAULT_COUNT = 5;
  private static final String TRASH_DIRECTORY = ".Trash-1000/files/" + ScriptedPhase.DIRECTORY;

  private final RunContext context;
  private final ScriptedPhase phase;
  private final FaultInjector faults;
  private final Map<String, Race> racesByDirectory = new LinkedHashMap<>();

  RaceRunner(RunContext context, ScriptedPhase phase, FaultInjector faults) {
    this.context = context;
    this.phase = phase;
    this.faults = faults;
  }

  void runRaces() throws IOException {
    for (int index = context.random.nextInt(MAX_RACE_COUNT); index >= 0; index--) {
      Race race = context.chooseElement(Race.ALL);
      if (!canRun(race)) {
        continue;
      } else if (race.needsInodeNumbers() && !canIdentifyChangedFile()) {
        race = race.allowEditAtOldName();
      }
      String directory = ScriptedPhase.getPath("race-" + index);
      racesByDirectory.put(directory, race);
      for (String step : race.setupSteps().split("; ", -1)) {
        runStep(directory, step);
      }
    }
    context.awaitSynced();
    for (Map.Entry<String, Race> race : racesByDirectory.entrySet()) {
      if (race.getValue().needsInodeNumbers() && lacksGeneration(race.getKey() + "/D/a.dwg")) {
        race.setValue(race.getValue().allowEditAtOldName());
      }
    }
    phase.actors.forEach(actor -> actor.device.setIsolated(true));
    Duration duration = scheduleSteps();
    for (Workstation actor : phase.actors) {
      context.scheduleAction(
          duration.plus(context.sampleDuration(0.001, 3)), () -> actor.device.setIsolated(false));
    }
    duration = duration.plusSeconds(3);
    for (int count = context.random.nextInt(MAX_FAULT_COUNT + 1); count > 0; count--) {
      context.scheduleAction(
          Duration.ofNanos(context.random.nextLong(duration.toNanos())),
          faults::injectDelayingFault);
    }
    context.runChecked(duration, this::checkFlags);
    faults.healAll();
    context.waitUntilPasses(this::checkOutcomes, this::checkFlags);
    context.awaitSynced();
    context.waitUntilPasses(this::checkOutcomes, this::checkFlags);
  }

  /** Returns the time of the last step. A device may or may not scan between two steps. */
  private Duration scheduleSteps() {
    Duration longest = Duration.ZERO;
    for (Map.Entry<String, Race> race : racesByDirectory.entrySet()) {
      Duration delay = Duration.ZERO;
      for (String step : race.getValue().steps().split("; ", -1)) {
        delay = delay.plus(context.sampleDuration(0.001, 3));
        context.scheduleAction(delay, () -> runStep(race.getKey(), step));
      }
      longest = delay.compareTo(longest) > 0 ? delay : longest;
    }
    return longest;
  }

  private void runStep(String directory, String step) throws IOException {
    List<String> words = List.of(step.split(" ", -1));
    Workstation actor = phase.actors.get(Integer.parseInt(words.getFirst()));
    context.world.traceMessage(actor.name + " runs '" + step + "' in " + directory);
    String path = directory + "/" + words.get(2);
    String otherPath = directory + "/" + words.get(Math.min(3, words.size() - 1));
    String text = padText(directory, words.getLast());
    actor.runStep(() -> runCommand(actor, words.get(1), path, otherPath, text));
  }

  /**
   * Without inode numbers, only the size tells a file from its twin in another race, or reveals a
   * swap that no watcher saw. Otherwise all files have the same size and often the same time.
   */
  private String padText(String directory, String text) throws IOException {
    if (hasInodeNumbers(0) && hasInodeNumbers(1) && hasInodeNumbers(2)) {
      return text;
    }
    int raceIndex = List.copyOf(racesByDirectory.keySet()).indexOf(directory);
    boolean isOverwritten =
        text.equals("b")
            && Objects.requireNonNull(racesByDirectory.get(directory)).movesFileOverAnother();
    return text + " ".repeat(2 * raceIndex + (isOverwritten ? 1 : 0));
  }

  private boolean hasInodeNumbers(int actorIndex) throws IOException {
    return Objects.requireNonNull(phase.actors.get(actorIndex).disk.statPath("")).inode() != 0;
  }

  private void runCommand(
      Workstation actor, String command, String path, String otherPath, String text)
      throws IOException {
    SimulatedDisk disk = actor.disk;
    String temporaryPath = path + WorkingCopyReader.TEMPORARY_SUFFIX;
    switch (command) {
      case "write" -> actor.device.writeText(path, text);
      case "save" -> {
        actor.device.writeText(temporaryPath, text);
        disk.renameReplacing(temporaryPath, path);
      }
      case "touch" -> actor.editor.touchFile(path);
      case "mv" -> disk.renamePath(path, otherPath);
      case "rm" -> disk.deleteRecursively(path);
      case "rm-copies" -> {
        for (String file : actor.device.listEntries().keySet()) {
          if (!file.equals(path) && WorkingCopyReader.removeCopyMarkers(file).equals(path)) {
            disk.deleteFile(file);
          }
        }
      }
      case "rotate" -> {
        disk.renameReplacing(path, otherPath);
        actor.device.writeText(path, text);
      }
      case "swap" -> {
        disk.renamePath(path, temporaryPath);
        disk.renamePath(otherPath, path);
        disk.renamePath(temporaryPath, otherPath);
      }
      case "trash" -> {
        disk.createDirectories(TRASH_DIRECTORY);
        disk.renamePath(path, TRASH_DIRECTORY + "/" + context.contents.allocateId());
      }
      default -> throw new IllegalArgumentException("unknown race command '" + command + "'");
    }
  }

  /** Without inode numbers and exact birth times, nothing identifies a renamed and edited file. */
  private boolean canIdentifyChangedFile() throws IOException {
    return hasInodeNumbers(0) && !phase.actors.getFirst().hasCoarseTimestamps;
  }

  /** A birth time that falls on a whole second looks like one of a coarse file system. */
  private boolean lacksGeneration(String path) throws IOException {
    return FileStat.computeGeneration(phase.actors.getFirst().disk.readBirthNanos(path)) == 0;
  }

  /** Clones have one device name, so both keep the same side of a conflict. */
  private boolean canRun(Race race) {
    SimulatedDevice first = phase.actors.get(0).device;
    return !race.steps().contains("rm-copies")
        || !first.getDeviceName().equals(phase.actors.get(1).device.getDeviceName());
  }

  private void checkFlags() {
    for (Workstation actor : phase.actors) {
      if (actor.device.isRunning()) {
        racesByDirectory.forEach(
            (directory, race) -> race.checkFlags(actor.name, listFlaggedPaths(actor, directory)));
      }
    }
  }

  private void checkOutcomes() throws IOException {
    phase.releaseSavesOfClones();
    for (Workstation actor : phase.actors) {
      actor.checks.checkIdle();
      for (Map.Entry<String, Race> race : racesByDirectory.entrySet()) {
        String directory = race.getKey();
        ShownTree tree = ShownTree.readTree(actor.device, directory);
        allowReleasedSaves(race.getValue(), directory)
            .checkOutcome(actor.name, tree, listFlaggedPaths(actor, directory));
        if (!tree.toString()
            .equals(ShownTree.readTree(phase.actors.getFirst().device, directory).toString())) {
          throw new Violation(Invariant.P5_VISIBLE, "the devices disagree on " + directory);
        }
      }
    }
  }

  private Race allowReleasedSaves(Race race, String directory) {
    for (int actorIndex = 0; actorIndex < ScriptedPhase.ACTOR_COUNT; actorIndex++) {
      for (String path : phase.actors.get(actorIndex).releasedPaths) {
        if (path.startsWith(directory + "/")) {
          race = race.allowReleasedSave(actorIndex, path.substring(directory.length() + 1));
        }
      }
    }
    return race;
  }

  private static List<String> listFlaggedPaths(Workstation actor, String directory) {
    return actor.device.listConflicts().stream()
        .map(DeviceApi.Conflict::path)
        .filter(path -> path.startsWith(directory + "/"))
        .map(path -> path.substring(directory.length() + 1))
        .sorted()
        .toList();
  }
}
