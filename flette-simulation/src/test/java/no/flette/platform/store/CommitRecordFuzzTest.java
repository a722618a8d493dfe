package no.flette.platform.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import no.flette.simulation.fuzz.Fuzzer;
import no.flette.simulation.fuzz.Mutator;
import org.junit.jupiter.api.Test;

/** Is in this module because the platform module cannot depend on the fuzzer. */
class CommitRecordFuzzTest {
  private static final int COMMIT_COUNT = 5;

  @Test
  void damagedLogReplaysExactlyAPrefix() throws IOException {
    ByteString log = ByteString.EMPTY;
    for (byte number = 1; number <= COMMIT_COUNT; number++) {
      CommitRecord record = new CommitRecord();
      record.addWrite(new byte[] {number}, new byte[] {number, 7});
      record.addWrite(new byte[] {0}, null);
      log = log.concat(ByteString.copyFrom(record.encodeRecord(number)));
    }
    Fuzzer.fuzzDecoder(
        List.of(log.toByteArray()),
        Mutator::mutateBytes,
        bytes -> {
          WriteBuffer writes = new WriteBuffer();
          long lastCommit = CommitRecord.replayLog(ByteBuffer.wrap(bytes), 0, writes);
          assertThat(writes.getEntries()).hasSize(lastCommit == 0 ? 0 : (int) lastCommit + 1);
          for (byte number = 1; number <= lastCommit; number++) {
            assertThat(writes.getEntries().get(new byte[] {number}))
                .isEqualTo(new byte[] {number, 7});
          }
        });
  }
}
