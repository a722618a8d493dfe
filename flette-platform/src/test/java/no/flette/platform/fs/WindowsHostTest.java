package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import no.flette.platform.fs.FileSystem.OpenMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Covers the parts of the Windows code that make no native call. */
class WindowsHostTest {
  @Test
  void prefixesDriveAndUncPaths() {
    assertThat(Win32.toLongPath(Path.of("C:\\a"))).isEqualTo("\\\\?\\C:\\a");
    assertThat(Win32.toLongPath(Path.of("\\\\host\\share\\a")))
        .isEqualTo("\\\\?\\UNC\\host\\share\\a");
  }

  @Test
  void mapsErrorCodesToTheContractExceptions() {
    Map.of(2, NoSuchFileException.class, 183, FileAlreadyExistsException.class)
        .forEach((code, type) ->
            assertThat(Win32.createException(code, Path.of("a"), null)).isInstanceOf(type));
  }

  @Test
  void illegalNamesAreAbsentAndCannotBeCreated(@TempDir Path root) throws IOException {
    var fileSystem = new NioFileSystem(root.toRealPath(), new WindowsHost());
    Files.createDirectory(root.resolve("directory"));
    for (String path : new String[] {"directory/NUL", "..\\file", "file:stream", "directory."}) {
      assertThat(fileSystem.statPath(path)).isNull();
      assertThatIOException()
          .isThrownBy(() -> fileSystem.openFile(path, OpenMode.CREATE_NEW))
          .withMessageContaining("Windows");
    }
  }

  @Test
  void deduplicatedFileIsAFileButAJunctionIsNoDirectory() {
    assertThat(WindowsStat.getType(0x400, 0x80000013)).isEqualTo(FileStat.Type.FILE);
    assertThat(WindowsStat.getType(0x410, 0xA0000003)).isEqualTo(FileStat.Type.OTHER);
  }

  @Test
  void directoryIsReportedWhenRenamedButNotWhenModified(@TempDir Path root) throws IOException {
    Files.createDirectories(root.resolve("a/bb"));
    assertThat(decodeEvent(root, 5))
        .containsExactly(new Watcher.Event(Watcher.Kind.CHANGED, "a/bb"));
    assertThat(decodeEvent(root, 3)).isEmpty();
  }

  private static List<Watcher.Event> decodeEvent(Path root, int action) {
    int[] record = {0, action, 8, 'a' | ('\\' << 16), 'b' | ('b' << 16)};
    return WindowsTreeWatch.decodeEvents(root, MemorySegment.ofArray(record));
  }
}
