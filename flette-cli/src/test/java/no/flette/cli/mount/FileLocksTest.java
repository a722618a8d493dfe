package no.flette.cli.mount;

import static no.flette.cli.mount.ErrnoException.callLibc;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FileLocksTest {
  private static final int O_WRONLY = 01;
  private static final long INODE = 1;

  @Test
  void locksEndWithTheLastWriterBeforeItsDescriptorIsClosed(@TempDir Path directory)
      throws IOException {
    Path file = Files.createFile(directory.resolve("job.log"));
    int first = callLibc("open", file, O_WRONLY);
    int second = callLibc("open", file, O_WRONLY);
    int third = callLibc("open", file, O_WRONLY);
    FileLocks locks = new FileLocks();
    try {
      locks.addWriter(INODE, first);
      locks.addWriter(INODE, second);
      locks.removeWriter(INODE, first);
      assertThatThrownBy(() -> new FileLocks().addWriter(INODE, third))
          .hasMessage("errno " + ErrnoException.EBUSY);

      locks.removeWriter(INODE, second);

      assertThatCode(() -> locks.addWriter(INODE, third)).doesNotThrowAnyException();
      locks.removeWriter(INODE, third);
    } finally {
      for (int descriptor : new int[] {first, second, third}) {
        callLibc("close", descriptor);
      }
    }
  }
}
