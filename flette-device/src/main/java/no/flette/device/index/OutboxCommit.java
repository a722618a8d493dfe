package no.flette.device.index;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A signed commit that is not acknowledged yet.
 *
 * @param paths the paths of its records
 * @param spoolSequences the spooled saves that it publishes
 */
public record OutboxCommit(
    long sequence, ByteString commit, List<String> paths, List<Long> spoolSequences) {}
