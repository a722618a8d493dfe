package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import no.flette.core.PathKeys;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.UndoStatus;
import no.flette.platform.fs.FileStat;
import no.flette.testkit.simulator.SimulatedDevice;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the undo of {@code gamma} with a model, after random work by it and {@code beta}. The
 * properties {@code model.firstSeed} and {@code model.seedCount} select the seeds.
 */
class UndoModelTest extends BaseHistoryScenarioTest {
  /** A property whose undone value is the last one that the undone device has not set. */
  private static final class Property<T> {
    @Nullable T present;
    @Nullable T undone;

    void setValue(@Nullable T value, boolean isUndone) {
      present = value;
      undone = isUndone ? undone : value;
    }
  }

  private static final class ModelFile {
    final Property<String> text = new Property<>();
    final Property<String> name = new Property<>();
    final Property<Property<String>> directory = new Property<>();

    /** Set by a concurrent change, after which the model does not know the present version. */
    boolean isFrozen;

    boolean isOwnerOnly;

    String getPath() {
      return Objects.requireNonNull(directory.present).present + "/" + name.present;
    }

    String getUndonePath() {
      return Objects.requireNonNull(directory.undone).undone + "/" + name.undone;
    }
  }

  private final List<Property<String>> directories = new ArrayList<>();
  private final List<ModelFile> files = new ArrayList<>();
  private final List<String> commands = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);
  private int nameCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("model.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("model.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void treeEqualsTheModel(long seed) throws IOException {
    random = new SplittableRandom(seed);
    for (int count = 0; count < 3; count++) {
      directories.add(new Property<>());
      directories.getLast().setValue(createName(), false);
      createFiles(beta, directories.getLast(), 2);
    }
    long sinceMillis = markTime().timeMillis();
    for (int count = 0; count < 25; count++) {
      runAction(random.nextInt(3) == 0 ? beta : gamma);
    }

    UndoStatus preview = undoGamma(alpha, sinceMillis, true);
    HistoryApi.Undo undo = startGammaUndo(alpha, sinceMillis);
    boolean hasConcurrentWork = random.nextBoolean();
    for (int count = 0; hasConcurrentWork && count < 3; count++) {
      workConcurrently();
    }
    UndoStatus status = alpha.awaitResult(undo::awaitCompletion);
    assertThat(status.error()).isNull();

    cluster.awaitSynced();
    String description = String.join("; ", commands) + "\n" + status;
    Map<String, String> expected = new TreeMap<>();
    List<ModelFile> remaining = files.stream().filter(file -> file.text.undone != null).toList();
    remaining.forEach(file -> expected.put(file.getUndonePath(), file.text.undone));
    assertThat(beta.readAllTexts()).as("%s", description).isEqualTo(expected);
    assertThat(status.counts().skipped()).as("%s", description).isZero();
    assertThat(preview.counts()).as("%s\n%s", description, preview).isEqualTo(status.counts());
    Map<String, FileStat> entries = beta.listEntries();
    for (ModelFile file : remaining) {
      assertThat(
              Objects.requireNonNull(entries.get(file.getUndonePath())).permissions().isOwnerOnly())
          .as("%s after %s", file.getUndonePath(), description)
          .isEqualTo(file.isOwnerOnly);
    }
    undoGamma(alpha, sinceMillis, false);
    assertEverywhere(expected);
  }

  /**
   * Lets {@code beta} make a change that commutes with the running undo: a new file, an edit of a
   * file that is at most renamed back, or the rename of a directory that is not.
   */
  private void workConcurrently() throws IOException {
    int delayMillis = random.nextInt(1 << random.nextInt(4, 13));
    cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
    ModelFile file = files.get(random.nextInt(files.size()));
    String path =
        beta.readAllTexts().entrySet().stream()
            .filter(entry -> entry.getValue().equals(file.text.present))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
    if (path == null || file.isFrozen) {
      return;
    }
    String name = createName();
    Property<String> directory = Objects.requireNonNull(file.directory.present);
    boolean isUnmoved = directory.equals(file.directory.undone);
    String command;
    if (Objects.equals(file.text.present, file.text.undone) && random.nextBoolean()) {
      command = "write %s %s".formatted(path, name);
      file.text.setValue(name, false);
    } else if (!isUnmoved) {
      return;
    } else if (Objects.equals(directory.present, directory.undone) && random.nextBoolean()) {
      command = "mv %s %s".formatted(directory.present, name);
      directory.setValue(name, false);
    } else {
      ModelFile created = addFile(directory, false);
      command =
          "write %s/%s %s"
              .formatted(PathKeys.getParent(path), created.name.present, created.text.present);
    }
    commands.add("after %d ms beta %s".formatted(delayMillis, command));
    runCommand("beta " + command);
  }

  private void runAction(SimulatedDevice device) throws IOException {
    boolean isUndone = device.equals(gamma);
    Property<String> directory = directories.get(random.nextInt(directories.size()));
    List<ModelFile> candidates =
        files.stream().filter(file -> file.text.present != null && !file.isFrozen).toList();
    int action = candidates.isEmpty() ? 0 : random.nextInt(10);
    if (action == 0) {
      createFiles(
          device, directory, files.size() < 50 && random.nextInt(3) == 0 ? drawImportSize() : 1);
      return;
    }
    ModelFile file = candidates.get(random.nextInt(candidates.size()));
    String path = file.getPath();
    String name = createName();
    switch (action) {
      case 1 -> {
        runAs(device, "rm " + path);
        file.text.setValue(null, isUndone);
      }
      case 2, 3 -> {
        // A new file that a colleague has renamed stays as it is, which the model does not cover.
        if (isUndone || file.text.undone != null) {
          runAs(device, "mv %s %s/%s.dwg".formatted(path, directory.present, name));
          file.name.setValue(name + ".dwg", isUndone);
          file.directory.setValue(directory, isUndone);
        }
      }
      case 4 -> {
        runAs(device, "mv %s %s".formatted(directory.present, name));
        directory.setValue(name, isUndone);
      }
      case 5 -> {
        runAs(beta, "restrict " + path);
        file.isOwnerOnly = true;
      }
      case 6 -> changeConcurrently(file, name);
      default -> {
        runAs(device, "write %s %s".formatted(path, name));
        file.text.setValue(name, isUndone);
      }
    }
  }

  /** The undo changes 256 paths per page. */
  private int drawImportSize() {
    return random.nextInt(4) == 0 ? 300 : 60;
  }

  private void changeConcurrently(ModelFile file, String text) throws IOException {
    String path = file.getPath();
    boolean isDelete = random.nextInt(3) == 0;
    String colleague = isDelete ? "rm " + path : "write %s %s".formatted(path, text);
    String own = random.nextInt(4) == 0 ? "rm " + path : "write %s own-%s".formatted(path, text);
    String choice =
        isDelete || own.startsWith("rm")
            ? ""
            : List.of(
                    "",
                    "; keep %s own-%s".formatted(path, text),
                    "; reject " + text,
                    "; reject own-" + text)
                .get(random.nextInt(4));
    runAs(gamma, "pause; beta %s; %s; resume%s".formatted(colleague, own, choice));
    file.text.setValue(isDelete ? null : text, false);
    file.isFrozen = true;
  }

  private void createFiles(SimulatedDevice device, Property<String> directory, int count)
      throws IOException {
    List<String> writes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      ModelFile file = addFile(directory, device.equals(gamma));
      writes.add("write %s %s".formatted(file.getPath(), file.text.present));
    }
    runAs(device, String.join(device.equals(gamma) ? " && " : " && beta ", writes));
  }

  private ModelFile addFile(Property<String> directory, boolean isUndone) {
    ModelFile file = new ModelFile();
    file.directory.setValue(directory, false);
    file.name.setValue(createName() + ".dwg", false);
    file.text.setValue(createName(), isUndone);
    files.add(file);
    return file;
  }

  private void runAs(SimulatedDevice device, String command) throws IOException {
    String line = device.equals(gamma) ? command : "beta " + command;
    commands.add(line.length() > 200 ? line.substring(0, 50) + " ..." : line);
    runCommands(line);
  }

  private String createName() {
    return "n" + nameCount++;
  }
}
