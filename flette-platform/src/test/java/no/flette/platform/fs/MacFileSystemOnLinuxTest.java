package no.flette.platform.fs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.methvin.watcher.DirectoryWatcher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.platform.os.NativeLibrary.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Runs the macOS code with Linux substitutes for {@code renamex_np} and FSEvents. */
@EnabledOnOs(OS.LINUX)
class MacFileSystemOnLinuxTest extends HostFileSystemContract {
  private boolean hasRenameFlags = true;

  @Override
  FileSystem openFileSystem(Path root) {
    return new NioFileSystem(
        root,
        new MacHost() {
          @Override
          Result callRename(Path source, Path target, int flags) {
            int linuxFlags = flags == RENAME_EXCL ? 1 : 2;
            int base = Descriptor.AT_FDCWD;
            return hasRenameFlags
                ? LIBC.callFunction("renameat2", base, source, base, target, linuxFlags)
                : new Result(-1, ENOTSUP);
          }

          @Override
          Result callCopyAcl(Path model, Path entry) {
            return new Result(-1, ENOTSUP);
          }

          @Override
          public void configureWatcher(DirectoryWatcher.Builder builder) {
            // The library defaults to the JDK's inotify watcher.
          }
        });
  }

  @Test
  void volumeWithoutRenameFlagsKeepsTheRenameContract() throws IOException {
    hasRenameFlags = false;
    writeFile("source", "new");
    writeFile("target", "old");
    assertThatThrownBy(() -> fileSystem.renamePath("source", "target"))
        .isInstanceOf(FileAlreadyExistsException.class);
    fileSystem.replaceFile("source", "target", "displaced");
    assertThat(readFile("target")).isEqualTo("new");
    assertThat(readFile("displaced")).isEqualTo("old");
  }

  @Test
  void movedOpenFileIsNotConfusedWithItsSuccessor() throws IOException {
    try (FileHandle file = fileSystem.openFile("file", OpenMode.CREATE_NEW)) {
      fileSystem.renamePath("file", "moved");
      writeFile("file", "successor");
      file.writeBytes(0, ByteBuffer.allocate(3));
      assertThat(file.getStat().size()).isEqualTo(3);
      assertThat(file.getStat().inode()).isEqualTo(fileSystem.statPath("moved").inode());
    }
  }
}
