package no.flette.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static no.flette.bench.workload.FileHistory.WRITER_CHANGE_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import no.flette.bench.workload.FileHistory.Version;
import org.junit.jupiter.api.Test;

class FileHistoryTest {
  private final FileHistory history = new FileHistory(encodeText("initial"), 3);

  @Test
  void usesArrivalAtSlowestReader() throws IOException {
    Version version = history.addVersion(encodeText("first"), 1, 0);
    history.recordObservation(0, encodeText("first"), 10);
    history.recordObservation(2, encodeText("initial"), 20);
    assertThat(history.isComplete()).isFalse();

    history.recordObservation(2, encodeText("first"), 30);
    history.recordObservation(0, encodeText("first"), 40);
    assertThat(history.isComplete()).isTrue();
    assertThat(version.arrivalNanos).isEqualTo(30);
  }

  @Test
  void countsSupersededSaveAtArrivalOfSuccessor() throws IOException {
    Version first = history.addVersion(encodeText("first"), 0, 0);
    history.addVersion(encodeText("second"), 0, 1);
    history.recordObservation(1, encodeText("first"), 10);
    history.recordObservation(2, encodeText("second"), 20);
    assertThat(first.arrivalNanos).isEqualTo(20);
    assertThat(history.isComplete()).isFalse();
  }

  @Test
  void doesNotCountTruncatedVersionAsArrival() throws IOException {
    history.addVersion(encodeText("first"), 0, 0);
    history.recordObservation(1, encodeText(""), 10);
    history.recordObservation(1, encodeText("fir"), 20);
    assertThat(history.isCurrent(1)).isFalse();
  }

  @Test
  void rejectsCorruptAndRevertedContent() throws IOException {
    history.addVersion(encodeText("first"), 0, 0);
    assertThatIOException().isThrownBy(() -> history.recordObservation(1, encodeText("firsT"), 1));
    history.recordObservation(1, encodeText("first"), 2);
    history.addVersion(encodeText("second"), 0, 3);
    assertThatIOException()
        .isThrownBy(() -> history.recordObservation(1, encodeText("initial"), 4));
  }

  @Test
  void changesWriterOnlyAfterAllDevicesHavePreviousVersion() throws IOException {
    long arrivalNanos = 2 * WRITER_CHANGE_DELAY_NANOS;
    history.addVersion(encodeText("first"), 0, 0);
    assertThat(history.addVersion(encodeText("second"), 1, arrivalNanos).writer).isEqualTo(0);
    history.recordObservation(1, encodeText("second"), arrivalNanos);
    history.recordObservation(2, encodeText("second"), arrivalNanos);
    Version third =
        history.addVersion(encodeText("third"), 1, arrivalNanos + WRITER_CHANGE_DELAY_NANOS);
    assertThat(third.writer).isEqualTo(1);
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }
}
