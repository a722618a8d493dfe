package no.flette.grid.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import no.flette.grid.proto.Share;
import no.flette.grid.trust.Identity;
import no.flette.platform.EventLoop;
import no.flette.platform.net.Address;
import no.flette.platform.net.Connection;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.NettyNetwork;
import no.flette.platform.net.Network;
import no.flette.platform.net.TlsCredentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the real network on loopback. It is in this module because it needs {@link Identity}. */
@Timeout(120)
class NettyNetworkTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Identity serverIdentity = Identity.generateIdentity(random);
  private final Identity clientIdentity = Identity.generateIdentity(random);
  private final List<Throwable> defects = Collections.synchronizedList(new ArrayList<>());
  private final EventLoop loop = new EventLoop("test", defects::add);
  private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
  private NettyNetwork server;
  private NettyNetwork client;
  private Address address;

  private static final class Recorder implements Connection.Listener {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<IOException> closeCause = new CompletableFuture<>();

    @Override
    public void onFrame(byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onClose(IOException cause) {
      assertThat(closeCause.complete(cause)).isTrue();
    }
  }

  @BeforeEach
  void startNetworks() throws Exception {
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address(probe.getInetAddress().getHostAddress(), probe.getLocalPort());
    }
    server = new NettyNetwork(loop, serverIdentity.toTlsCredentials());
    client = new NettyNetwork(loop, clientIdentity.toTlsCredentials());
    callOnLoop(() -> server.listenOnAddress(address, accepted::add));
  }

  @AfterEach
  void stopNetworks() {
    client.close();
    server.close();
    loop.close();
    assertThat(defects).isEmpty();
  }

  /** Some of the resets arrive between the TCP handshake and the first write of the TLS one. */
  @Test
  void connectFailsIfThePeerResetsAtOnce() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
      Address resetting =
          new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
      List<CompletableFuture<Connection>> results = new ArrayList<>();
      for (int attempt = 0; attempt < 500; attempt++) {
        results.add(
            callOnLoop(() -> client.connectToPeer(resetting, serverIdentity.getFingerprint())));
        try (Socket accepted = listener.accept()) {
          accepted.setSoLinger(true, 0);
        }
      }
      for (CompletableFuture<Connection> result : results) {
        assertThatThrownBy(() -> result.get(30, TimeUnit.SECONDS))
            .hasCauseInstanceOf(ConnectException.class);
      }
    }
  }

  @Test
  void authenticatesBothEndsAndDeliversFramesInOrder() throws Exception {
    Connection outgoing = connectToPeer(serverIdentity.getFingerprint());
    List<MessageLite> messages =
        new ArrayList<>(List.of(createMessage(0), createMessage(Network.MAX_FRAME_BYTES - 5)));
    for (int i = 0; i < 500; i++) {
      messages.add(createMessage(random.nextInt(1 << random.nextInt(1, 19))));
    }
    startRecorder(outgoing);
    loop.execute(() -> messages.forEach(outgoing::sendMessage));
    Connection incoming = accepted.take();
    Recorder recorder = startRecorder(incoming);

    assertThat(incoming.getPeer()).isEqualTo(clientIdentity.getFingerprint());
    long expectedBytes = 0;
    for (MessageLite message : messages) {
      assertThat(Arrays.mismatch(recorder.frames.take(), message.toByteArray())).isEqualTo(-1);
      expectedBytes += Integer.BYTES + message.getSerializedSize();
    }
    // The count includes the overhead of TLS.
    assertThat(callOnLoop(incoming::getReceivedBytes))
        .isBetween(expectedBytes, expectedBytes * 101 / 100);
    while (callOnLoop(outgoing::getUnsentBytes) != 0) {
      Thread.sleep(1);
    }
  }

  @Test
  void rejectsServerWithAnotherKey() {
    assertThatThrownBy(() -> connectToPeer(clientIdentity.getFingerprint()))
        .hasMessageContaining("the peer has key " + serverIdentity.getFingerprint().hex());
  }

  @Test
  void rejectsClientThatDoesNotOwnItsCertificate() throws Exception {
    var credentials =
        new TlsCredentials(
            Identity.generateIdentity(random).toTlsCredentials().privateKey(),
            clientIdentity.toTlsCredentials().certificate());
    try (NettyNetwork mismatched = new NettyNetwork(loop, credentials)) {
      var result =
          callOnLoop(() -> mismatched.connectToPeer(address, serverIdentity.getFingerprint()));
      Connection connection = result.exceptionally(_ -> null).get();
      if (connection != null) { // In TLS 1.3 the client finishes before the server has checked it.
        startRecorder(connection).closeCause.get();
      }
    }
    assertThat(callOnLoop(accepted::size)).isZero();
  }

  @Test
  void closesPlaintextConnectionAndKeepsListening() throws Exception {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().readAllBytes().length).isLessThan(16); // At most an alert.
    }
    connectToPeer(serverIdentity.getFingerprint());
    assertThat(accepted.take().getPeer()).isEqualTo(clientIdentity.getFingerprint());
  }

  @Test
  void reportsPortInUse() {
    assertThatThrownBy(() -> callOnLoop(() -> client.listenOnAddress(address, accepted::add)))
        .cause()
        .isInstanceOf(BindException.class)
        .hasMessageContaining("cannot listen on " + address);
  }

  @Test
  void reportsStoppedServerAndRebindsItsPort() throws Exception {
    Recorder recorder = startRecorder(connectToPeer(serverIdentity.getFingerprint()));
    accepted.take();
    server.close();

    assertThat(recorder.closeCause.get()).hasMessageContaining("closed by the peer");
    server = new NettyNetwork(loop, serverIdentity.toTlsCredentials());
    callOnLoop(() -> server.listenOnAddress(address, accepted::add));
    assertThat(connectToPeer(serverIdentity.getFingerprint()).getPeer())
        .isEqualTo(serverIdentity.getFingerprint());
  }

  @Test
  void closesConnectionOnOversizedFrame() throws Exception {
    Connection outgoing = connectToPeer(serverIdentity.getFingerprint());
    Recorder sender = startRecorder(outgoing);
    loop.execute(() -> outgoing.sendMessage(createMessage(2000)));
    Connection incoming = accepted.take();
    loop.execute(() -> incoming.setMaxFrameBytes(1000));
    Recorder receiver = startRecorder(incoming);

    assertThat(receiver.closeCause.get()).hasMessageContaining("the limit is 1000");
    assertThat(receiver.frames).isEmpty();
    assertThat(sender.closeCause.get()).isNotNull();
  }

  @Test
  void suspendedReadingAppliesBackPressure() throws Exception {
    Connection outgoing = connectToPeer(serverIdentity.getFingerprint());
    startRecorder(outgoing);
    Connection incoming = accepted.take();
    Recorder recorder = startRecorder(incoming);
    MessageLite message = createMessage(1 << 20);
    int frameCount = 128;
    loop.execute(() -> {
      incoming.setReading(false);
      Collections.nCopies(frameCount, message).forEach(outgoing::sendMessage);
    });
    Thread.sleep(700);

    assertThat(recorder.frames).isEmpty();
    assertThat(callOnLoop(incoming::getReceivedBytes)).isLessThan(4 << 20);
    assertThat(callOnLoop(outgoing::getUnsentBytes)).isGreaterThan(32 << 20);
    loop.execute(() -> incoming.setReading(true));
    for (int i = 0; i < frameCount; i++) {
      assertThat(recorder.frames.take()).hasSize(message.getSerializedSize());
    }
  }

  @Test
  void deliversFramesSentBeforeLocalClose() throws Exception {
    Connection outgoing = connectToPeer(serverIdentity.getFingerprint());
    Recorder sender = startRecorder(outgoing);
    Recorder receiver = startRecorder(accepted.take());
    loop.execute(() -> {
      outgoing.sendMessage(createMessage(10));
      outgoing.close();
      outgoing.sendMessage(createMessage(20));
    });

    assertThat(sender.closeCause.get()).hasMessage("connection closed locally");
    receiver.closeCause.get();
    assertThat(receiver.frames).hasSize(1);
  }

  private Connection connectToPeer(Fingerprint expectedPeer) throws Exception {
    return callOnLoop(() -> client.connectToPeer(address, expectedPeer)).get();
  }

  private Recorder startRecorder(Connection connection) {
    Recorder recorder = new Recorder();
    loop.execute(() -> connection.startReceiving(recorder));
    return recorder;
  }

  private static MessageLite createMessage(int size) {
    byte[] data = new byte[size];
    new SplittableRandom(size).nextBytes(data);
    return Share.newBuilder().setData(ByteString.copyFrom(data)).build();
  }

  private <T> T callOnLoop(Callable<T> task) throws Exception {
    var result = new FutureTask<>(task);
    loop.execute(result);
    return result.get();
  }
}
