package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import no.flette.platform.fs.FileSystem.OpenMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Covers the parts of the Windows code that make no native call. */
class WindowsHostTest {
  @Test
  void prefixesDriveAndUncPaths() {
    assertThat(WindowsHost.toLongPath(Path.of("C:\\a"))).isEqualTo("\\\\?\\C:\\a");
    assertThat(WindowsHost.toLongPath(Path.of("\\\\host\\share\\a")))
        .isEqualTo("\\\\?\\UNC\\host\\share\\a");
  }

  @Test
  void mapsErrorCodesToTheContractExceptions() {
    Map.of(2, NoSuchFileException.class, 183, FileAlreadyExistsException.class)
        .forEach((code, type) ->
            assertThat(WindowsHost.createException(code, Path.of("a"), null)).isInstanceOf(type));
  }

  @Test
  void illegalNamesAreAbsentAndCannotBeCreated(@TempDir Path root) throws IOException {
    var fileSystem = new NioFileSystem(root.toRealPath(), new WindowsHost());
    fileSystem.createDirectory("directory");
    assertThat(fileSystem.statPath("directory").type()).isEqualTo(FileStat.Type.DIRECTORY);
    for (String path : new String[] {"directory/NUL", "..\\file", "file:stream", "directory."}) {
      assertThat(fileSystem.statPath(path)).isNull();
      assertThatIOException()
          .isThrownBy(() -> fileSystem.openFile(path, OpenMode.CREATE_NEW))
          .withMessageContaining("Windows");
    }
  }
}
