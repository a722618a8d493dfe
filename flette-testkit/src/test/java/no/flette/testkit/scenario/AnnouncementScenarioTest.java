package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.FeedBatch;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Share;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Small saves whose content is sent with their announcements. */
class AnnouncementScenarioTest {
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, 12, 2);
  private final List<Frame> frames = new ArrayList<>();

  AnnouncementScenarioTest() throws IOException {
    cluster.awaitSynced();
    cluster.getWorld().runFor(Duration.ofSeconds(5));
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> frames.add((Frame) message));
  }

  @Test
  void smallSaveArrivesWithoutARead() throws IOException {
    saveAndVerify();

    assertThat(frames).noneMatch(frame -> frame.getRequest().hasGetShares());
  }

  @Test
  void wrongAnnouncedSharesAreReplacedByReads() throws IOException {
    cluster
        .getWorld()
        .getNetwork()
        .setFrameRewriter((_, message, bytes) ->
            ((Frame) message).getNotification().hasFeedBatch()
                ? replaceContentShares((Frame) message).toByteArray()
                : bytes);

    saveAndVerify();

    assertThat(frames).anyMatch(frame -> frame.getRequest().hasGetShares());
  }

  private void saveAndVerify() throws IOException {
    cluster.getDevice(0).writeText("plan.dwg", "a small save");
    cluster.getWorld().runFor(Duration.ofSeconds(1));
    assertThat(cluster.getDevice(1).readText("plan.dwg")).isEqualTo("a small save");
  }

  /** Gives each share zeros and the matching checksum. */
  private static Frame replaceContentShares(Frame frame) {
    FeedBatch.Builder batch = FeedBatch.newBuilder();
    for (Announcement announcement :
        frame.getNotification().getFeedBatch().getAnnouncementsList()) {
      Announcement.Builder wrong = announcement.toBuilder().clearContentShares();
      for (Share share : announcement.getContentSharesList()) {
        ByteString zeros = ByteString.copyFrom(new byte[share.getData().size()]);
        wrong.addContentShares(
            share.toBuilder().setData(zeros).setCrc32C(ShareMessages.computeChecksum(zeros)));
      }
      batch.addAnnouncements(wrong);
    }
    return frame.toBuilder()
        .setNotification(frame.getNotification().toBuilder().setFeedBatch(batch))
        .build();
  }
}
