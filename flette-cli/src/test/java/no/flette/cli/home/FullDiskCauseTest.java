package no.flette.cli.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FullDiskCauseTest {
  @TempDir Path directory;

  @Test
  @EnabledOnOs(OS.LINUX)
  void recognizesAFailedWriteAfterSpaceWasFreed() throws IOException {
    IOException error =
        catchIOException(
            () -> Files.write(Path.of("/dev/full"), new byte[1], StandardOpenOption.WRITE));
    Home home = new Home(directory);

    assertThat(DiskSpace.isDiskFull(home)).isFalse();
    assertThat(DiskSpace.isCausedByFullDisk(home, error)).isTrue();
    assertThat(DiskSpace.isCausedByFullDisk(home, new UncheckedIOException(error))).isTrue();
  }

  @Test
  void doesNotAttributeOtherErrorsToTheDisk() throws IOException {
    assertThat(
            DiskSpace.isCausedByFullDisk(
                new Home(directory), new IOException("Input/output error")))
        .isFalse();
  }
}
