package no.flette.bench.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.bench.system.SyncSystem;

/**
 * Ends a trial with a real conflict and a delete during a partition. The timed workloads have
 * neither, so alone they would accept a system that misses conflicts or resurrects files.
 */
public final class ConflictProbe {
  private static final String DIRECTORY = "probe";
  private static final String EDITED_PATH = DIRECTORY + "/edited.txt";
  private static final String DELETED_PATH = DIRECTORY + "/deleted.txt";
  private static final Set<String> EXPECTED_CONTENTS = Set.of("online edit", "offline edit");

  private ConflictProbe() {}

  public static void verifyConflictHandling(Trial trial, String folder) throws IOException {
    SyncSystem system = trial.getSystem();
    int offlineDevice = trial.listReaders().getLast();
    Path root = system.getRoot(Trial.WRITER, folder);
    Files.createDirectory(root.resolve(DIRECTORY));
    trial.waitForFiles(
        trial.listReaders(),
        folder,
        List.of(
            trial.saveRandomFile(Trial.WRITER, folder, EDITED_PATH),
            trial.saveRandomFile(Trial.WRITER, folder, DELETED_PATH)));
    trial.waitUntilSynced(trial.listDevices());

    system.setPaused(offlineDevice, true);
    Files.writeString(root.resolve(EDITED_PATH), "online edit");
    Files.writeString(system.getRoot(offlineDevice, folder).resolve(EDITED_PATH), "offline edit");
    Files.delete(root.resolve(DELETED_PATH));
    system.setPaused(offlineDevice, false);

    for (int device : trial.listDevices()) {
      Path directory = system.getRoot(device, folder).resolve(DIRECTORY);
      trial.waitUntil(
          () -> "both concurrent edits, and no deleted file, in " + directory,
          () -> hasExpectedContents(directory));
      trial.waitUntilSynced(List.of(device));
      trial.verifyConflictCount(device, folder, 1);
    }
  }

  private static boolean hasExpectedContents(Path directory) throws IOException {
    Set<String> contents = new HashSet<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        contents.add(Files.readString(file, ISO_8859_1));
      }
    } catch (NoSuchFileException _) {
      return false;
    }
    return contents.equals(EXPECTED_CONTENTS);
  }
}
