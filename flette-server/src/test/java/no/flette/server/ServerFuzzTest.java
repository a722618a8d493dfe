package no.flette.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import no.flette.core.DotSet;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Request;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.fuzz.Mutator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ServerFuzzTest {
  private static final String SEEDS = "no.flette.simulation.fuzz.Fuzzer#listSeeds";

  private TestGrid grid;
  private Mutator mutator;
  private List<TestSegment> segments;

  /** Sends each recorded request, of devices and of servers, in mutated form and as each type. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(SEEDS)
  void everyRequestIsAnsweredAndStoredSharesStayIntact(long seed) throws IOException {
    Map<Request.BodyCase, Request> samples = new TreeMap<>();
    grid = new TestGrid(seed, 10, TestGrid.CONFIG);
    grid.world
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> {
          Request request = ((Frame) message).getRequest();
          samples.put(request.getBodyCase(), request);
        });
    fillGrid();
    grid.reader.subscribeToServer(0, DotSet.ofRange(1, 1, 2), 5);
    grid.wipeAndStartServers(List.of(9));
    grid.runForSeconds(5);
    grid.verifyShares();
    // A mutated Hello ends the connection's handshake, which FrameFuzzTest covers.
    samples.remove(Request.BodyCase.HELLO);
    List<Request> corpus = new ArrayList<>(samples.values());
    for (Request sample : List.copyOf(corpus)) {
      corpus.addAll(convertToEveryType(sample));
    }

    for (int count = 0; count < 3000; count++) {
      Request sample =
          corpus.get(grid.random.nextInt(count % 2 == 0 ? samples.size() : corpus.size()));
      Request request = parseRequest(mutator.mutateMessage(sample.toByteArray())).orElse(sample);
      if (request.hasBarrier()) {
        // A barrier waits for the feed, which a mutated Subscribe may have left without credit.
        grid.writer.addCredit(0, 100);
      }
      try {
        grid.writer.callServer(0, request.toBuilder());
      } catch (IOException refusal) {
        assertThat(refusal.getMessage()).isNotBlank();
      }
    }

    segments.add(grid.writeSegment(100, TestGrid.FIRST_TEN));
    assertHeld(0);
    grid.getNode(0).wipeStores();
    grid.startServers(List.of(0));
    assertHeld(0);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(SEEDS)
  void damagedVolumesServeNoWrongShareAndAreRepaired(long seed) throws IOException {
    grid = new TestGrid(seed, 10, TestGrid.CONFIG);
    fillGrid();
    for (int number = 0; number < 6; number++) {
      grid.getNode(number).crashNode();
      SimulatedDisk disk = grid.getDisk(number);
      for (Map.Entry<String, FileStat> file : disk.listRecursively().entrySet()) {
        if (file.getValue().type() == FileStat.Type.FILE) {
          disk.writeFile(file.getKey(), mutator.mutateBytes(disk.readFile(file.getKey())));
        }
      }
      if (number % 2 == 0) {
        grid.getNode(number).wipeStores();
      }
      grid.startServers(List.of(number));
      for (TestSegment segment : segments) {
        assertThat(
                grid.reader
                    .callServer(number, segment.createGetShares())
                    .getShares()
                    .getShares(0)
                    .getData())
            .isIn(ByteString.EMPTY, segment.encodeShare(number).getData());
      }
      grid.runForSeconds(30);
      assertHeld(number);
    }
  }

  private void fillGrid() throws IOException {
    mutator = new Mutator(grid.random);
    grid.startServers(TestGrid.FIRST_TEN);
    grid.awaitRecovery(TestGrid.FIRST_TEN);
    segments = new ArrayList<>();
    for (int shareBytes : List.of(1, 40, 300, 60)) {
      segments.add(grid.writeSegment(shareBytes, TestGrid.FIRST_TEN));
    }
    grid.writeCheckpoint(segments, List.of());
  }

  private void assertHeld(int number) throws IOException {
    for (TestSegment segment : segments) {
      assertThat(grid.hasShare(number, segment)).as("share on server " + number).isTrue();
    }
  }

  /** Returns a request of each type whose body parses from the body of {@code sample}. */
  private static List<Request> convertToEveryType(Request sample) throws IOException {
    CodedInputStream input =
        sample.toBuilder().clearFolderId().build().toByteString().newCodedInput();
    ByteString body = input.readTag() == 0 ? ByteString.EMPTY : input.readBytes();
    List<Request> requests = new ArrayList<>();
    for (Request.BodyCase type :
        EnumSet.complementOf(EnumSet.of(Request.BodyCase.BODY_NOT_SET, Request.BodyCase.HELLO))) {
      byte[] bytes = new byte[CodedOutputStream.computeBytesSize(type.getNumber(), body)];
      CodedOutputStream.newInstance(bytes).writeBytes(type.getNumber(), body);
      parseRequest(bytes)
          .ifPresent(request ->
              requests.add(request.toBuilder().setFolderId(sample.getFolderId()).build()));
    }
    return requests;
  }

  private static Optional<Request> parseRequest(byte[] bytes) {
    try {
      return Optional.of(Request.parseFrom(bytes));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
