package no.flette.device.reconcile;

import static no.flette.device.Versions.createLocalFile;
import static no.flette.device.Versions.createVersion;
import static no.flette.device.reconcile.FakeFacts.FILE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconcilerTest {
  private static final FileStat STAT = FILE.snapshot().stat();
  private static final Version NEWER = createVersion(2);
  private static final DiskState.Present EDITED =
      new DiskState.Present(STAT, Snapshot.getHash(NEWER.item()), false, null);
  private static final LocalFile DIRECTORY =
      new LocalFile(
          null, FILE.base(), null, Snapshot.ofDirectory(Permissions.DEFAULT), null, false);

  /** Each row has the facts that differ from {@link FakeFacts}, and the expected step. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clean | Done
          unpublished | Observe
          unpublished ignored | Done
          removed | Observe
          suspected | Observe
          same | UpdateRow
          same partner | UpdateRow
          edited | Upload
          edited stale | Observe
          edited unselected | Upload
          no-row edited unselected | Upload
          edited ignored | UpdateRow
          unknown-base edited ignored | UpdateRow null
          edited burst | Wait SETTLING
          edited burst uncopied | CopyDelayedSave
          edited expired-burst | Upload
          edited held | Wait SERIES_END UNSAVED
          open-for-writing held | Wait SERIES_END UNSAVED
          removed absent expired-burst | Upload
          removed absent held | Wait SERIES_END UNSAVED
          removed absent before-barrier | Wait DETECTION_BARRIER
          stored young renamed-predecessor | Wait NEW_NAME
          stored renamed-predecessor | Seal
          directory stored successor-committed | Wait UPLOAD_RETRY
          replaces-copy stored successor-committed | Wait UPLOAD_RETRY
          edited offline | Spool
          edited offline bulk | Spool
          edited offline offered| Wait WRITABLE_FOLDER
          unpublished edited offline| Spool
          copy edited offline | Spool
          edited backoff      | Spool
          edited backoff offered| Wait UPLOAD_RETRY
          edited retry offered| Upload
          edited offline partner | Wait WRITABLE_FOLDER
          edited invalid-rules | Upload
          no-row edited invalid-rules | Spool
          no-row edited invalid-rules offered| Wait IGNORE_RULES UNSAVED
          no-row edited pending-rules offered| Wait IGNORE_RULES
          directory edited changed-children | MarkRemoved
          directory removed edited changed-children | Spool
          directory spooled changed-children| Wait CHILD_CHANGES
          directory removed edited changed-children offered| Wait CHILD_CHANGES
          open-for-writing | Wait SETTLING
          unreadable | Wait READ_RETRY
          unreadable many-failures | Wait READ_RETRY UNSAVED
          root-missing | Wait READ_RETRY
          rejected | Wait UPLOAD_RETRY
          queued offline | Wait WRITABLE_FOLDER
          queued has-spool | Observe
          spooled | Upload
          no-row spooled ignored | DiscardSpooled
          stored | Seal
          stored vacated | Wait SETTLING
          stored partner | Wait RENAME_PARTNER
          stored stored-partner | Seal
          no-row absent | UpdateRow null
          absent | MarkRemoved
          removed absent young | Wait SETTLING
          removed absent stale | Observe
          removed absent | Upload
          removed absent offline | SettleDelete
          removed absent offline burst | Wait SETTLING
          removed settled absent offline | Wait WRITABLE_FOLDER
          removed absent catching-up | Wait CATCH_UP
          removed absent holding-new-files | SettleDelete
          removed settled absent holding-new-files | Wait HISTORY_SEARCH
          removed absent suspended | Wait SUSPENSION
          removed absent successor-committed | Wait UPLOAD_RETRY
          no-row suspected young full-scan | Observe
          no-row suspected young full-scan old-content before-barrier | Wait DETECTION_BARRIER
          no-row suspected young full-scan old-content | Observe
          no-row update moved-here | Move
          no-row update moved-here pending-parent | Wait OTHER_PATH
          no-row update busy-source young | Wait OWNER_CHANGE
          no-row update busy-source | Fetch
          no-row update removed-source | Wait OTHER_PATH
          removal moved-away | Wait OTHER_PATH
          removal lost-delete | Republish
          removed absent burst | Wait SETTLING
          removed absent burst stored-partner | Upload
          removed absent partner | Wait RENAME_PARTNER
          removed absent blocked-partner | Wait RENAME_PARTNER UNSAVED
          removed absent blocked-target | Wait MOVE_TARGET UNSAVED
          removed absent no-access | UpdateRow null
          removed absent no-access has-spool offline | WithdrawSpooled
          removed absent has-spool offline | SettleDelete
          removed absent has-spool         | Observe
          removed absent unselected | Upload
          absent unselected | UpdateRow null
          removed absent ignored | UpdateRow null
          directory removed absent changed-children | Wait CHILD_CHANGES
          directory removed absent blocked-children | Wait CHILD_CHANGES UNSAVED
          directory removed absent indexed-children | ObserveChildren
          copy removed absent | Resolve
          copy removed absent owner-removed | Upload
          copy removed absent owner-swapping | Wait SETTLING
          no-row hashing edited | UpdateRow
          no-row hashing suspected | Observe
          unknown-base hashing match | Match
          unknown-base hashing update | Done
          unknown-base searching same | UpdateRow
          unknown-base searching edited | Wait HISTORY_SEARCH
          unknown-base searching removed absent | UpdateRow null
          unknown-base | Observe
          withheld | Wait USER_DECISION WITHHELD
          withheld edited | Upload
          no-row hashing update | ProbeName
          no-row hashing update name-free | Fetch
          no-row hashing update name-taken | Observe
          no-row hashing update name-taken bulk | Done
          update | Fetch
          update prerequisite | Wait OTHER_PATH
          update downloading | Wait DOWNLOAD
          update downloading edited | Upload
          update staged | Swap
          update staged prerequisite | Wait OTHER_PATH
          update OPEN | Wait CLOSED_FILE NOTICE
          update OPEN stale | ProbeHold
          update FAILED | Wait INSTALL_RETRY
          update FAILED stale | Fetch
          update NO_SPACE many-failures | Wait INSTALL_RETRY NO_SPACE
          update UNAVAILABLE many-failures | Wait DOWNLOAD_RETRY NOTICE
          no-row update changing-owner young | Wait OWNER_CHANGE
          no-row update changing-owner | Fetch
          no-row update illegal-name | Fail
          no-row update pending-parent | Wait OTHER_PATH
          no-row update blocked-parent | Skip
          no-row implied-directory | Done
          no-row implied-directory required | Swap
          removal | Swap
          removal unselected unacknowledged | Wait ACKNOWLEDGEMENT
          removal unselected young | Wait SETTLING
          directory removal pending-children | Wait OTHER_PATH
          directory removal retained-children | Fail
          directory removal NOT_EMPTY | Wait EMPTY_DIRECTORY
          """)
  void decidesStep(String factNames, String expected) {
    assertThat(describeStep(decideStep(factNames))).isEqualTo(expected);
  }

  /** Nothing wakes the old path of an owner that was renamed, when its change ends. */
  @Test
  void deleteOfACopyPollsItsChangingOwner() {
    assertThat(decideStep("copy removed absent owner-swapping"))
        .isInstanceOfSatisfying(Step.Wait.class, wait -> assertThat(wait.timeout()).isNotNull());
  }

  /** I8 and I10, over every combination of one fact from each group. */
  @Test
  void destroysOnlyAcknowledgedBytesAndDeletesOnlyOnFreshEvidence() {
    Stream<String> combinations = Stream.of("clean");
    for (String group :
        List.of(
            "clean no-row unpublished unknown-base removed copy directory",
            "clean hashing searching",
            "clean suspected same edited absent open-for-writing unreadable queued stored rejected",
            "clean stale young",
            "clean ignored unselected",
            "clean unacknowledged",
            "clean offline no-access burst blocked-target",
            "update removal")) {
      combinations =
          combinations.flatMap(
              prefix -> Stream.of(group.split(" ")).map(name -> prefix + " " + name));
    }
    Map<Boolean, Integer> counts = new HashMap<>();
    combinations.forEach(names -> {
      FakeFacts facts = createFacts(names + " staged");
      Step step = Reconciler.decideStep(facts, facts);
      // The planner gives an ignored path no operation.
      if (step instanceof Step.Swap
          && facts.file != null
          && facts.verdict != PathFilter.Verdict.IGNORED) {
        assertThat(facts.disk).as(names).isInstanceOf(DiskState.Unchanged.class);
        assertThat(names)
            .doesNotContain("unpublished", "unknown-base", "removed", "unselected unacknowledged");
        counts.merge(true, 1, Integer::sum);
      } else if (step instanceof Step.Upload && facts.disk instanceof DiskState.Absent) {
        assertThat(names)
            .contains("removed")
            .doesNotContain("stale", "young", "ignored", "no-access", "burst", "blocked-target");
        counts.merge(false, 1, Integer::sum);
      }
    });
    assertThat(counts).as("swaps and deletes").hasSize(2);
  }

  private static Step decideStep(String factNames) {
    FakeFacts facts = createFacts(factNames);
    return Reconciler.decideStep(facts, facts);
  }

  private static String describeStep(Step step) {
    return step.getClass().getSimpleName()
        + switch (step) {
          case Step.Wait wait ->
              " "
                  + wait.condition()
                  + (wait.blockage() == null ? "" : " " + wait.blockage().kind());
          case Step.UpdateRow update when update.file() == null -> " null";
          default -> "";
        };
  }

  private static FakeFacts createFacts(String names) {
    FakeFacts facts = new FakeFacts();
    Stream.of(names.split(" ")).forEach(name -> setLocalState(facts, name));
    return facts;
  }

  private static void setLocalState(FakeFacts facts, String name) {
    switch (name) {
      case "clean" -> {}
      case "no-row" -> facts.file = null;
      case "directory" -> facts.file = DIRECTORY;
      case "copy" ->
          facts.file = createLocalFile(createVersion(1), new LocalFile.Copy("owner", false));
      case "unpublished" -> facts.file = FILE.markUnpublished(FILE.base());
      case "replaces-copy" -> facts.file = FILE.addCopyBase(FILE.base());
      case "unknown-base" -> facts.file = LocalFile.ofUnpublished(FILE.snapshot(), null);
      case "withheld" -> facts.file = FILE.withoutVersion();
      case "removed" -> facts.file = facts.file.markRemoved(1);
      case "settled" -> facts.file = facts.file.withDeletedLevels(1);
      case "unacknowledged" -> facts.isUnacknowledged = true;
      case "hashing" -> facts.phase = RebuildPhase.HASHING;
      case "searching" -> facts.phase = RebuildPhase.SEARCHING;
      case "suspected" -> facts.disk = new DiskState.Suspected();
      case "same" -> facts.disk = new DiskState.Present(STAT, FILE.snapshot().hash(), false, null);
      case "edited" -> facts.disk = EDITED;
      case "absent" -> facts.disk = new DiskState.Absent();
      case "open-for-writing" -> facts.disk = new DiskState.OpenForWriting(STAT);
      case "unreadable" -> facts.disk = new DiskState.Unreadable("denied", true);
      case "root-missing" -> facts.disk = new DiskState.RootMissing();
      case "rejected" -> facts.disk = new DiskState.Rejected();
      case "queued" -> facts.disk = new DiskState.Queued();
      case "stored" -> facts.disk = new DiskState.Stored();
      case "spooled" ->
          facts.disk =
              new DiskState.Spooled(
                  new SpooledFile(1, "f", "spool", FILE.snapshot(), null, null), EDITED);
      default -> setPublishFact(facts, name);
    }
  }

  private static void setPublishFact(FakeFacts facts, String name) {
    switch (name) {
      case "stale" -> facts.isFresh = false;
      case "young" -> facts.age = Duration.ofMillis(100);
      case "bulk" -> facts.lane = Lane.BULK;
      case "many-failures" -> facts.failureCount = 10;
      case "ignored" -> facts.verdict = PathFilter.Verdict.IGNORED;
      case "unselected" -> facts.verdict = PathFilter.Verdict.UNSELECTED;
      case "invalid-rules" -> facts.ignoreFileProblem = "line 1 is invalid";
      case "pending-rules" -> facts.isAwaitingIgnoreRules = true;
      case "has-spool" -> facts.hasSpooledSave = true;
      case "offered" -> facts.isOfferedToSpool = true;
      case "backoff" -> facts.retryDelay = Duration.ofSeconds(1);
      case "retry" -> facts.retryDelay = Duration.ZERO;
      case "offline" -> facts.canWrite = false;
      case "no-access" -> facts.mayDelete = false;
      case "successor-committed" -> facts.isSuccessorUnacknowledged = true;
      case "suspended" -> facts.isSuspended = true;
      case "vacated" -> facts.hasUnpublishedMove = true;
      case "holding-new-files" -> facts.isHoldingNewFiles = true;
      case "catching-up" -> facts.isCatchingUp = true;
      case "full-scan" -> facts.isSearchingRenames = true;
      case "old-content" -> facts.mayBeRenamed = true;

      case "burst" ->
          facts.burstDelay = new HeuristicDelay(Duration.ofSeconds(1), Duration.ZERO, null);
      case "expired-burst", "held" ->
          facts.burstDelay =
              new HeuristicDelay(
                  Duration.ofSeconds(1),
                  HeuristicDelay.MAX_DELAY,
                  name.equals("held") ? "reason" : null);
      case "uncopied" -> facts.needsDelayedCopy = true;
      case "before-barrier" -> facts.hasPassedBarrier = false;
      case "renamed-predecessor" -> facts.precedingPath = "target";
      case "blocked-target" -> facts.blockedTarget = "target";
      case "partner", "stored-partner", "blocked-partner" ->
          facts.partner =
              new PublishFacts.Partner(
                  "target", name.startsWith("stored"), name.startsWith("blocked"));
      case "changed-children" -> facts.localChildren = PublishFacts.LocalChildren.CHANGED;
      case "blocked-children" -> facts.localChildren = PublishFacts.LocalChildren.BLOCKED;
      case "indexed-children" -> facts.localChildren = PublishFacts.LocalChildren.UNOBSERVED;
      case "owner-removed" -> facts.owner = PublishFacts.Owner.NO_OTHER_VERSION;
      case "owner-swapping" -> facts.owner = PublishFacts.Owner.CHANGING;
      case "match" -> facts.match = new Step.Match(FILE, true);
      default -> setInstallFact(facts, name);
    }
  }

  private static void setInstallFact(FakeFacts facts, String name) {
    switch (name) {
      case "update" ->
          setTarget(facts, new Operation.Target(null, DotSet.of(NEWER.dot()), NEWER, false));
      case "implied-directory" ->
          setTarget(facts, new Operation.Target(null, DotSet.EMPTY, null, false));
      case "removal" -> setTarget(facts, null);
      case "moved-here", "busy-source" ->
          facts.move = new InstallFacts.Move.Incoming("source", name.startsWith("busy"));
      case "removed-source" -> facts.move = new InstallFacts.Move.RemovedAtSource("source");
      case "moved-away" -> facts.move = new InstallFacts.Move.Outgoing("target");
      case "lost-delete" -> facts.move = new InstallFacts.Move.Deleted(true);
      case "name-free" -> facts.name = InstallFacts.Name.FREE;
      case "name-taken" -> facts.name = InstallFacts.Name.TAKEN;
      case "illegal-name" -> facts.nameProblem = "reserved";
      case "prerequisite" -> facts.prerequisite = "other";
      case "downloading" -> facts.download = InstallFacts.Download.RUNNING;
      case "staged" -> facts.download = InstallFacts.Download.STAGED;
      case "changing-owner" -> facts.changingOwner = "owner";
      case "required" -> facts.isRequired = true;
      case "pending-parent" -> facts.parent = new InstallFacts.Parent.Pending();
      case "blocked-parent" -> facts.parent = new InstallFacts.Parent.Blocked("d");
      case "pending-children" ->
          facts.children = new InstallFacts.Children(false, List.of("f/child"));
      case "retained-children" -> facts.children = new InstallFacts.Children(false, List.of());
      default -> facts.failure = Outcome.of(Outcome.Kind.valueOf(name));
    }
  }

  private static void setTarget(FakeFacts facts, Operation.@Nullable Target target) {
    Operation operation = new Operation(facts.getPath(), facts.file, target);
    facts.plan = new Plan(List.of(operation), false, operation.removesDirectory());
  }
}
