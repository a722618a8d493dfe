package no.flette.grid.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import no.flette.core.Hash;
import no.flette.grid.proto.Signed;
import no.flette.grid.proto.Statement;
import no.flette.platform.net.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two copies of the administrator key sign without seeing each other's statements. */
class ConcurrentAdministrationTest {
  private static final Address ADDRESS = new Address("other", 1);
  private static final Duration RETENTION = Duration.ofDays(60);

  private final TestGrid grid = new TestGrid();
  private final Identity first = Identity.generateIdentity(grid.random);
  private final Identity second = Identity.generateIdentity(grid.random);

  ConcurrentAdministrationTest() throws IOException {}

  @Test
  void laterEnrollmentOnAnOutdatedMembershipDisplacesNoServer() throws IOException {
    Membership established =
        grid.applyChange(
            grid.applyChange(edit -> edit.setRetention(grid.folder, RETENTION)),
            edit -> {
              edit.setSigningTime(1_000);
              edit.addServer(1, ADDRESS, first.getFingerprint());
            });
    Membership outdated =
        grid.applyChange(edit -> {
          edit.setSigningTime(2_000);
          edit.addServer(1, ADDRESS, second.getFingerprint());
        });

    Membership merged = established.mergeStatements(outdated.listStatements());

    assertThat(merged.findServer(1).orElseThrow().fingerprint()).isEqualTo(first.getFingerprint());
  }

  @Test
  void grantDoesNotPassToAnotherKeyWithTheSameName() throws IOException {
    Membership withoutGrant =
        grid.applyChange(edit -> edit.addDevice("laptop", first.getPublicIdentity()));
    Membership withGrant =
        grid.applyChange(edit -> {
          edit.setSigningTime(1_000);
          edit.addDevice("laptop", second.getPublicIdentity());
          edit.grantAccess("laptop", grid.folder, true);
        });

    Membership merged =
        grid.applyChange(
            withoutGrant.mergeStatements(withGrant.listStatements()),
            edit -> edit.rotateKey(grid.folder));

    assertThat(merged.findMember(first.getFingerprint())).isPresent();
    assertThat(merged.canRead("laptop", grid.folder)).isFalse();
    assertThat(merged.listFolders(first)).isEmpty();
  }

  @Test
  void rebasedRevocationEndsAConcurrentGrantAndRotatesItsKey() throws IOException {
    Membership base = grid.applyChange(edit -> edit.addDevice("carol", first.getPublicIdentity()));
    Membership newest =
        grid.applyChange(base, edit -> edit.grantAccess("carol", grid.folder, true));

    for (TestGrid.Change change :
        new TestGrid.Change[] {
          edit -> edit.revokeDevice("carol"), edit -> edit.revokeAccess("carol", grid.folder)
        }) {
      Membership rebased = rebaseChange(base, change, newest);

      assertThat(rebased.canRead("carol", grid.folder)).isFalse();
      assertThat(rebased.findFolder(grid.folder).orElseThrow().keyEpoch()).isOne();
      assertThat(rebased.listFolders(grid.alice).getFirst().canWrite()).isTrue();
    }
  }

  @Test
  void rebasedGrantHasTheCurrentKey() throws IOException {
    Membership rebased =
        rebaseChange(
            grid.membership,
            edit -> {
              edit.addDevice("carol", first.getPublicIdentity());
              edit.grantAccess("carol", grid.folder, true);
            },
            grid.applyChange(edit -> edit.revokeDevice("bob")));

    assertThat(rebased.listFolders(first).getFirst().canWrite()).isTrue();
  }

  @Test
  void refusesToRebaseAPurgeOverAnotherRetirement() throws IOException {
    Membership retired = grid.applyChange(edit -> edit.retireFolder(grid.folder, 1));
    Membership cancelled = grid.applyChange(retired, edit -> edit.cancelRetirement(grid.folder));
    Membership retiredAgain =
        grid.applyChange(cancelled, edit -> edit.retireFolder(grid.folder, 2));
    TestGrid.Change purge = edit -> edit.purgeFolder(grid.folder);

    assertThat(rebaseChange(retired, purge, retired).isPurged(grid.folder)).isTrue();
    assertThatThrownBy(() -> rebaseChange(retired, purge, cancelled))
        .hasMessageContaining("retirement");
    assertThatThrownBy(() -> rebaseChange(retired, purge, retiredAgain))
        .hasMessageContaining("retirement");
  }

  @Test
  void refusesToRebaseAChangeWhoseSubjectHasChanged() {
    assertOverridden(
        edit -> edit.addServer(1, ADDRESS, second.getFingerprint()),
        edit -> edit.addServer(1, ADDRESS, first.getFingerprint()),
        "another has number 1");
    assertOverridden(
        edit -> edit.setServerAddress(0, ADDRESS),
        edit -> edit.setServerDraining(0, true),
        "was changed");
    assertOverridden(
        edit -> edit.addDevice("laptop", second.getPublicIdentity()),
        edit -> edit.addDevice("Laptop", first.getPublicIdentity()),
        "is taken");
    TestGrid.Change creation = edit -> edit.createFolder("Bygg", RETENTION, grid.random);
    assertOverridden(creation, creation, "already exists");
    assertOverridden(
        edit -> edit.setRetention(grid.folder, RETENTION),
        edit -> edit.setRetention(grid.folder, Duration.ofDays(365)),
        "retention");
    assertOverridden(
        edit -> edit.grantAccess("bob", grid.folder, true),
        edit -> edit.revokeAccess("bob", grid.folder),
        "access was changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"server", "retention", "retirement", "access", "release"})
  void refusesToRebaseAChangeThatWasRepeatedAndUndone(String subject) throws IOException {
    Membership base =
        grid.applyChange(edit -> {
          edit.setRetention(grid.folder, RETENTION);
          edit.grantAccess("bob", grid.folder, false);
          edit.cancelRetirement(grid.folder);
        });
    Membership undone =
        grid.applyChange(
            grid.applyChange(base, createChange(subject, true)), createChange(subject, false));

    assertThatThrownBy(() -> rebaseChange(base, createChange(subject, true), undone))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(subject);
  }

  @ParameterizedTest
  @ValueSource(strings = {"server", "retention", "retirement", "access", "release"})
  void rebasesSuccessiveOfflineChangesOfOneSubject(String subject) throws IOException {
    Membership offline = grid.membership;
    Membership newest =
        grid.applyChange(edit -> {
          edit.addServer(1, ADDRESS, first.getFingerprint());
          edit.revokeAccess("alice", grid.folder);
          edit.setMilestoneRelease(grid.folder, Hash.computeHash(new byte[1]), 0);
        });

    for (boolean isEnabled : List.of(true, false, true)) {
      Membership signerView = offline;
      offline = grid.applyChange(signerView, createChange(subject, isEnabled));
      long id = offline.listStatementIds().getLast();
      Signed statement = offline.listStatements().getLast();
      newest =
          grid.applyChange(
              newest,
              edit -> {
                edit.setOfflineStatementId(id);
                new StatementRebase(grid.administrator, edit, signerView)
                    .rebaseStatement(statement);
              });

      assertThat(Statement.parseFrom(newest.listStatements().getLast().getPayload()).getFactsList())
          .contains(Statement.parseFrom(statement.getPayload()).getFactsList().getLast());
    }
  }

  @Test
  void noPrefixOfABulkRevocationEndsAnotherDevicesWriteAccess() throws IOException {
    Membership base =
        grid.applyChange(edit -> {
          for (int index = 0; index < 200; index++) {
            edit.addDevice("a" + index, Identity.generateIdentity(grid.random).getPublicIdentity());
            edit.grantAccess("a" + index, grid.folder, true);
          }
        });
    Membership revoked =
        grid.applyChange(
            base,
            edit -> {
              for (int index = 0; index < 100; index++) {
                edit.revokeDevice("a" + index);
              }
            });
    List<Signed> statements = revoked.listStatementsExcept(base.listStatementIds());
    assertThat(statements).hasSizeGreaterThan(1);

    for (int count = 1; count <= statements.size(); count++) {
      assertThat(
              base.mergeStatements(statements.subList(0, count))
                  .listFolders(grid.alice)
                  .getFirst()
                  .canWrite())
          .isTrue();
    }
  }

  /** Returns a change of {@code subject}, or its inverse unless {@code isEnabled}. */
  private TestGrid.Change createChange(String subject, boolean isEnabled) {
    return switch (subject) {
      case "server" -> edit -> edit.setServerDraining(0, isEnabled);
      case "retention" ->
          edit -> edit.setRetention(grid.folder, isEnabled ? Duration.ofDays(1) : RETENTION);
      case "retirement" ->
          isEnabled
              ? edit -> edit.retireFolder(grid.folder, 1)
              : edit -> edit.cancelRetirement(grid.folder);
      case "access" -> edit -> edit.grantAccess("bob", grid.folder, isEnabled);
      case "release" ->
          edit ->
              edit.setMilestoneRelease(
                  grid.folder, Hash.computeHash(new byte[0]), isEnabled ? 1 : 0);
      default -> throw new IllegalArgumentException("unknown subject " + subject);
    };
  }

  private void assertOverridden(
      TestGrid.Change offlineChange, TestGrid.Change publishedChange, String expectedMessage) {
    assertThatThrownBy(
            () -> rebaseChange(grid.membership, offlineChange, grid.applyChange(publishedChange)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }

  private Membership rebaseChange(Membership base, TestGrid.Change change, Membership newest)
      throws IOException {
    Membership offline = grid.applyChange(base, change);
    return grid.applyChange(
        newest,
        edit ->
            new StatementRebase(grid.administrator, edit, base)
                .rebaseStatement(offline.listStatements().getLast()));
  }
}
