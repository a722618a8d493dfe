package no.flette.grid.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import no.flette.grid.FolderId;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.proto.Signed;
import no.flette.platform.net.Address;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private final TestGrid grid = new TestGrid();
  private final Identity carol = Identity.generateIdentity(grid.random);

  MembershipTest() throws IOException {}

  @Test
  void onlyMembersReadTheFolderNameAndKey() throws IOException {
    Membership membership =
        grid.applyChange(edit -> edit.addDevice("carol", carol.getPublicIdentity()));
    byte[] bytes = membership.toBytes();
    Membership parsed = Membership.parseMembership(bytes, SignatureVerifier.ED25519);
    FolderAccess writer = parsed.listFolders(grid.alice).getFirst();
    FolderAccess reader = parsed.listFolders(grid.bob).getFirst();
    FolderAccess recovered =
        Administrator.parseKeys(grid.administrator.toBytes()).listFolders(parsed).getFirst();

    assertThat(parsed.getDigest()).isEqualTo(membership.getDigest());
    assertThat(List.of(writer.name(), reader.name(), recovered.name()))
        .containsOnly(TestGrid.FOLDER_NAME);
    assertThat(writer.canWrite()).isTrue();
    assertThat(reader.canWrite()).isFalse();
    assertThat(writer.retention()).isEqualTo(Duration.ofDays(30));
    assertThat(writer.keys().getKey(0))
        .hasSize(32)
        .isEqualTo(reader.keys().getKey(0))
        .isEqualTo(recovered.keys().getKey(0));
    assertThat(parsed.listFolders(carol)).isEmpty();
    assertThat(parsed.listFolders(grid.server)).isEmpty();
    assertThat(new String(bytes, StandardCharsets.ISO_8859_1))
        .doesNotContain(
            TestGrid.FOLDER_NAME, new String(writer.keys().getKey(0), StandardCharsets.ISO_8859_1));
  }

  @Test
  void revocationRotatesTheKeyAndLaterMembersReadAllEpochs() throws IOException {
    FolderKeys oldKeys = grid.membership.listFolders(grid.bob).getFirst().keys();
    Membership revoked = grid.applyChange(edit -> edit.revokeDevice("bob"));
    Membership extended = grid.applyChange(revoked, this::enrollCarol);
    FolderKeys keys = extended.listFolders(carol).getFirst().keys();

    assertThat(extended.listFolders(grid.bob)).isEmpty();
    assertThat(extended.findMember(grid.bob.getFingerprint())).isEmpty();
    assertThat(
            extended
                .buildIndex()
                .ensureFolder(grid.folder.value())
                .newestKeys
                .get("bob")
                .getEpoch())
        .isZero();
    assertThat(keys.getCurrentEpoch()).isOne();
    assertThat(keys.getKey(0)).isEqualTo(oldKeys.getKey(0));
    assertThat(keys.getKey(1))
        .isNotEqualTo(keys.getKey(0))
        .isEqualTo(revoked.listFolders(grid.alice).getFirst().keys().getKey(1));
    assertThatThrownBy(() -> oldKeys.getKey(1)).hasMessageContaining("no key for epoch 1");
  }

  @Test
  void concurrentStatementsConvergeInAnyOrderAndRevocationWins() throws IOException {
    List<Signed> statements =
        new ArrayList<>(grid.applyChange(edit -> edit.revokeDevice("bob")).listStatements());
    Membership branch =
        grid.applyChange(edit -> edit.setRetention(grid.folder, Duration.ofDays(1)));
    statements.addAll(
        grid.applyChange(branch, edit -> edit.grantAccess("bob", grid.folder, true))
            .listStatements());
    statements.addAll(
        grid.applyChange(edit -> edit.setRetention(grid.folder, Duration.ofDays(2)))
            .listStatements());
    Membership expected = grid.administrator.createMembership().mergeStatements(statements);
    assertThat(expected.canRead("bob", grid.folder)).isFalse();

    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(statements, new Random(seed));
      Membership actual = grid.administrator.createMembership();
      for (Signed statement : statements) {
        actual = actual.mergeStatements(List.of(statement));
        assertThat(actual.listFolders(grid.alice)).hasSizeLessThan(2);
      }
      assertThat(actual.getDigest()).isEqualTo(expected.getDigest());
      assertThat(actual.listFolders(grid.alice)).isEqualTo(expected.listFolders(grid.alice));
      assertThat(actual.listDevices()).isEqualTo(expected.listDevices());
    }
  }

  @Test
  void revokedAccessBeatsConcurrentGrantsButNotALaterOne() throws IOException {
    Membership revoked = grid.applyChange(edit -> edit.revokeAccess("bob", grid.folder));
    Membership branch = grid.applyChange(edit -> edit.grantAccess("bob", grid.folder, false));
    branch = grid.applyChange(branch, edit -> edit.grantAccess("bob", grid.folder, true));
    Membership merged = revoked.mergeStatements(branch.listStatements());
    assertThat(merged.canRead("bob", grid.folder)).isFalse();

    Membership granted =
        grid.applyChange(merged, edit -> edit.grantAccess("bob", grid.folder, true));
    assertThat(granted.listFolders(grid.bob).getFirst().canWrite()).isTrue();
  }

  @Test
  void deviceWithoutTheCurrentKeyCannotWriteUntilTheNextRotation() throws IOException {
    Membership merged =
        grid.applyChange(this::enrollCarol)
            .mergeStatements(grid.applyChange(edit -> edit.revokeDevice("bob")).listStatements());
    assertThat(merged.listFolders(carol).getFirst().canWrite()).isFalse();

    Membership rotated = grid.applyChange(merged, edit -> edit.rotateKey(grid.folder));
    assertThat(rotated.listFolders(carol).getFirst().canWrite()).isTrue();
  }

  @Test
  void serverNumberPassesOnOnlyAfterPermanentRemoval() throws IOException {
    Address address = new Address("other", 1);
    Membership draining = grid.applyChange(edit -> edit.setServerDraining(0, true));
    assertThat(draining.findServer(0).orElseThrow().isDraining()).isTrue();

    Membership replaced =
        grid.applyChange(edit -> {
          edit.removeServer(0);
          edit.addServer(0, address, carol.getFingerprint());
        });
    Membership merged =
        replaced.mergeStatements(
            grid.applyChange(draining, edit -> edit.setServerDraining(0, false)).listStatements());
    assertThat(merged.listServers())
        .containsExactly(new ServerInfo(0, address, carol.getFingerprint(), false, ""));
    assertThat(merged.findMember(grid.server.getFingerprint())).isEmpty();
  }

  @Test
  void invalidChangesAreRefusedWithoutEffect() throws IOException {
    MembershipEdit edit =
        grid.administrator.startEdit(grid.applyChange(first -> first.revokeDevice("bob")));
    Address address = TestGrid.SERVER_ADDRESS;
    var lowOrder =
        new PublicIdentity(
            carol.getFingerprint(),
            carol.getPublicIdentity().signingKey(),
            ByteString.copyFrom(new byte[32]));

    assertThatThrownBy(() -> edit.addServer(0, address, carol.getFingerprint()))
        .hasMessageContaining("in use");
    assertThatThrownBy(() -> edit.addServer(255, address, carol.getFingerprint()))
        .hasMessageContaining("outside");
    assertThatThrownBy(() -> edit.addServer(1, new Address("h", 0), carol.getFingerprint()))
        .hasMessageContaining("port");
    assertThatThrownBy(() -> edit.addDevice("BOB", carol.getPublicIdentity()))
        .hasMessageContaining("never reused");
    assertThatThrownBy(() -> edit.addDevice("bob2", grid.bob.getPublicIdentity()))
        .hasMessageContaining("already enrolled");
    assertThatThrownBy(() -> edit.addDevice("carol", lowOrder)).hasMessageContaining("X25519");
    assertThatThrownBy(() -> edit.grantAccess("bob", grid.folder, false))
        .hasMessageContaining("revoked");
    assertThatThrownBy(() -> edit.grantAccess("alice", new FolderId(1), false))
        .hasMessageContaining("no folder");
    assertThatThrownBy(() -> edit.createFolder(TestGrid.FOLDER_NAME, Duration.ZERO, grid.random))
        .hasMessageContaining("exists");
    assertThatThrownBy(() -> edit.setRetention(grid.folder, Duration.ofDays(-1)))
        .hasMessageContaining("retention");
    assertThat(edit.signStatements()).isEmpty();
  }

  @Test
  void statementsWithoutTheAdministratorsSignatureAreRejected() throws IOException {
    Administrator other = Administrator.generateKeys(grid.random);
    MembershipEdit edit = other.startEdit(other.createMembership());
    edit.addDevice("carol", carol.getPublicIdentity());
    Signed foreign = edit.signStatements().getFirst();
    Signed valid = grid.membership.listStatements().getFirst();

    for (Signed statement :
        List.of(
            foreign,
            valid.toBuilder().setPayload(foreign.getPayload()).build(),
            Signed.getDefaultInstance())) {
      assertThatThrownBy(() -> grid.membership.mergeStatements(List.of(statement)))
          .hasMessageContaining("not signed");
    }
    assertThatThrownBy(() -> other.startEdit(grid.membership))
        .hasMessageContaining("another administrator");
  }

  @Test
  void parsingChecksNoSignature() throws IOException {
    Membership parsed =
        Membership.parseMembership(
            grid.membership.toBytes(),
            (_, _, _) -> {
              throw new AssertionError("unexpected signature check");
            });
    assertThat(parsed.mergeStatements(grid.membership.listStatements()).getDigest())
        .isEqualTo(grid.membership.getDigest());
  }

  private void enrollCarol(MembershipEdit edit) throws IOException {
    edit.addDevice("carol", carol.getPublicIdentity());
    edit.grantAccess("carol", grid.folder, true);
  }
}
