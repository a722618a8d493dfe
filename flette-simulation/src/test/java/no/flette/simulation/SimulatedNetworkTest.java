package no.flette.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.platform.net.Address;
import no.flette.platform.net.Connection;
import no.flette.platform.net.Fingerprint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final Address ADDRESS = new Address("server", 1);
  private static final Fingerprint SERVER_KEY = new Fingerprint("aa");
  private static final Fingerprint CLIENT_KEY = new Fingerprint("bb");

  private static final class Recorder implements Connection.Listener {
    final List<Integer> frameLengths = new ArrayList<>();
    int closeCount;

    @Override
    public void onFrame(byte[] frame) {
      frameLengths.add(frame.length);
    }

    @Override
    public void onClose(IOException cause) {
      closeCount++;
    }
  }

  private final SimulatedWorld world = new SimulatedWorld(3);
  private final SimulatedNetwork network = world.getNetwork();
  private final SimulatedNode server = world.addNode("server");
  private final SimulatedNode client = world.addNode("client");
  private final Recorder serverEvents = new Recorder();
  private final Recorder clientEvents = new Recorder();
  private Connection connection;

  @BeforeEach
  void openConnection() throws IOException {
    server
        .getNetwork(SERVER_KEY)
        .listenOnAddress(ADDRESS, accepted -> accepted.startReceiving(serverEvents));
    connection =
        world.awaitResult(client.getNetwork(CLIENT_KEY).connectToPeer(ADDRESS, SERVER_KEY));
    connection.startReceiving(clientEvents);
  }

  @Test
  void resetDeliversOrderedPrefixAndClosesBothEnds() {
    IntStream.range(1, 100).forEach(this::sendBytes);
    network.resetConnections(client, 1);
    world.runFor(Duration.ofSeconds(1));
    int frameCount = serverEvents.frameLengths.size();
    assertThat(frameCount).isBetween(1, 98);
    assertThat(serverEvents.frameLengths)
        .isEqualTo(IntStream.range(3, 3 + frameCount).boxed().toList());
    assertThat(List.of(serverEvents.closeCount, clientEvents.closeCount)).containsOnly(1);
  }

  @Test
  void blockedLinkHoldsFramesAndFailsConnects() {
    network.blockLink(client, server);
    sendBytes(1);
    assertThatThrownBy(() ->
            world.awaitResult(client.getNetwork(CLIENT_KEY).connectToPeer(ADDRESS, SERVER_KEY)))
        .hasMessageContaining("timed out");
    assertThat(serverEvents.frameLengths).isEmpty();
    network.healPartitions();
    world.runFor(Duration.ofSeconds(1));
    assertThat(serverEvents.frameLengths).hasSize(1);
  }

  @Test
  void powerLossIsSilentUntilPeerSends() {
    server.losePower();
    world.runFor(Duration.ofSeconds(1));
    assertThat(clientEvents.closeCount).isZero();
    sendBytes(1);
    world.runFor(Duration.ofSeconds(1));
    assertThat(clientEvents.closeCount).isOne();
  }

  @Test
  void uplinkLimitDelaysFrameAndAppliesBackPressure() {
    network.limitUplink(client, 1_000_000);
    sendBytes(2_000_000);
    world.runFor(Duration.ofMillis(1900));
    assertThat(serverEvents.frameLengths).isEmpty();
    assertThat(connection.getUnsentBytes()).isPositive();
    world.runFor(Duration.ofMillis(200));
    assertThat(serverEvents.frameLengths).hasSize(1);
  }

  @Test
  void serverWithAnotherKeyIsRejected() {
    assertThatThrownBy(() ->
            world.awaitResult(client.getNetwork(CLIENT_KEY).connectToPeer(ADDRESS, CLIENT_KEY)))
        .hasMessageContaining("unexpected key");
  }

  private void sendBytes(int length) {
    connection.sendMessage(BytesValue.of(ByteString.copyFrom(new byte[length])));
  }
}
