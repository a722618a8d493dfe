package no.flette.grid.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.grid.proto.Signed;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

class MembershipStoreTest {
  private final TestGrid grid = new TestGrid();
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("node");
  private final Membership revoked = grid.applyChange(edit -> edit.revokeDevice("bob"));
  private final MembershipStore store;

  MembershipStoreTest() throws IOException {
    MembershipStore.createStore(node.getFileSystem("home"), grid.membership);
    store =
        MembershipStore.openStore(node.getEnvironment().scheduler(), node.getFileSystem("home"));
  }

  @Test
  void concurrentMergesAreAllDurableAndNotifyOncePerChange() throws IOException {
    List<Signed> draining =
        grid.applyChange(edit -> edit.setServerDraining(0, true)).listStatements();
    List<Hash> digests = new ArrayList<>();
    store.addListener(() -> digests.add(store.getMembership().getDigest()));
    var first = store.mergeStatements(revoked.listStatements());
    var duplicate = store.mergeStatements(revoked.listStatements());
    world.awaitResult(CompletableFuture.allOf(first, duplicate, store.mergeStatements(draining)));
    node.losePower();

    Hash expected = revoked.mergeStatements(draining).getDigest();
    assertThat(digests).containsExactly(revoked.getDigest(), expected);
    assertThat(MembershipStore.loadMembership(node.getFileSystem("home")).getDigest())
        .isEqualTo(expected);
  }

  @Test
  void invalidStatementFailsOnlyItsOwnMerge() throws IOException {
    var invalid = store.mergeStatements(List.of(Signed.getDefaultInstance()));
    world.awaitResult(store.mergeStatements(revoked.listStatements()));

    assertThatThrownBy(() -> world.awaitResult(invalid)).hasMessageContaining("not signed");
    assertThat(store.getMembership().getDigest()).isEqualTo(revoked.getDigest());
  }

  @Test
  void revocationAppliesOnAFullDiskAndIsSavedByTheNextMerge() throws IOException {
    node.getDisk("home").setUsableBytes(0);
    assertThatThrownBy(() -> world.awaitResult(store.mergeStatements(revoked.listStatements())))
        .isInstanceOf(IOException.class);
    assertThat(store.getMembership().canRead("bob", grid.folder)).isFalse();

    node.getDisk("home").setUsableBytes(1 << 20);
    world.awaitResult(store.mergeStatements(revoked.listStatements()));
    assertThat(MembershipStore.loadMembership(node.getFileSystem("home")).getDigest())
        .isEqualTo(revoked.getDigest());
  }
}
