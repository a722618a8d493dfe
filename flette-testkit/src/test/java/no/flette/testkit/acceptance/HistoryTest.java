package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.cli.api.ApiMessages.MassDeleteList;
import no.flette.cli.home.Directories;
import no.flette.device.history.HistoryApi.MassDelete;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.TestFiles;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands {@code history} and {@code restore}. */
class HistoryTest extends SharedClusterTest {
  @Test
  void listsAndRestoresADeletedFile(@TempDir Path outputDirectory) throws IOException {
    saveFile(first, "Blåbær.txt", "v1");
    saveFile(first, "Blåbær.txt", "v2");
    Files.delete(getPath(first, "Blåbær.txt"));
    syncAll();
    String path = getPath(second, "Blåbær.txt").toString();

    JsonArray versions =
        JsonParser.parseString(second.runFlette("history", path, "--json").requireSuccess())
            .getAsJsonObject()
            .getAsJsonArray("versions");

    assertThat(versions.asList())
        .extracting(version -> version.getAsJsonObject().get("kind").getAsString())
        .containsExactly("delete", "file", "file");
    JsonObject oldest = versions.get(2).getAsJsonObject();
    assertThat(oldest.getAsJsonArray("servers")).hasSize(10);
    String id = oldest.get("version").getAsString();
    Path output = outputDirectory.resolve("copy.txt");
    second
        .runFlette("restore", path, "--version", id, "--output", output.toString())
        .requireSuccess();
    // The first column is a time at which the line's version was live.
    String time =
        second.runFlette("history", path).requireSuccess().lines().toList().get(1).split(" ", 2)[0];
    CommandResult refusal =
        second.runFlette("restore", path, "--at", time, "--output", output.toString());
    assertThat(refusal.exitCode()).isEqualTo(1);
    assertThat(refusal.errorOutput()).contains("exists");
    assertThat(output).hasContent("v1");
    assertThat(second.runFlette("restore", path, "--at", "07/01/2027").exitCode()).isEqualTo(2);
    assertConverged();

    assertThat(second.runFlette("restore", path, "--at", time).requireSuccess())
        .contains("1 restored");
    assertConverged("Blåbær.txt=v2");
  }

  @Test
  void restoresADeletedDirectoryFromItsNotice() throws IOException {
    deleteAndRestoreTree(500);
  }

  @Test
  @Tag("long")
  void restoresADeletedImportTreeWithOneCommand() throws IOException {
    deleteAndRestoreTree(TestFiles.IMPORT_FILE_COUNT);
  }

  @Test
  void undoesOneDeviceWhileOthersWork() throws IOException {
    damageAndUndo(150);
  }

  @Test
  @Tag("long")
  void undoesTheDamageOf5000Files() throws IOException {
    damageAndUndo(5000);
  }

  private void damageAndUndo(int fileCount) throws IOException {
    Map<String, String> expected = new TreeMap<>();
    List<String> paths =
        IntStream.range(0, fileCount)
            .mapToObj(index -> "part%d/plan%d.dwg".formatted(index / 25, index))
            .toList();
    for (String path : paths) {
      Files.createDirectories(getPath(first, path).getParent());
      Files.writeString(getPath(first, path), path);
      expected.put(path, path);
    }
    syncAll();
    String since = Instant.now().toString();
    second.runFlette("pause").requireSuccess();
    for (int index = 0; index < fileCount; index++) {
      Path file = getPath(third, paths.get(index));
      switch (index % 4) {
        case 0 -> Files.writeString(file, "scrambled " + index);
        case 1 ->
            Files.move(Files.writeString(file, "scrambled " + index), Path.of(file + ".locked"));
        case 2 -> Files.move(file, file.resolveSibling("renamed" + index + ".dwg"));
        default -> Files.delete(file);
      }
      if (index % 11 == 0) {
        String newPath = paths.get(index).replace("plan", "new");
        Files.writeString(getPath(first, newPath), "new " + index);
        Files.writeString(getPath(second, paths.get(index)), "edited " + index);
        expected.putAll(Map.of(newPath, "new " + index, paths.get(index), "edited " + index));
      }
    }
    second.runFlette("resume").requireSuccess();
    syncAll();
    Files.move(getPath(third, "part0"), getPath(third, "encrypted"));
    syncAll();
    assertThat(first.runFlette("undo", "--device", "unknown", "--since", since).errorOutput())
        .contains("no device is named 'unknown'");
    assertThat(
            first
                .runFlette("undo", "--device", "d002", "--since", since, "--dry-run")
                .requireSuccess())
        .contains("would rename %s/%s/encrypted to".formatted(FOLDER, testDirectory));

    assertThat(
            first
                .runFlette("undo", "--device", "d002", "--since", since, "--all-folders", "--json")
                .requireSuccess())
        .contains("\"outcome\": \"changed_since\"", "\"skipped\": 0");

    syncAll();
    Map<String, String> actual = new TreeMap<>();
    try (Stream<Path> files = Files.walk(getPath(second, ""))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        actual.put(getPath(second, "").relativize(file).toString(), Files.readString(file));
      }
    }
    assertThat(actual).containsExactlyInAnyOrderEntriesOf(expected);
  }

  private void deleteAndRestoreTree(int fileCount) throws IOException {
    TestFiles.writeImportTree(getPath(first, "site"), fileCount, 1);
    syncAll();
    TreeSnapshot expected = TreeSnapshot.readTree(getPath(first, "site"));
    // Other tests delete on the first devices, and their deletes must not join this burst.
    Directories.deleteRecursively(getPath(devices.getLast(), "site"));
    syncAll();
    MassDelete notice =
        second
            .getClient()
            .sendRequest("GET", "mass-deletes", Map.of(), MassDeleteList.class)
            .massDeletes()
            .getFirst();
    assertThat(notice.directory()).isEqualTo(testDirectory + "/site");

    second
        .runFlette(
            "restore",
            FOLDER + "/" + notice.directory(),
            "--at",
            Instant.ofEpochMilli(notice.restoreTimeMillis()).toString())
        .requireSuccess();

    syncAll();
    expected.verifyTree(getPath(third, "site"));
    assertThat(listConflicts(third)).isEmpty();
  }
}
