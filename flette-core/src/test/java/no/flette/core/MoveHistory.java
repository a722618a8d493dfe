package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs user operations on several devices, and checks the result against an oracle that knows only
 * those operations. A content is a unique label, and a document is a content with all its edits.
 */
final class MoveHistory {
  private final Random random;
  private final List<MoveDevice> devices = new ArrayList<>();
  private final List<CommittedSegment> log = new ArrayList<>();
  private final List<CommittedSegment> history = new ArrayList<>();
  private final List<MoveDevice> checkpoints = new ArrayList<>();
  private final Map<Hash, String> labelsByHash = new HashMap<>();
  private final Map<String, String> documentsByLabel = new HashMap<>();
  private final Set<String> documentNames = new HashSet<>();
  private final Set<String> replacedLabels = new HashSet<>();
  private final Set<String> movedDocuments = new HashSet<>();
  private final Set<String> deletedDocuments = new HashSet<>();

  MoveHistory(int deviceCount, long seed, MoveDevice.Mutation mutation) {
    random = new Random(new SplittableRandom(seed).nextLong());
    for (int index = 0; index < deviceCount; index++) {
      devices.add(new MoveDevice(index, log, history, mutation));
    }
    Collections.shuffle(devices, random);
  }

  /** Runs steps like "0 mv D F; 1 write D/p.dwg v1". Each starts with a device index. */
  void runSteps(String steps) {
    for (String step : steps.split("; ", -1)) {
      String[] words = step.split(" ", -1);
      MoveDevice device = devices.get(Integer.parseInt(words[0]));
      switch (words[1]) {
        case "mkdir" -> device.writeItem(words[2], new Item.Directory());
        case "write" -> writeFile(device, words[2], words[3]);
        case "touch" -> device.touchFile(words[2], Long.parseLong(words[3]));
        case "rm" -> deleteTree(device, words[2]);
        case "rmVersion" -> {
          replacedLabels.add(words[3]);
          device.deleteVersion(words[2], listLabels(device, words[2]).indexOf(words[3]));
        }
        case "mv" -> moveTree(device, words[2], words[3]);
        case "sync" -> convergeDevices();
        case "merge" -> mergeRandomly(device, 1);
        case "mergeLast" -> device.mergeSegment(log.getLast());
        case "mergeState" -> device.mergeCheckpoint(devices.get(Integer.parseInt(words[2])));
        case "show" -> device.showVersions();
        case "install" -> device.installVersions();
        case "checkpoint" -> checkpoints.add(device.writeCheckpoint());
        case "expect" -> assertThat(describeTree(device)).isEqualTo(step.split(" ", 3)[2]);
        case "leave" -> devices.remove(device);
        case "crash" -> {
          log.removeLast();
          history.removeLast();
          devices.remove(device);
        }
        default -> throw new IllegalArgumentException(step);
      }
    }
  }

  /** Device 0 joins at the end, and the last device never returns. */
  void runRandomSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      int index = 1 + random.nextInt(devices.size() - 1);
      MoveDevice device = devices.get(index);
      double draw = random.nextDouble();
      if (draw < 0.5) {
        runSteps(index + " " + chooseOperation(device, step));
      } else if (draw < 0.95) {
        mergeRandomly(device, chooseElement(List.of(0.3, 0.7, 1.0)));
        if (random.nextDouble() < 0.7) {
          device.installVersions();
        }
      } else {
        checkpoints.add(device.writeCheckpoint());
      }
    }
    devices.removeLast();
  }

  /** Returns the files of the common tree, like "D/p.dwg=v1|v2 q.dwg=q@5", after checking it. */
  String checkConvergedTree() {
    convergeDevices();
    MoveDevice first = devices.getFirst();
    for (MoveDevice device : devices) {
      assertThat(device.getWorkingCopy()).isEqualTo(first.getWorkingCopy());
      assertThat(device.listOrphans()).isEmpty();
    }
    Map<String, String> pathsByDocument = new HashMap<>();
    Set<String> lostLabels = new HashSet<>(documentsByLabel.keySet());
    lostLabels.removeAll(replacedLabels);
    for (String path : first.getWorkingCopy().keySet()) {
      for (String label : listLabels(first, path)) {
        String document = documentsByLabel.get(label);
        lostLabels.remove(label);
        assertThat(pathsByDocument.computeIfAbsent(document, _ -> path))
            .as("path of %s", document)
            .isEqualTo(path);
        assertThat(documentNames).contains(document + "/" + PathKeys.getName(path));
        if (!movedDocuments.contains(document) || !deletedDocuments.contains(document)) {
          assertThat(replacedLabels).as("replaced versions").doesNotContain(label);
        }
      }
    }
    assertThat(lostLabels).as("lost versions").isEmpty();
    return describeTree(first);
  }

  private String chooseOperation(MoveDevice device, int step) {
    Set<String> paths = device.getWorkingCopy().keySet();
    List<String> files = paths.stream().filter(path -> path.contains(".")).toList();
    List<String> directories = paths.stream().filter(path -> !path.contains(".")).toList();
    String parent =
        directories.isEmpty() || random.nextInt(4) == 0 ? "" : chooseElement(directories);
    String newFile = PathKeys.joinPath(parent, random.nextInt(4) + ".dwg");
    String newDirectory = PathKeys.joinPath(parent, "D" + random.nextInt(6));
    List<String> options = new ArrayList<>(List.of("write " + newFile + " v" + step));
    if (!files.isEmpty()) {
      String file = chooseElement(files);
      options.add("write " + file + " v" + step);
      options.add(random.nextBoolean() ? "rm " + file : "touch " + file + " " + step);
      if (!paths.contains(newFile)) {
        options.add("mv " + file + " " + newFile);
      }
    }
    if (device.listSubtree(newDirectory).isEmpty()) {
      options.add("mkdir " + newDirectory);
      String directory = directories.isEmpty() ? newDirectory : chooseElement(directories);
      if (!PathKeys.isWithin(newDirectory, directory)) {
        String move = "mv " + directory + " " + newDirectory;
        options.addAll(List.of(move, random.nextInt(4) == 0 ? "rm " + directory : move));
      }
    }
    return chooseElement(options);
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void writeFile(MoveDevice device, String path, String label) {
    String base = listLabels(device, path).stream().findFirst().orElse("");
    replacedLabels.add(base);
    documentsByLabel.put(label, documentsByLabel.getOrDefault(base, label));
    documentNames.add(label + "/" + PathKeys.getName(path));
    Hash hash = Hash.computeHash(label.getBytes(StandardCharsets.UTF_8));
    labelsByHash.put(hash, label);
    device.writeItem(path, new Item.File(new Content(1, hash, List.of(), List.of()), 0, false));
  }

  private void deleteTree(MoveDevice device, String root) {
    for (String path : device.listSubtree(root)) {
      for (String label : listLabels(device, path)) {
        replacedLabels.add(label);
        deletedDocuments.add(documentsByLabel.get(label));
      }
    }
    device.deleteTree(root);
  }

  private void moveTree(MoveDevice device, String source, String target) {
    for (String path : device.listSubtree(source)) {
      String name = PathKeys.getName(PathKeys.replacePrefix(path, source, target));
      for (String label : listLabels(device, path)) {
        movedDocuments.add(documentsByLabel.get(label));
        documentNames.add(documentsByLabel.get(label) + "/" + name);
      }
    }
    device.moveTree(source, target);
  }

  private void mergeRandomly(MoveDevice device, double probability) {
    List<Runnable> merges = new ArrayList<>();
    log.forEach(segment -> merges.add(() -> device.mergeSegment(segment)));
    checkpoints.forEach(checkpoint -> merges.add(() -> device.mergeCheckpoint(checkpoint)));
    Collections.shuffle(merges, random);
    merges.stream().filter(_ -> random.nextDouble() < probability).forEach(Runnable::run);
  }

  /** The records that devices publish by themselves in one round are concurrent. */
  private void convergeDevices() {
    for (int round = 0; ; round++) {
      assertThat(round).as("round count").isLessThan(20);
      int segmentCount = log.size();
      devices.forEach(device -> mergeRandomly(device, 1));
      devices.forEach(MoveDevice::installVersions);
      if (log.size() == segmentCount) {
        devices.getFirst().collectOrphans();
      }
      if (log.size() == segmentCount) {
        return;
      }
    }
  }

  private List<String> listLabels(MoveDevice device, String path) {
    return listFileItems(device, path).map(this::getLabel).toList();
  }

  private static Stream<Item.File> listFileItems(MoveDevice device, String path) {
    return device.getWorkingCopy().getOrDefault(path, List.of()).stream()
        .map(Version::item)
        .filter(Item.File.class::isInstance)
        .map(Item.File.class::cast);
  }

  private String getLabel(Item.File file) {
    return Objects.requireNonNull(labelsByHash.get(file.content().hash()));
  }

  private String describeTree(MoveDevice device) {
    return device.getWorkingCopy().keySet().stream()
        .filter(path -> path.contains("."))
        .map(path ->
            listFileItems(device, path)
                .map(file ->
                    getLabel(file) + (file.modifiedNanos() == 0 ? "" : "@" + file.modifiedNanos()))
                .sorted()
                .collect(Collectors.joining("|", path + "=", "")))
        .collect(Collectors.joining(" "));
  }
}
