package no.flette.bench.workload;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import no.flette.bench.system.SyncSystem;
import no.flette.bench.system.Topology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gives the verification the results of a faulty system. */
class TrialTest {
  private static final String FOLDER = "a";

  @TempDir Path directory;
  private final InertSystem system = new InertSystem();
  private Trial trial;
  private StagedTree tree;
  private Path readerFile;

  @BeforeEach
  void createEqualTrees() throws IOException {
    trial =
        new Trial(
            system,
            new Topology(0, 2, List.of(FOLDER), Duration.ZERO, null, 0),
            directory,
            1,
            Duration.ZERO);
    tree = trial.stageImportTree(FOLDER, "base", 130);
    for (int device : trial.listDevices()) {
      tree.copyInto(Files.createDirectory(system.getRoot(device, FOLDER)));
    }
    readerFile = system.getRoot(1, FOLDER).resolve(tree.files().getLast().path());
    trial.waitForFiles(trial.listReaders(), FOLDER, tree.files());
    trial.verifyDevices();
  }

  @Test
  void rejectsOneWrongBit() throws IOException {
    FileTime modifiedTime = Files.getLastModifiedTime(readerFile);
    byte[] bytes = Files.readAllBytes(readerFile);
    bytes[0] = (byte) (bytes[0] ^ 1);
    Files.setLastModifiedTime(Files.write(readerFile, bytes), modifiedTime);
    assertThatIOException().isThrownBy(trial::verifyDevices).withMessageContaining("at 1 paths");
  }

  @Test
  void rejectsUnexpectedFile() throws IOException {
    Files.createFile(readerFile.resolveSibling("file.conflict.bin"));
    assertThatIOException().isThrownBy(trial::verifyDevices).withMessageContaining("file.conflict");
  }

  @Test
  void rejectsFalseConflictFlag() {
    system.conflictCount = 1;
    assertThatIOException().isThrownBy(trial::verifyDevices).withMessageContaining("1 conflicts");
  }

  @Test
  void timesOutOnMissingFile() throws IOException {
    Files.delete(readerFile);
    assertThatIOException()
        .isThrownBy(() -> trial.waitForFiles(trial.listReaders(), FOLDER, tree.files()))
        .withMessageContaining(readerFile.getFileName().toString());
  }

  /** Syncs nothing and always reports that it is done. */
  private final class InertSystem implements SyncSystem {
    long conflictCount;

    @Override
    public Path getRoot(int device, String folder) {
      return directory.resolve(folder + device);
    }

    @Override
    public String getPrivateDirectoryName() {
      return ".private";
    }

    @Override
    public Path getIndexDirectory(int device) {
      return directory;
    }

    @Override
    public void startNodes(int deviceCount, Duration timeout) {}

    @Override
    public void spawnDevice(int device) {}

    @Override
    public void stopDevice(int device) {}

    @Override
    public void setPaused(int device, boolean isPaused) {}

    @Override
    public void waitUntilSynced(int device, Duration timeout) {}

    @Override
    public long countListedFiles(int device, String folder) {
      return 0;
    }

    @Override
    public long countConflicts(int device, String folder) {
      return conflictCount;
    }

    @Override
    public long getDeviceProcessId(int device) {
      return 0;
    }

    @Override
    public List<Long> listServerProcessIds() {
      return List.of();
    }

    @Override
    public double getExpansionFactor() {
      return 1;
    }

    @Override
    public void checkNoCrash() {}

    @Override
    public void close() {}
  }
}
