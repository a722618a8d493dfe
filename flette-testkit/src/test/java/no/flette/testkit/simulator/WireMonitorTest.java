package no.flette.testkit.simulator;

import static no.flette.testkit.simulator.OracleTest.assertViolation;

import com.google.protobuf.ByteString;
import java.util.Set;
import no.flette.core.Hash;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.FeedBatch;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Prepare;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.RangeProto;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Signed;
import no.flette.testkit.simulator.Violation.Invariant;
import org.junit.jupiter.api.Test;

class WireMonitorTest {
  private final WireMonitor monitor = new WireMonitor(new History(() -> 0));

  @Test
  void commitAfterRepeatedPreparesOnNineServersIsRejected() {
    prepareSegment("first", 9);
    prepareSegment("first", 9);
    assertViolation(Invariant.I3_PREPARED_FIRST, () -> commitSegment("first", 1));
  }

  @Test
  void acknowledgementNeedsTenHolders() {
    prepareSegment("first", 10);
    commitSegment("first", 9);
    assertViolation(Invariant.P1_DURABLE, () -> monitor.checkAcknowledged("d", 0, Long.MAX_VALUE));
    commitSegment("first", 10);
    monitor.checkAcknowledged("d", 0, Long.MAX_VALUE);
  }

  @Test
  void lookupReplacesTheConfirmationsOnlyIfTenServersHaveTheCommit() {
    prepareSegment("first", 10);
    commitSegment("first", 1);
    reportCommit("first", 9);
    assertViolation(Invariant.P1_DURABLE, () -> monitor.checkAcknowledged("d", 0, Long.MAX_VALUE));
    reportCommit("first", 10);
    monitor.checkAcknowledged("d", 0, Long.MAX_VALUE);
  }

  @Test
  void onlyALostAndReplacedSegmentNeedsNoTenHolders() {
    Runnable check = () -> monitor.checkAcknowledged("d", 0, Long.MAX_VALUE);
    prepareSegment("first", 10);
    commitSegment("first", 9);
    reportMissingRange("first", 8);
    assertViolation(Invariant.P1_DURABLE, check);

    prepareSegment("unrelated", 10);
    commitSegment("unrelated", 10, 1);
    monitor.recordPaths(computeSegmentId("unrelated"), Set.of("b"));
    assertViolation(Invariant.P1_DURABLE, check);
    prepareSegment("second", 10);
    commitSegment("second", 10, 2);
    check.run();

    prepareSegment("first", 1);
    assertViolation(Invariant.P1_DURABLE, check);
  }

  @Test
  void secondSegmentWithSameDotIsRejected() {
    prepareSegment("first", 10);
    prepareSegment("second", 10);
    commitSegment("first", 10);
    assertViolation(Invariant.I2_UNIQUE_DOT, () -> commitSegment("second", 1));
  }

  private void prepareSegment(String header, int serverCount) {
    Prepare.Builder prepare = Prepare.newBuilder().setHeader(ByteString.copyFromUtf8(header));
    exchangeFrames(Request.newBuilder().setPrepare(prepare), serverCount);
  }

  private void reportMissingRange(String header, int serverCount) {
    Response.Builder response = Response.newBuilder();
    response.setMissingRanges(
        response.getMissingRanges().toBuilder().addRanges(RangeProto.getDefaultInstance()));
    Prepare.Builder prepare = Prepare.newBuilder().setHeader(ByteString.copyFromUtf8(header));
    exchangeFrames(Request.newBuilder().setPrepare(prepare), serverCount, response.build());
  }

  private void commitSegment(String header, int serverCount) {
    commitSegment(header, serverCount, 0);
  }

  private void commitSegment(String header, int serverCount, long firstCounter) {
    monitor.recordPaths(computeSegmentId(header), Set.of("a"));
    Signed signed = createCommit(header, firstCounter);
    exchangeFrames(
        Request.newBuilder().setPutCommit(PutCommit.newBuilder().setCommit(signed)), serverCount);
  }

  private void reportCommit(String header, int serverCount) {
    FeedBatch.Builder batch =
        FeedBatch.newBuilder()
            .addAnnouncements(Announcement.newBuilder().setCommit(createCommit(header, 0)));
    exchangeFrames(
        Request.newBuilder(), serverCount, Response.newBuilder().setCommits(batch).build());
  }

  private static ByteString computeSegmentId(String header) {
    return ByteString.copyFrom(
        Hash.computeHash(ByteString.copyFromUtf8(header).toByteArray()).toBytes());
  }

  private static Signed createCommit(String header, long firstCounter) {
    Commit commit =
        Commit.newBuilder()
            .setSegmentId(computeSegmentId(header))
            .setFirstCounter(firstCounter)
            .setRecordCount(1)
            .build();
    return Signed.newBuilder().setPayload(commit.toByteString()).build();
  }

  private void exchangeFrames(Request.Builder request, int serverCount) {
    exchangeFrames(request, serverCount, Response.getDefaultInstance());
  }

  private void exchangeFrames(Request.Builder request, int serverCount, Response response) {
    Frame answer = Frame.newBuilder().setResponse(response).build();
    for (int number = 0; number < serverCount; number++) {
      monitor.observeFrame(
          "d", "s" + number, number, Frame.newBuilder().setRequest(request).build());
      monitor.observeFrame("s" + number, "d", number, answer);
    }
  }
}
