package no.flette.testkit.grid;

import static no.flette.testkit.grid.TestClient.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.PathState;
import no.flette.core.SegmentMerge;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.SegmentCodec;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.CheckpointHeader;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Request;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a server receives does not confirm even a completely right guess of the plaintext. */
class ConfidentialityTest {
  private static final String PATH = "tender";

  private final Set<ByteString> commits = new LinkedHashSet<>();
  private final Set<ByteString> checkpointHeaders = new LinkedHashSet<>();
  private SimulatedCluster cluster;
  private TestClient writer;

  @BeforeEach
  void recordRequests() throws IOException {
    cluster = new SimulatedCluster(1, 10, 2, Duration.ofSeconds(8));
    cluster.startServers();
    writer = new TestClient(cluster, 0);
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> {
          Request request = ((Frame) message).getRequest();
          if (request.hasPutCommit()) {
            commits.add(request.getPutCommit().getCommit().getPayload());
          } else if (request.hasPutCheckpoint()) {
            checkpointHeaders.add(request.getPutCheckpoint().getHeader());
          }
        });
  }

  @Test
  void commitHasNoHashOfTheSegment() throws IOException {
    byte[] guess = SegmentCodec.encodeSegment(commitDirectory().segment());

    Commit commit = Commit.parseFrom(commits.iterator().next());
    assertThat(commit.getBody(0).getSize()).isEqualTo(guess.length + 16);
    assertThat(WireTypes.toHash(commit.getBody(0).getHash())).isNotEqualTo(Hash.computeHash(guess));
  }

  @Test
  void checkpointHasNoHashOfAnEntryPage() throws IOException {
    PathState state =
        new PathState(
            List.of(new SegmentMerge(commitDirectory(), DotSet.EMPTY).getLiveRecord(0)),
            DotSet.EMPTY);
    byte[] guess = PageCodec.encodeEntries(List.of(new CheckpointEntry(PATH, state)));

    cluster.getDevice(1).startProcess();
    writer.waitUntil(() -> !checkpointHeaders.isEmpty());

    var chunk =
        CheckpointHeader.parseFrom(checkpointHeaders.iterator().next())
            .getEntryPages(0)
            .getChunks(0);
    assertThat(chunk.getSize()).isEqualTo(guess.length + 16);
    assertThat(WireTypes.toHash(chunk.getHash())).isNotEqualTo(Hash.computeHash(guess));
  }

  @Test
  void commitsOfOnePathHaveDifferentPathFilters() throws IOException {
    for (int count = 0; count < 20; count++) {
      commitDirectory();
    }

    List<ByteString> filters = new ArrayList<>();
    for (ByteString commit : commits) {
      filters.add(Commit.parseFrom(commit).getPathFilter());
    }
    assertThat(filters).hasSize(20).doesNotHaveDuplicates().allMatch(filter -> filter.size() == 3);
  }

  private CommittedSegment commitDirectory() throws IOException {
    return writer.commitSegment(
        writer.prepareSegment(List.of(createRecord(PATH, new Item.Directory())), List.of()));
  }
}
