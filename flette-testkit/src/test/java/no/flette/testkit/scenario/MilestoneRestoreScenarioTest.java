package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import no.flette.core.Hash;
import no.flette.core.Permissions;
import no.flette.core.ServerSet;
import no.flette.device.history.HistoryApi;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.milestone.Milestone;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Membership;
import org.junit.jupiter.api.Test;

/** What a milestone records, and what its restore does to a working copy. */
class MilestoneRestoreScenarioTest extends BaseMilestoneScenarioTest {
  private static final HistoryApi.Source PERMIT = new HistoryApi.MilestoneName("permit");

  @Test
  void hasFilesThatMovedInBeforeTheBaseAndUnpublishedSaves() throws IOException {
    writeFiles(
        alpha, Map.of("draft/a", "a", "draft/left", "left", "inbox/b", "b", "settings", "other"));
    alpha.getDisk().renamePath("draft", "set");
    alpha.getDisk().renamePath("inbox/b", "set/b");
    alpha.getDisk().renamePath("set/left", "inbox/left");
    runFor(COLLECTION_SECONDS);
    beta.writeText("set/c", "c");
    beta.getDisk().createDirectory("set/empty");
    beta.getDisk().createSymlink("set/link", "a");

    createMilestone(beta, "set", "permit", YEAR);
    beta.getDisk().deleteRecursively("set");
    runFor(COLLECTION_SECONDS);
    assertComplete(restorePath(gamma, "", PERMIT));

    cluster.awaitSynced();
    assertThat(alpha.listEntries())
        .containsOnlyKeys(
            "inbox",
            "inbox/left",
            "settings",
            "set",
            "set/a",
            "set/b",
            "set/c",
            "set/empty",
            "set/link");
    assertThat(alpha.readAllTexts())
        .containsAllEntriesOf(Map.of("set/a", "a", "set/b", "b", "set/c", "c"));
    assertThat(alpha.getDisk().readSymlink("set/link")).isEqualTo("a");
  }

  @Test
  void restoredFilesOutlastTheMilestone() throws IOException {
    byte[] content = createRandomBytes(3_000_000, 1);
    alpha.getDisk().writeFile("set/model", content);
    createMilestone(alpha, "set", "permit", Duration.ofSeconds(100));
    alpha.getDisk().deleteRecursively("set");
    runFor(COLLECTION_SECONDS);

    assertComplete(restorePath(beta, "set", PERMIT));
    runFor(COLLECTION_SECONDS);

    assertThat(listMilestones(alpha)).isEmpty();
    gamma.getNode().wipeDisks();
    gamma.startProcess();
    gamma.awaitSynced();
    assertThat(gamma.getDisk().readFile("set/model")).isEqualTo(content);
  }

  @Test
  void restoreReplacesByPathAndRemovesOnlyOnRequest() throws IOException {
    writeFiles(alpha, Map.of("set/a", "a", "set/b", "b", "outside", "1"));
    createMilestone(alpha, "set", "permit", YEAR);
    alpha.getDisk().renamePath("set/a", "set/moved");
    cluster.awaitSynced();
    writeFiles(alpha, Map.of("set/a", "another file", "set/b", "edited", "outside", "2"));
    HistoryApi.Source exact = new HistoryApi.MilestoneName("permit", false, true, false);

    assertThat(
            restorePath(beta, "set", new HistoryApi.MilestoneName("permit", false, true, true))
                .planned())
        .hasSize(3);
    assertThat(
            restorePath(beta, "set", new HistoryApi.MilestoneName("permit", true, false, false))
                .restoredCount())
        .isZero();
    assertThat(restorePath(beta, "", exact).error()).contains("has only 'set'");
    assertThat(restorePath(beta, "set/moved", exact).error()).contains("has nothing at");
    assertComplete(restorePath(beta, "set", PERMIT));
    assertEverywhere(Map.of("set/a", "a", "set/b", "b", "set/moved", "a", "outside", "2"));
    assertComplete(restorePath(beta, "set", exact));
    assertEverywhere(Map.of("set/a", "a", "set/b", "b", "outside", "2"));
  }

  @Test
  void keepsBothSidesOfAConflict() throws IOException {
    writeAndSync(alpha, "set/plan", "original");
    createConflict("set/plan");
    List<String> expected = List.copyOf(alpha.readAllTexts().values());
    createMilestone(alpha, "set", "permit", YEAR);
    alpha.getDisk().deleteRecursively("set");
    runFor(COLLECTION_SECONDS);

    assertComplete(restorePath(gamma, "set", PERMIT));

    assertThat(gamma.readAllTexts().values())
        .hasSizeGreaterThan(1)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void restoredFileGetsItsOwnerOnlyDirectoryBack() throws IOException {
    alpha.writeText("private/salaries", "text");
    alpha.getDisk().setPermissions("private", Permissions.of(Permissions.OWNER_ONLY));
    createMilestone(alpha, "", "permit", YEAR);
    alpha.getDisk().deleteRecursively("private");
    runFor(COLLECTION_SECONDS);

    assertComplete(restorePath(beta, "private/salaries", PERMIT));

    assertThat(beta.listEntries())
        .hasEntrySatisfying(
            "private", stat -> assertThat(stat.permissions().isOwnerOnly()).isTrue());
    assertThat(beta.readText("private/salaries")).isEqualTo("text");
  }

  @Test
  void twoOfOneNameBothStayAndNeedAnId() throws IOException {
    alpha.writeText("set/first", "1");
    Milestone first = createMilestone(alpha, "set", "Søknad å", YEAR);
    beta.writeText("set/second", "2");
    Milestone second = createMilestone(beta, "set", " Søknad a\u030a", YEAR);

    assertThat(listMilestones(gamma)).containsExactly(first, second);
    assertThatThrownBy(() -> readMilestone(gamma, "set", "Søknad å"))
        .hasMessageContainingAll(first.id(), second.id());
    assertThat(readMilestone(gamma, "set", first.id())).containsOnlyKeys("first");
    assertThat(readMilestone(gamma, "set", second.id())).containsOnlyKeys("first", "second");
  }

  @Test
  void refusesWhatItCannotSave() throws IOException {
    writeFiles(alpha, Map.of("set/a", "a", "other/b", "b"));
    alpha.writeText("set/unreadable", "text");
    alpha.getDisk().makeUnreadable("set/unreadable");
    changeMembership(edit -> edit.grantAccess(gamma.getDeviceName(), getFolderId(), false));
    createMilestone(alpha, "other", "unaffected", YEAR);

    assertThatThrownBy(() -> createMilestone(alpha, "set", "m", YEAR))
        .hasMessageContaining("'set/unreadable' is not saved");
    assertThatThrownBy(() -> createMilestone(beta, "absent", "m", YEAR))
        .hasMessageContaining("no synced file");
    assertThatThrownBy(() -> createMilestone(beta, "set", "a\nb", YEAR))
        .hasMessageContaining("control character");
    assertThatThrownBy(() -> createMilestone(gamma, "set", "m", YEAR))
        .hasMessageContaining("read-only");
    cluster.getServers().subList(0, 3).forEach(server -> server.getNode().crashNode());
    runFor(5);
    assertThatThrownBy(() -> createMilestone(beta, "set", "m", YEAR))
        .hasMessageContaining("writing requires 10");
    assertThat(listMilestones(beta)).extracting(Milestone::name).containsExactly("unaffected");
  }

  @Test
  void isNoCheckpointAndOnlyTheAdministratorsKeySignsAnArchive() throws IOException {
    FolderPermissions permissions =
        new FolderPermissions(alpha.getIdentity(), alpha.getMembershipStore(), getFolderId());
    Function<String, SignedCheckpoint> signAs =
        writer ->
            permissions.signMilestone(
                new Checkpoints.Draft(
                    getFolderId(), writer, 0, new Hash(0, 0, 0, 0), 0, ServerSet.EMPTY, true),
                YEAR);
    SignedCheckpoint milestone = signAs.apply(alpha.getDeviceName());
    SignedCheckpoint archive = signAs.apply(Checkpoints.ADMINISTRATOR_NAME);
    Membership membership = permissions.getMembership();

    Checkpoints.verifyMilestone(milestone, membership);
    assertThatThrownBy(() -> Checkpoints.verifyCheckpoint(milestone, membership))
        .hasMessageContaining("expected a checkpoint");
    assertThatThrownBy(() -> Checkpoints.verifyMilestone(archive, membership))
        .hasMessageContaining("not signed by the administrator");
  }

  private static void assertComplete(HistoryApi.RestoreStatus status) {
    assertThat(status.error()).isNull();
    assertThat(status.skipped()).isEmpty();
  }
}
