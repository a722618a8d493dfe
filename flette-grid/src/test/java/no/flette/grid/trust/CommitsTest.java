package no.flette.grid.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import no.flette.core.ChunkRef;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.Signed;
import org.junit.jupiter.api.Test;

class CommitsTest {
  private static final Hash HASH = Hash.computeHash(new byte[1]);
  private static final List<ChunkRef> BODY =
      List.of(new ChunkRef(new PackRange(new PackId(1, 2), 0, 50), 0, 100, HASH));
  private static final ServerSet HOLDERS =
      new ServerSet(IntStream.range(245, 255).boxed().toList());

  private final TestGrid grid = new TestGrid();
  private final SignedCommit commit = signCommit(grid.alice, "alice");

  CommitsTest() throws IOException {}

  @Test
  void signedCommitRoundTrips() throws IOException {
    SignedCommit parsed = Commits.parseAndVerify(commit.signed(), grid.membership);
    assertThat(parsed).isEqualTo(commit);
    assertThat(parsed.getDots()).isEqualTo(DotSet.ofRange(commit.firstDot().replicaId(), 5, 7));
    assertThat(parsed.body()).isEqualTo(BODY);
    assertThat(parsed.holders()).isEqualTo(HOLDERS);
  }

  @Test
  void commitStaysValidAfterRevocation() throws IOException {
    Membership revoked = grid.applyChange(edit -> edit.revokeDevice("alice"));
    assertThat(revoked.canWrite("alice", grid.folder)).isFalse();
    assertThat(Commits.parseAndVerify(commit.signed(), revoked)).isEqualTo(commit);
  }

  @Test
  void readOnlyDeviceAndWrongSignerAreRejected() {
    assertThatThrownBy(() -> Commits.verifyCommit(signCommit(grid.bob, "bob"), grid.membership))
        .hasMessageContaining("no write grant");
    assertThatThrownBy(() -> Commits.verifyCommit(signCommit(grid.bob, "alice"), grid.membership))
        .hasMessageContaining("not signed");
  }

  @Test
  void signatureForAnotherDomainIsRejected() {
    Signed signed = grid.alice.signPayload(DigestDomain.STATEMENT, commit.signed().getPayload());
    assertThatThrownBy(() -> Commits.parseAndVerify(signed, grid.membership))
        .hasMessageContaining("not signed");
  }

  @Test
  void fieldsOutOfBoundsAreRejected() throws IOException {
    assertRejected(fields -> fields.setDevice("bob"), "replica ID");
    assertRejected(fields -> fields.setReplicaId(1), "replica ID");
    assertRejected(fields -> fields.setFormatVersion(2), "format version");
    assertRejected(fields -> fields.setRecordCount(-1), "record count");
    assertRejected(fields -> fields.setFirstCounter(0), "first counter");
    assertRejected(fields -> fields.setFirstCounter(Long.MAX_VALUE), "first counter");
    assertRejected(Commit.Builder::clearBody, "body chunk count");
    assertRejected(Commit.Builder::clearSegmentId, "hash length");
    assertRejected(fields -> fields.setHolders(fields.getHolders().substring(1)), "holder count");
    assertRejected(fields -> fields.setHolders(ByteString.copyFrom(new byte[10])), "duplicate");
  }

  @Test
  void everyBitFlipIsAnIoException() {
    byte[] payload = commit.signed().getPayload().toByteArray();
    for (int bit = 0; bit < payload.length * 8; bit++) {
      byte[] corrupt = payload.clone();
      corrupt[bit / 8] ^= (byte) (1 << (bit % 8));
      Signed signed = commit.signed().toBuilder().setPayload(ByteString.copyFrom(corrupt)).build();
      assertThatThrownBy(() -> Commits.parseAndVerify(signed, grid.membership))
          .isInstanceOf(IOException.class);
    }
  }

  private void assertRejected(UnaryOperator<Commit.Builder> change, String message)
      throws IOException {
    Commit changed =
        change.apply(Commit.parseFrom(commit.signed().getPayload()).toBuilder()).build();
    Signed signed = grid.alice.signPayload(DigestDomain.COMMIT, changed.toByteString());
    assertThatThrownBy(() -> Commits.parseCommit(signed)).hasMessageContaining(message);
  }

  private SignedCommit signCommit(Identity signer, String device) {
    return Commits.signCommit(
        signer,
        new Commits.Draft(
            grid.folder,
            Replica.generateReplica(device, grid.random),
            5,
            3,
            HASH,
            BODY,
            HASH,
            HOLDERS,
            ByteString.EMPTY,
            /* isImport= */ false));
  }
}
