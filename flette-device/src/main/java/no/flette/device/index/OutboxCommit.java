package no.flette.device.index;

import com.google.protobuf.ByteString;
import java.util.List;

/** A signed commit that is not acknowledged yet, and the paths of its records. */
public record OutboxCommit(long sequence, ByteString commit, List<String> paths) {}
