package no.flette.device.index.rows;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import no.flette.core.Dot;
import org.jspecify.annotations.Nullable;

/**
 * A signed commit that is not acknowledged yet.
 *
 * @param paths the written paths of its records
 * @param operationSequences the queued operation of each record
 * @param firstDot the dot of the first record; null if folder index 9 or earlier has stored the
 *     commit, which then has no operations
 * @param legacySaves the spooled saves that such a commit publishes
 */
public record OutboxCommit(
    long sequence,
    ByteString commit,
    List<String> paths,
    List<Long> operationSequences,
    @Nullable Dot firstDot,
    List<SpooledFile> legacySaves) {

  public Dot getDot(int recordIndex) {
    Dot first = Objects.requireNonNull(firstDot);
    return new Dot(first.replicaId(), first.counter() + recordIndex);
  }
}
