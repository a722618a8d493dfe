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
    MembershipStore.create(node.getFileSystem("home"), grid.membership);
    store = MembershipStore.open(node.getEnvironment().scheduler(), node.getFileSystem("home"));
  }

  @Test
  void concurrentMergesAreAllDurableAndNotifyOncePerChange() throws IOException {
    List<Signed> draining =
        grid.applyChange(edit -> edit.setServerDraining(0, true)).listStatements();
    List<Hash> digests = new ArrayList<>();
    store.addListener(() -> digests.add(store.get().getDigest()));
    var first = store.merge(revoked.listStatements());
    var duplicate = store.merge(revoked.listStatements());
    world.await(CompletableFuture.allOf(first, duplicate, store.merge(draining)));
    node.losePower();

    Hash expected = revoked.merge(draining).getDigest();
    assertThat(digests).containsExactly(revoked.getDigest(), expected);
    assertThat(MembershipStore.load(node.getFileSystem("home")).getDigest()).isEqualTo(expected);
  }

  @Test
  void invalidStatementFailsOnlyItsOwnMerge() throws IOException {
    var invalid = store.merge(List.of(Signed.getDefaultInstance()));
    world.await(store.merge(revoked.listStatements()));

    assertThatThrownBy(() -> world.await(invalid)).hasMessageContaining("not signed");
    assertThat(store.get().getDigest()).isEqualTo(revoked.getDigest());
  }

  @Test
  void revocationAppliesOnAFullDiskAndIsSavedByTheNextMerge() throws IOException {
    node.getDisk("home").setUsableBytes(0);
    assertThatThrownBy(() -> world.await(store.merge(revoked.listStatements())))
        .isInstanceOf(IOException.class);
    assertThat(store.get().canRead("bob", grid.folder)).isFalse();

    node.getDisk("home").setUsableBytes(1 << 20);
    world.await(store.merge(revoked.listStatements()));
    assertThat(MembershipStore.load(node.getFileSystem("home")).getDigest())
        .isEqualTo(revoked.getDigest());
  }
}
