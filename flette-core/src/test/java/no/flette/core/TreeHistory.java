package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A seeded history of {@link TreeDevice}s, checked by {@link TreeOracle}. */
final class TreeHistory {
  private static final int STEP_COUNT = 160;
  private static final int ALL = Integer.MAX_VALUE;

  private final Random random;
  private final ModelFolder.Mutation mutation;
  private final TreeOracle oracle = new TreeOracle();
  private final List<TreeDevice> devices = new ArrayList<>();
  private final List<ModelFolder> checkpoints = new ArrayList<>(List.of(new ModelFolder()));
  private final List<CommittedSegment> allSegments = new ArrayList<>();

  /** The segments that no checkpoint has truncated. */
  private final List<CommittedSegment> log = new ArrayList<>();

  private int phaseStartIndex;

  TreeHistory(long seed) {
    this(seed, ModelFolder.Mutation.NONE);
  }

  /** Starts with {@code D/ D/a=a0 D/b=b0}, in translated old records if {@code seed} is odd. */
  TreeHistory(long seed, ModelFolder.Mutation mutation) {
    this.mutation = mutation;
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    if (seed % 2 == 0) {
      TreeDevice device = new TreeDevice(-1, random);
      runCommands(device, "mkdir D/; save D/a a0; save D/b b0");
      addSegments(device.publishQueue(ALL, 1));
    } else {
      addLegacyRecord("D", new Item.Directory());
      addLegacyRecord("D/a", Fixtures.createFile("a0"));
      addLegacyRecord("D/b", Fixtures.createFile("b0"));
    }
  }

  List<CommittedSegment> listSegments() {
    return allSegments;
  }

  /** Runs {@code script}, whose syntax is in {@code tree-outcomes.txt}, and returns the outcome. */
  String runScript(String script) {
    runPhases(script);
    checkpoints.add(replaySegments(sampleHalf(log)));
    ModelFolder reader = new ModelFolder();
    for (Runnable delivery : listDeliveries(reader)) {
      delivery.run();
      if (!script.contains("|")) {
        assertThat(reader.getShownTree().formatEntries())
            .as("conflict during a gap")
            .doesNotContain(",");
      }
    }
    oracle.checkFinalTree(reader.getShownTree());
    return reader.getShownTree().formatEntries();
  }

  /**
   * Returns what a reader shows that has only the last record of the last phase of {@code script}.
   */
  String runScriptWithGap(String script) {
    runPhases(script);
    ModelFolder reader = new ModelFolder(mutation);
    log.subList(0, phaseStartIndex).forEach(reader::mergeSegment);
    ModelFolder checkpointReader = reader.createCheckpoint();
    reader.mergeSegment(log.getLast());
    checkpointReader.mergeCheckpoint(reader.createCheckpoint());
    assertThat(checkpointReader.getShownTree().listEntries())
        .as("tree after a checkpoint with the same gap")
        .isEqualTo(reader.getShownTree().listEntries());
    return reader.getShownTree().formatEntries();
  }

  /**
   * Runs random commands on 3 to 6 devices, with offline queues, partial installs, gaps,
   * duplicates, checkpoints that truncate the log, and lost indexes.
   */
  void runRandomSteps() {
    addDevices(random.nextInt(3, 7));
    devices.forEach(device -> receiveSegments(device, true));
    double syncProbability = Fixtures.selectRandom(random, List.of(0.1, 0.5, 0.9));
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(Fixtures.selectRandom(random, devices), step, syncProbability);
    }
    devices.forEach(device -> addSegments(device.publishQueue(ALL, 1)));
    ModelFolder expected = replaySegments(allSegments);
    oracle.checkPartialState(expected);
    oracle.checkFinalTree(expected.getShownTree());
    addDevices(1);
    for (TreeDevice device : devices) {
      listDeliveries(device.getIndex()).forEach(Runnable::run);
      device.installNodes(1);
      assertThat(device.getIndex().getCanonicalStates()).isEqualTo(expected.getCanonicalStates());
      assertThat(device.getRows().listEntries()).isEqualTo(expected.getShownTree().listEntries());
    }
    allSegments.forEach(TreeHistory::checkSelfContainedSave);
    checkEmptyFinalState(devices.getLast());
  }

  void runPhases(String script) {
    addDevices(3);
    for (String phase : script.split(">", -1)) {
      phaseStartIndex = log.size();
      String[] commands = phase.split("\\|", -1);
      for (int index = 0; index < commands.length; index++) {
        TreeDevice device = devices.get(index);
        log.subList(0, log.size() - (commands[index].contains("~") ? 1 : 0))
            .forEach(device.getIndex()::mergeSegment);
        device.installNodes(1);
        runCommands(device, commands[index].replace("~", ""));
      }
      publishInterleaved();
    }
  }

  private void runStep(TreeDevice device, int step, double syncProbability) {
    ModelFolder index = device.getIndex();
    Predicate<CommittedSegment> isMerged =
        committed -> index.getKnowledge().containsAll(committed.segment().getDots());
    double draw = random.nextDouble();
    if (draw < 0.33) {
      String content = random.nextDouble() < 0.85 ? "v" + step : "equal";
      oracle.runCommand(device, TreeCommand.drawCommand(random, device.getRows(), content));
    } else if (draw < 0.58) {
      int maxCount = Fixtures.selectRandom(random, List.of(1, 3, ALL, ALL));
      addSegments(device.publishQueue(maxCount, Fixtures.selectRandom(random, List.of(1, 1, 4))));
    } else if (draw < 0.92) {
      receiveSegments(device, random.nextDouble() < syncProbability);
    } else if (draw < 0.95) {
      checkpoints.add(index.createCheckpoint());
      log.removeIf(isMerged);
    } else if (draw < 0.99) {
      index.mergeCheckpoint(Fixtures.selectRandom(random, checkpoints));
      ModelFolder replayed = replaySegments(allSegments.stream().filter(isMerged).toList());
      assertThat(index.getCanonicalStates())
          .as("state merge against log merge")
          .isEqualTo(replayed.getCanonicalStates());
    } else {
      device.dropIndex();
    }
  }

  private void receiveSegments(TreeDevice device, boolean isComplete) {
    if (isComplete) {
      checkpoints.forEach(device.getIndex()::mergeCheckpoint);
    }
    (isComplete ? log : sampleHalf(log)).forEach(device.getIndex()::mergeSegment);
    device.installNodes(isComplete ? 1 : 0.7);
    oracle.checkPartialState(device.getIndex());
  }

  /** Seals one operation at a time, after its device has merged a part of the others' records. */
  private void publishInterleaved() {
    while (devices.stream().anyMatch(TreeDevice::hasQueuedOperations)) {
      TreeDevice writer =
          Fixtures.selectRandom(
              random, devices.stream().filter(TreeDevice::hasQueuedOperations).toList());
      if (random.nextDouble() < 0.3) {
        log.forEach(writer.getIndex()::mergeSegment);
      } else {
        writer.getIndex().mergeCheckpoint(Fixtures.selectRandom(random, devices).getIndex());
      }
      addSegments(writer.publishQueue(1, 1));
    }
  }

  /** P1: a SAVE is shown at its path without any other record. */
  private static void checkSelfContainedSave(CommittedSegment committed) {
    List<LogRecord> records = committed.segment().records();
    if (records.size() == 1 && records.getFirst().change() instanceof Change.Save) {
      assertThat(replaySegments(List.of(committed)).getProjection().listPaths())
          .contains(records.getFirst().getWrittenPath());
    }
  }

  /** Only the knowledge remains after a collection and the delete of all paths. */
  private void checkEmptyFinalState(TreeDevice device) {
    Map<String, ShownTree.Entry> entries = device.getRows().listEntries();
    device.collectHiddenNodes();
    assertThat(ShownTree.ofProjection(device.projectApplied()).listEntries())
        .as("tree after a collection")
        .isEqualTo(entries);
    entries.keySet().stream()
        .filter(path -> !ShownTree.toPathKey(path).contains("/"))
        .forEach(path -> runCommands(device, "rm " + path));
    device.publishQueue(ALL, 1);
    device.collectHiddenNodes();
    device.publishQueue(ALL, 1);
    assertThat(device.getIndex().getCanonicalStates()).as("state of an empty tree").isEmpty();
  }

  private void addDevices(int deviceCount) {
    for (int index = 0; index < deviceCount; index++) {
      devices.add(new TreeDevice(devices.size() + 1, random, mutation));
    }
  }

  private void runCommands(TreeDevice device, String commands) {
    Stream.of(commands.split(";", -1))
        .filter(command -> !command.isBlank())
        .forEach(command -> oracle.runCommand(device, TreeCommand.parseCommand(command)));
  }

  private void addSegments(List<CommittedSegment> segments) {
    log.addAll(segments);
    allSegments.addAll(segments);
  }

  private void addLegacyRecord(String path, Item item) {
    Dot dot = new Dot(-1, log.size() + 1);
    FileId node =
        item instanceof Item.Directory ? FileId.ofLegacyDirectory(path) : new FileId(path, dot);
    NodeOperation save = Fixtures.createOperation(node, item, DotSet.EMPTY, 0);
    CommittedSegment committed = new ModelFolder().commitOperations(dot, List.of(save));
    oracle.addSave(new SegmentMerge(committed, DotSet.EMPTY).getLiveRecord(0), Set.of(), Set.of());
    addSegments(List.of(committed));
  }

  /** Returns the merges of the whole log and all checkpoints into {@code folder}, shuffled. */
  private List<Runnable> listDeliveries(ModelFolder folder) {
    List<Runnable> deliveries = new ArrayList<>();
    log.forEach(segment -> deliveries.add(() -> folder.mergeSegment(segment)));
    checkpoints.forEach(checkpoint -> deliveries.add(() -> folder.mergeCheckpoint(checkpoint)));
    Collections.shuffle(deliveries, random);
    return deliveries;
  }

  private List<CommittedSegment> sampleHalf(List<CommittedSegment> segments) {
    List<CommittedSegment> shuffled = new ArrayList<>(segments);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, segments.size() / 2);
  }

  private static ModelFolder replaySegments(List<CommittedSegment> segments) {
    ModelFolder folder = new ModelFolder();
    segments.forEach(folder::mergeSegment);
    return folder;
  }
}
