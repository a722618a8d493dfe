package no.flette.grid.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.grid.proto.ChunkProto;
import no.flette.grid.proto.DotSetProto;
import no.flette.grid.proto.RangeProto;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WireTypesTest {
  @Test
  void roundTripsValues() throws FormatException {
    DotSet dots =
        DotSet.ofIntervals(
            List.of(
                new DotSet.Interval(Long.MIN_VALUE, 1, 1),
                new DotSet.Interval(7, 1, 5),
                new DotSet.Interval(7, 9, WireTypes.MAX_COUNTER)));
    ChunkRef chunk = Samples.createChunk(2, Content.MAX_CHUNK_BYTES);
    assertThat(WireTypes.fromProto(WireTypes.toProto(dots))).isEqualTo(dots);
    assertThat(WireTypes.fromProto(WireTypes.toProto(DotSet.EMPTY))).isEqualTo(DotSet.EMPTY);
    assertThat(WireTypes.fromProto(WireTypes.toProto(chunk))).isEqualTo(chunk);
    assertThat(WireTypes.toServerSet(WireTypes.toProto(Samples.HOLDERS)))
        .isEqualTo(Samples.HOLDERS);
  }

  @ParameterizedTest
  @CsvSource({
    "-1, 1, skipped count",
    "9223372036854775807, 1, skipped count",
    "0, 0, interval length",
    "0, -1, interval length",
    "5, 9223372036854775807, interval length",
    "2305843009213693951, 2, interval length"
  })
  void rejectsInvalidInterval(long skippedCount, long length, String expectedCause) {
    DotSetProto proto =
        DotSetProto.newBuilder()
            .addReplicaIds(1)
            .addSkippedCounts(skippedCount)
            .addLengths(length)
            .build();
    assertRejected(() -> WireTypes.fromProto(proto), expectedCause);
  }

  @Test
  void rejectsDotSetArraysOfDifferentSizes() {
    DotSetProto proto = DotSetProto.newBuilder().addReplicaIds(1).build();
    assertRejected(() -> WireTypes.fromProto(proto), "skipped_counts");
    assertRejected(
        () -> WireTypes.fromProto(proto.toBuilder().addSkippedCounts(0).build()), "lengths");
  }

  @ParameterizedTest
  @CsvSource({
    "16, -1, 1, range offset",
    "16, 0, 0, range length",
    "16, 0, -1, range length",
    "16, 2147483640, 8, range length",
    "15, 0, 1, pack ID length"
  })
  void rejectsInvalidRange(int packIdBytes, int offset, int length, String expectedCause) {
    RangeProto proto =
        RangeProto.newBuilder()
            .setPackId(ByteString.copyFrom(new byte[packIdBytes]))
            .setOffset(offset)
            .setLength(length)
            .build();
    assertRejected(() -> WireTypes.fromProto(proto), expectedCause);
  }

  @Test
  void rejectsInvalidChunk() {
    ChunkProto valid = WireTypes.toProto(Samples.createChunk(1, 100));
    assertRejected(
        () -> WireTypes.fromProto(valid.toBuilder().setSize(Content.MAX_CHUNK_BYTES + 1).build()),
        "chunk size");
    assertRejected(
        () -> WireTypes.fromProto(valid.toBuilder().setKeyEpoch(-1).build()), "key_epoch");
    assertRejected(() -> WireTypes.fromProto(valid.toBuilder().clearHash().build()), "hash length");
    assertRejected(() -> WireTypes.fromProto(valid.toBuilder().clearRange().build()), "range");
  }

  @Test
  void rejectsInvalidServerSet() {
    assertRejected(() -> WireTypes.toServerSet(ByteString.fromHex("01ff")), "server number is 255");
    assertRejected(() -> WireTypes.toServerSet(ByteString.fromHex("010201")), "duplicate");
  }

  static void assertRejected(ThrowingCallable decode, String expectedCause) {
    assertThatThrownBy(decode)
        .isInstanceOf(FormatException.class)
        .hasMessageContaining(expectedCause);
  }
}
