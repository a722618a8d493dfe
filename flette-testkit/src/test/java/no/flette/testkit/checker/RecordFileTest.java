package no.flette.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
  private static final Event SCAN = new Event.Scanned(1, 2, Map.of("på.dwg", "v1"), List.of("a"));

  @TempDir Path directory;
  private Path file;

  @BeforeEach
  void writeTwoEvents() throws IOException {
    try (RecordFile record = new RecordFile(directory, "d000")) {
      record.appendEvent(SCAN);
      record.appendEvent(new Event.Heartbeat(3));
    }
    file = directory.resolve("d000.v1.record");
  }

  @Test
  void continuesAfterATornLastLine() throws IOException {
    Files.writeString(file, Files.readString(file).replace("3}\n", "\0\0"));

    try (RecordFile record = new RecordFile(directory, "d000")) {
      assertThat(record.getPreviousEvents()).containsExactly(SCAN);
      record.appendEvent(new Event.NodeUp(4));
    }

    assertThat(RecordFile.readEvents(directory, "d000")).containsExactly(SCAN, new Event.NodeUp(4));
  }

  @Test
  void rejectsDamageBeforeTheLastLine() throws IOException {
    Files.writeString(file, Files.readString(file).replace("v1", "v2"));

    assertThatIOException()
        .isThrownBy(() -> RecordFile.readEvents(directory, "d000"))
        .withMessageContaining("line 1");
  }
}
