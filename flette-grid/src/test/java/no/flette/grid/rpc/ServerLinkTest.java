package no.flette.grid.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.TestGrid;
import no.flette.platform.net.Address;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

class ServerLinkTest {
  private final RpcFixture fixture = new RpcFixture();
  private final TestGrid grid = fixture.grid;
  private final SimulatedWorld world = fixture.world;
  private final RpcFixture.Client client = fixture.startClient();

  ServerLinkTest() throws IOException {}

  @Test
  void reconnectsWithinTheBackoffLimitAfterALongOutage() throws IOException {
    fixture.serverNode.crashNode();
    world.runFor(Duration.ofHours(1));
    assertThatThrownBy(() -> world.awaitResult(client.link.sendRequest(RpcFixture.REQUEST)))
        .hasMessageContaining("server 0 is unreachable");

    fixture.startServer(grid.server, TestGrid.SERVER_ADDRESS, grid.membership);
    world.runFor(Duration.ofSeconds(4));
    assertThat(client.events).containsExactly("up", "down", "up");
  }

  @Test
  void disabledLinkSendsNothing() {
    client.link.setEnabled(false);
    world.runFor(Duration.ofSeconds(1));
    long initialBytes = world.getNetwork().getSentBytes();
    world.runFor(Duration.ofHours(1));
    assertThat(world.getNetwork().getSentBytes()).isEqualTo(initialBytes);

    client.link.setEnabled(true);
    world.runFor(Duration.ofSeconds(1));
    assertThat(client.events).containsExactly("up", "down", "up");
  }

  @Test
  void eventsAlternateUnderRandomTogglingAndResets() {
    SplittableRandom random = world.forkRandom();
    for (int i = 0; i < 3000; i++) {
      client.link.setEnabled(random.nextInt(3) > 0);
      world.getNetwork().resetConnections(fixture.clientNode, 0.1);
      world.runFor(Duration.ofMillis(random.nextInt(30)));
    }
    client.link.setEnabled(true);
    world.runFor(Duration.ofMinutes(1));

    assertThat(String.join("", client.events).replace("updown", "")).isEqualTo("up");
    assertThat(client.events).hasSizeGreaterThan(100);
    assertThat(fixture.server.getConnectionCount()).isOne();
  }

  @Test
  void followsItsNumberToAReplacementServer() throws IOException {
    Identity replacement = Identity.generateIdentity(grid.random);
    Address address = new Address("replacement", 7000);
    Membership replaced =
        grid.applyChange(edit -> {
          edit.removeServer(0);
          edit.addServer(0, address, replacement.getFingerprint());
        });
    world.awaitResult(client.store.mergeStatements(replaced.listStatements()));
    fixture.startServer(replacement, address, replaced);
    world.runFor(Duration.ofSeconds(4));

    assertThat(client.link.findChannel().orElseThrow().getPeer())
        .isEqualTo(replacement.getFingerprint());
  }
}
