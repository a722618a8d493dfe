package no.flette.server.store;

import com.google.protobuf.ByteString;
import no.flette.core.PackRange;

/** This server's share of {@code range}. */
public record ShareData(PackRange range, ByteString data) {}
