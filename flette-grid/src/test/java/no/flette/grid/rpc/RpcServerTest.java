package no.flette.grid.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.Hello;
import no.flette.grid.proto.Request;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipEdit;
import no.flette.grid.trust.TestGrid;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

class RpcServerTest {
  private final RpcFixture fixture = new RpcFixture();
  private final TestGrid grid = fixture.grid;
  private final SimulatedWorld world = fixture.world;
  private final Identity carol = Identity.generateIdentity(grid.random);

  RpcServerTest() throws IOException {}

  @Test
  void newDevicePresentsItsEnrollmentAndGrantsBeforeItIsUp() throws IOException {
    Membership enrolled =
        grid.applyChange(edit -> edit.addDevice("carol", carol.getPublicIdentity()));
    Membership granted =
        grid.applyChange(enrolled, edit -> edit.grantAccess("carol", grid.folder, true));
    var client = fixture.startClient(fixture.clientNode, carol, granted);

    assertThat(client.events).containsExactly("up");
    assertThat(fixture.serverStore.getMembership().getDigest()).isEqualTo(granted.getDigest());
  }

  @Test
  void divergedMembershipsLargerThanOneBatchConverge() throws IOException {
    Membership serverSide = grid.applyChange(edit -> addManyFacts(edit, 1));
    Membership clientSide = grid.applyChange(edit -> addManyFacts(edit, 2));
    world.awaitResult(fixture.serverStore.mergeStatements(serverSide.listStatements()));
    var client = fixture.startClient(fixture.clientNode, grid.alice, clientSide);
    Membership expected = serverSide.mergeStatements(clientSide.listStatements());

    assertThat(clientSide.toBytes().length).isGreaterThan(2 * Membership.MAX_STATEMENT_BYTES);
    assertThat(world.runUntil(client.link::isUp, Duration.ofMinutes(1))).isTrue();
    assertThat(
            List.of(
                client.store.getMembership().getDigest(),
                fixture.serverStore.getMembership().getDigest()))
        .containsOnly(expected.getDigest());
  }

  @Test
  void statementsSpreadFromOneClientToAnother() throws IOException {
    var alice = fixture.startClient();
    var bob = fixture.startClient(world.addNode("bob"), grid.bob, grid.membership);
    Membership changed = grid.applyChange(edit -> edit.rotateKey(grid.folder));
    world.awaitResult(alice.store.mergeStatements(changed.listStatements()));
    world.runFor(Duration.ofSeconds(2));

    assertThat(bob.store.getMembership().getDigest()).isEqualTo(changed.getDigest());
    assertThat(bob.events).containsExactly("up");
  }

  @Test
  void revokedDeviceIsDisconnectedAndToldWhy() throws IOException {
    var client = fixture.startClient();
    world.awaitResult(
        fixture.serverStore.mergeStatements(
            grid.applyChange(edit -> edit.revokeDevice("alice")).listStatements()));
    world.runFor(Duration.ofMinutes(5));

    assertThat(client.events).containsExactly("up", "down");
    assertThat(client.link.getLastFailure()).hasMessage("device 'alice' is revoked");
    assertThat(client.store.getMembership().getDigest()).isEqualTo(grid.membership.getDigest());
  }

  @Test
  void deviceOfAnotherGridIsRefused() throws IOException {
    Administrator other = Administrator.generateKeys(grid.random);
    MembershipEdit edit = other.startEdit(other.createMembership());
    edit.addServer(0, TestGrid.SERVER_ADDRESS, grid.server.getFingerprint());
    edit.addDevice("carol", carol.getPublicIdentity());
    var client = fixture.startClient(fixture.clientNode, carol, edit.toMembership());

    assertThat(client.events).isEmpty();
    assertThat(client.link.getLastFailure())
        .hasMessageContaining("not signed by this grid's administrator");
    assertThat(fixture.serverStore.getMembership().getDigest())
        .isEqualTo(grid.membership.getDigest());
  }

  @Test
  void requestBeforeHelloClosesTheConnection() throws IOException {
    RpcChannel channel = fixture.startChannel(fixture.connectToServer(carol.getFingerprint()));

    assertThatThrownBy(() -> world.awaitResult(channel.sendRequest(RpcFixture.REQUEST)))
        .hasMessageContaining("closed");
    assertThat(fixture.requests).isEmpty();
  }

  @Test
  void unknownPeerCannotSendLargeFrames() throws IOException {
    RpcChannel channel = fixture.startChannel(fixture.connectToServer(carol.getFingerprint()));
    Hello.Builder hello =
        Hello.newBuilder().setMembershipDigest(ByteString.copyFrom(new byte[2 << 20]));

    assertThatThrownBy(() ->
            world.awaitResult(channel.sendRequest(Request.newBuilder().setHello(hello).build())))
        .hasMessageContaining("closed");
  }

  @Test
  void unsupportedProtocolVersionIsRefused() throws IOException {
    RpcChannel channel = fixture.startChannel(fixture.connectToServer(grid.alice.getFingerprint()));
    Request hello =
        Request.newBuilder().setHello(Hello.newBuilder().setProtocolVersion(99)).build();

    assertThatThrownBy(() -> world.awaitResult(channel.sendRequest(hello)))
        .matches(error -> RemoteException.hasCode(error, Failure.Code.UNSUPPORTED_VERSION));
  }

  @Test
  void unknownPeersAreLimitedInCountAndTime() throws IOException {
    for (int i = 0; i < 2 * RpcServer.MAX_UNKNOWN_PEER_COUNT; i++) {
      fixture.startChannel(fixture.connectToServer(carol.getFingerprint()));
    }
    var client = fixture.startClient();
    assertThat(fixture.server.getConnectionCount()).isEqualTo(RpcServer.MAX_UNKNOWN_PEER_COUNT + 1);

    world.runFor(RpcServer.ADMISSION_TIMEOUT);
    assertThat(fixture.server.getConnectionCount()).isOne();
    assertThat(client.events).containsExactly("up");
  }

  private void addManyFacts(MembershipEdit edit, int retentionDays) throws IOException {
    for (int i = 0; i < 60_000; i++) {
      edit.setRetention(grid.folder, Duration.ofDays(retentionDays));
    }
  }
}
