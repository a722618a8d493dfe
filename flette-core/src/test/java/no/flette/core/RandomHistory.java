package no.flette.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import no.flette.core.ModelFolder.Edit;
import no.flette.core.ModelFolder.Mutation;

/**
 * A seeded history of 3 to 6 devices, checked against {@link AncestryOracle} after each step. It
 * has multi-record segments, lagging working copies, skewed clocks, restarts, duplicate and
 * reordered delivery, and checkpoints that truncate the log.
 */
final class RandomHistory {
  enum Violation {
    LOST_VERSION,
    FALSE_CONFLICT_OR_RESURRECTION,
    WRONG_FINAL_STATE,
    PENDING_AFTER_FULL_DELIVERY
  }

  private static final int STEP_COUNT = 150;
  private static final int RECENT_SEGMENT_COUNT = 10;

  private final class Device {
    final ModelFolder folder = new ModelFolder(mutation);
    final Map<String, Set<Dot>> workingCopy = new HashMap<>();
    Dot nextDot = new Dot(random.nextLong(), 1);
  }

  private final Random random;
  private final Mutation mutation;
  private final List<String> paths;
  private final List<Device> devices = new ArrayList<>();
  private final List<CommittedSegment> log = new ArrayList<>();
  private final List<ModelFolder> checkpoints = new ArrayList<>();
  private final AncestryOracle oracle = new AncestryOracle();
  private final Set<Violation> violations = new TreeSet<>();

  /** Runs the steps. The devices have then merged different subsets of the log. */
  RandomHistory(long seed, Mutation mutation) {
    this.random = new Random(seed);
    this.mutation = mutation;
    this.paths = IntStream.range(0, random.nextInt(1, 5)).mapToObj(index -> "p" + index).toList();
    for (int count = random.nextInt(3, 7); count > 0; count--) {
      devices.add(new Device());
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      Device device = Fixtures.selectRandom(random, devices);
      runStep(device);
      checkPartialState(device.folder);
    }
  }

  List<ModelFolder> getFolders() {
    return devices.stream().map(device -> device.folder).toList();
  }

  /** Delivers everything to each device and to a new one, and returns all violations so far. */
  Set<Violation> finishAndGetViolations() {
    devices.add(new Device());
    Set<Dot> allDots = oracle.getAllDots();
    for (ModelFolder folder : getFolders()) {
      List<Runnable> deliveries = new ArrayList<>();
      log.forEach(segment -> deliveries.add(() -> folder.mergeSegment(segment)));
      checkpoints.forEach(checkpoint -> deliveries.add(() -> folder.mergeCheckpoint(checkpoint)));
      Collections.shuffle(deliveries, random);
      deliveries.forEach(Runnable::run);
      for (String path : paths) {
        if (!folder.getLiveDots(path).equals(oracle.findUnreplaced(path, allDots, allDots))
            || !folder
                .getHomeState(path)
                .live()
                .equals(devices.getFirst().folder.getHomeState(path).live())) {
          violations.add(Violation.WRONG_FINAL_STATE);
        }
        if (!folder.getKnowledge().containsAll(folder.getHomeState(path).pending())) {
          violations.add(Violation.PENDING_AFTER_FULL_DELIVERY);
        }
      }
    }
    return violations;
  }

  private void runStep(Device device) {
    int percentile = random.nextInt(100);
    if (percentile < 22) {
      commitRandomEdits(device);
    } else if (percentile < 64 && !log.isEmpty()) {
      int start = random.nextInt(4) == 0 ? 0 : Math.max(0, log.size() - RECENT_SEGMENT_COUNT);
      device.folder.mergeSegment(Fixtures.selectRandom(random, log.subList(start, log.size())));
    } else if (percentile < 91) {
      selectRandomPaths()
          .forEach(path -> device.workingCopy.put(path, device.folder.getLiveDots(path)));
    } else if (percentile < 93) {
      device.nextDot = new Dot(random.nextLong(), 1);
    } else if (percentile < 96) {
      checkpoints.add(device.folder.createCheckpoint());
      log.removeIf(entry -> device.folder.getKnowledge().containsAll(entry.segment().getDots()));
    } else if (!checkpoints.isEmpty()) {
      device.folder.mergeCheckpoint(Fixtures.selectRandom(random, checkpoints));
    }
  }

  private void commitRandomEdits(Device device) {
    Dot firstDot = device.nextDot;
    List<Edit> edits = new ArrayList<>();
    for (String path : selectRandomPaths()) {
      Dot dot = device.nextDot;
      device.nextDot = new Dot(dot.replicaId(), dot.counter() + 1);
      Set<Dot> onDisk = device.workingCopy.computeIfAbsent(path, _ -> new TreeSet<>());
      Set<Dot> base = new TreeSet<>(onDisk.stream().filter(_ -> random.nextInt(4) > 0).toList());
      boolean isDelete = !base.isEmpty() && random.nextInt(4) == 0;
      edits.add(new Edit(path, isDelete ? null : Fixtures.createFile(dot.toString()), base));
      oracle.addEdit(dot, edits.getLast());
      onDisk.removeAll(base);
      if (!isDelete) {
        onDisk.add(dot);
      }
    }
    log.add(device.folder.commitEdits(firstDot, edits, random.nextInt(1000)));
  }

  /**
   * With gaps, the live set has two bounds. It has each known version that no edit anywhere
   * replaced, and no version that a known edit replaced.
   */
  private void checkPartialState(ModelFolder folder) {
    Set<Dot> known = Fixtures.expandDots(folder.getKnowledge());
    for (String path : paths) {
      Set<Dot> live = folder.getLiveDots(path);
      if (!live.containsAll(oracle.findUnreplaced(path, known, oracle.getAllDots()))) {
        violations.add(Violation.LOST_VERSION);
      }
      if (!oracle.findUnreplaced(path, known, known).containsAll(live)
          || live.size() != folder.getHomeState(path).live().size()) {
        violations.add(Violation.FALSE_CONFLICT_OR_RESURRECTION);
      }
    }
  }

  private List<String> selectRandomPaths() {
    List<String> shuffled = new ArrayList<>(paths);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, 1 + random.nextInt(paths.size()));
  }
}
