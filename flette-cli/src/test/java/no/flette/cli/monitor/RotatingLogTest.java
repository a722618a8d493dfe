package no.flette.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotatingLogTest {
  @Test
  void keepsTheNewestFilesAndAnotherWritersDescriptorValid(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("daemon.log");
    try (OutputStream standardError = new FileOutputStream(file.toFile(), true);
        RotatingLog log = new RotatingLog(file, 6)) {
      for (int number = 10; number < 31; number++) {
        log.write((number + " ").getBytes(UTF_8));
      }
      standardError.write("crash".getBytes(UTF_8));
    }

    assertThat(directory.toFile().list()).hasSize(5);
    assertThat(file).hasContent("30 crash");
    assertThat(directory.resolve("daemon.log.1")).hasContent("28 29 ");
    assertThat(directory.resolve("daemon.log.4")).hasContent("22 23 ");
  }
}
