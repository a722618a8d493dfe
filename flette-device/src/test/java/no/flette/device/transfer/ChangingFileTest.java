package no.flette.device.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import no.flette.device.index.rows.Snapshot;
import no.flette.grid.coding.ContentHasher;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.OperationHook;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChangingFileTest {
  private static final int SIZE = 5_000_000;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("device");
  private final SimulatedDisk disk = node.getDisk("disk");
  private final SplittableRandom random = world.forkRandom();
  private ChangingFile source;
  private int readCount;

  @BeforeEach
  void openSource() throws IOException {
    disk.writeFile("file", generateBytes(SIZE));
    FileSystem fileSystem = node.getFileSystem("disk");
    source =
        new ChangingFile(
            fileSystem, "file", fileSystem.openFile("file", OpenMode.READ), disk.statPath("file"));
    world.runFor(Duration.ofSeconds(3));
  }

  @Test
  void saveDuringTheCopyIsCopiedWhole() throws IOException {
    writeBeforeReads(count -> count == 3, file -> writeAt(file, 0, SIZE + 1000));

    assertThat(copyContent(true).size()).isEqualTo(SIZE + 1000);
    assertThat(disk.readFile("copy")).isEqualTo(disk.readFile("file"));
  }

  @Test
  void saveDuringTheCopyOfASettledFileFailsIt() {
    writeBeforeReads(count -> count == 3, file -> writeAt(file, 0, SIZE));

    assertThatThrownBy(() -> copyContent(false)).isInstanceOf(FileChangedException.class);
  }

  @Test
  void fileThatIsOverwrittenDuringEveryReadHasNoCopy() {
    writeBeforeReads(_ -> true, file -> writeAt(file, 0, 100));

    assertThatThrownBy(() -> copyContent(true)).isInstanceOf(FileChangedException.class);
  }

  @Test
  void fileThatGrowsDuringEveryReadHasTheHashOfAPrefix() throws IOException {
    writeBeforeReads(_ -> true, file -> writeAt(file, file.getStat().size(), 200_000));

    Snapshot snapshot = source.hashContent();

    assertThat(snapshot.stat().size()).isGreaterThan(SIZE);
    assertThat(snapshot.hash())
        .isEqualTo(
            ContentHasher.hashFile(disk.openFile("file", OpenMode.READ), snapshot.stat().size()));
  }

  @Test
  void unchangedStatProvesNothingWhileTheFileHasAWriter() throws IOException {
    source.verifyRead(0, SIZE);

    try (var _ = disk.openFile("file", OpenMode.READ_WRITE)) {
      assertThatThrownBy(() -> source.verifyRead(0, SIZE)).isInstanceOf(FileChangedException.class);
    }
  }

  private interface Write {
    void applyTo(FileHandle file) throws IOException;
  }

  private void writeBeforeReads(IntPredicate isDue, Write write) {
    node.setOperationHook((operation, _, _) -> {
      if (operation == OperationHook.Operation.READ && isDue.test(++readCount)) {
        try (FileHandle file = disk.openFile("file", OpenMode.READ_WRITE)) {
          write.applyTo(file);
        }
      }
    });
  }

  private FileStat copyContent(boolean needsTwoReads) throws IOException {
    try (FileHandle copy = disk.openFile("copy", OpenMode.CREATE_NEW)) {
      return source.copyContent(copy, needsTwoReads);
    }
  }

  private void writeAt(FileHandle file, long position, int length) throws IOException {
    file.writeBytes(position, ByteBuffer.wrap(generateBytes(length)));
  }

  private byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
