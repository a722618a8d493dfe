package no.flette.device.index;

import com.google.protobuf.ByteString;

/** A signed commit that is not acknowledged yet. */
public record OutboxCommit(long sequence, ByteString commit, int recordCount) {}
