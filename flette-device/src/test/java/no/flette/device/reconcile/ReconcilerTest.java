package no.flette.device.reconcile;

import static no.flette.device.Versions.createLocalFile;
import static no.flette.device.Versions.createVersion;
import static no.flette.device.Versions.createView;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Permissions;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconcilerTest {
  private static final LocalFile FILE = createLocalFile(createVersion(1), null);
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final LocalFile DIRECTORY =
      LocalFile.ofView(
          null,
          createView(createVersion(1).withItem(new Item.Directory())),
          null,
          Snapshot.ofDirectory(Permissions.DEFAULT),
          null);

  /**
   * Each row names the facts that differ from those of an unchanged file, and the expected step.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clean                                                 | Install
          unpublished                                           | Observe
          unpublished ignored                                   | Install
          removed                                               | Observe
          unknown-base                                          | Observe
          suspected                                             | Observe
          no-row suspected rename-search                        | Wait DETECTION_BARRIER
          open-for-writing                                      | Wait SETTLING
          open-for-writing held                                 | Wait SERIES_END UNSAVED
          unreadable                                            | Wait READ_RETRY
          unreadable many-failures                              | Wait READ_RETRY UNSAVED
          unreadable stale                                      | Observe
          root-missing                                          | Wait READ_RETRY
          rejected                                              | Wait UPLOAD_RETRY
          unstored                                              | Observe
          unstored offline                                      | Wait WRITABLE_FOLDER
          unstored backoff                                      | Wait UPLOAD_RETRY
          same                                                  | UpdateRow
          same other-inode                                      | UpdateRow
          same other-inode renamed                              | CaptureSave
          same owner-only                                       | CaptureSave
          copy same                                             | UpdateRow
          copy same owner-only                                  | CaptureSave
          unpublished same                                      | CaptureSave
          edited                                                | Upload
          edited stale                                          | Observe
          edited unselected                                     | Upload
          no-row edited unselected                              | Upload
          copy edited                                           | Upload
          withheld edited                                       | Upload
          edited ignored                                        | UpdateRow
          unknown-base edited ignored                           | UpdateRow null
          edited burst                                          | Wait SETTLING
          edited burst uncopied                                 | CopyDelayedSave
          edited expired-burst                                  | Upload
          edited held                                           | Wait SERIES_END UNSAVED
          edited restored                                       | UpdateRow
          edited young preceding-path uncopied                  | Wait NEW_NAME
          edited preceding-path                                 | Wait NEW_NAME NOTICE
          no-row edited young new-parent                        | Wait SETTLING
          no-row edited new-parent                              | Upload
          same young new-parent                                 | Wait SETTLING
          edited young awaits-scans                             | Wait DETECTION_BARRIER
          edited awaits-scans                                   | Wait DETECTION_BARRIER NOTICE
          no-row same renamed unsettled-source                  | Wait RENAME_PARTNER
          no-row same renamed                                   | CaptureSave
          edited invalid-rules                                  | Upload
          no-row edited invalid-rules uncopied                  | CopyDelayedSave
          no-row edited invalid-rules                           | Wait IGNORE_RULES UNSAVED
          no-row new-directory                                  | UpdateRow
          new-directory                                         | UpdateRow
          directory unknown-base new-directory                  | CaptureSave
          directory edited changed-children                     | MarkRemoved
          directory removed edited changed-children uncopied    | CopyDelayedSave
          directory removed edited changed-children             | Wait CHILD_CHANGES
          no-row absent                                         | UpdateRow null
          absent                                                | MarkRemoved
          absent unselected                                     | UpdateRow null
          removed absent                                        | CaptureDelete
          removed absent offline                                | CaptureDelete
          removed absent unselected                             | CaptureDelete
          removed absent ignored                                | UpdateRow null
          removed absent no-access                              | UpdateRow null
          removed absent restored                               | UpdateRow null
          removed absent young                                  | Wait SETTLING
          removed absent stale                                  | Observe
          removed absent suspended                              | Wait SUSPENSION
          removed absent burst                                  | Wait SETTLING
          removed absent expired-burst                          | CaptureDelete
          removed absent held                                   | Wait SERIES_END UNSAVED
          removed absent before-barrier                         | Wait DETECTION_BARRIER NOTICE
          removed absent holding-new-files                      | Wait HISTORY_SEARCH
          removed absent blocked-target                         | Wait MOVE_TARGET UNSAVED
          removed absent partner                                | Wait RENAME_PARTNER
          removed absent partner stale                          | Observe
          removed absent partner blocked-target                 | Wait RENAME_PARTNER UNSAVED
          directory removed absent                              | CaptureDelete
          directory removed absent changed-children             | Wait CHILD_CHANGES
          directory removed absent blocked-children             | Wait CHILD_CHANGES UNSAVED
          directory removed absent unobserved-children          | ObserveChildren
          copy removed absent                                   | CaptureDelete
          copy removed absent busy-owner                        | Wait SETTLING
          no-row hashing edited                                 | UpdateRow
          no-row hashing suspected                              | Observe
          unknown-base hashing match                            | Match
          unknown-base searching same                           | UpdateRow
          unknown-base searching edited                         | Wait HISTORY_SEARCH
          unknown-base searching removed absent                 | UpdateRow null
          """)
  void decidesStep(String factNames, String expected) {
    assertThat(describeStep(decideStep(factNames))).isEqualTo(expected);
  }

  /** Nothing wakes the old path of an owner that was renamed, when its change ends. */
  @Test
  void deleteOfACopyPollsItsBusyOwner() {
    assertThat(decideStep("copy removed absent busy-owner"))
        .isInstanceOfSatisfying(Step.Wait.class, wait -> assertThat(wait.timeout()).isNotNull());
  }

  /** I8 and I10, over every combination of one fact from each group. */
  @Test
  void installsOverNoChangeAndDeletesOnlyOnFreshEvidence() {
    Stream<String> combinations = Stream.of("clean");
    for (String group :
        List.of(
            "clean no-row unpublished unknown-base removed copy directory",
            "clean suspected same edited absent open-for-writing unreadable unstored rejected",
            "clean hashing searching",
            "clean stale young",
            "clean ignored unselected",
            "clean offline no-access burst blocked-target before-barrier")) {
      combinations =
          combinations.flatMap(
              prefix -> Stream.of(group.split(" ")).map(name -> prefix + " " + name));
    }
    Map<String, List<String>> namesByStep =
        combinations.collect(Collectors.groupingBy(names -> describeStep(decideStep(names))));

    // The planner gives an ignored path no operation. InstallRulesTest covers unmatched files.
    assertThat(namesByStep.get("Install"))
        .filteredOn(names -> !names.matches(".*(ignored|unknown-base.*(hashing|searching)).*"))
        .isNotEmpty()
        .allSatisfy(names ->
            assertThat(names)
                .doesNotContain("unpublished", "unknown-base", "removed", "suspected", "same")
                .doesNotContain(
                    "rejected", "edited", "absent", "open-for-writing", "unreadable", "unstored"));
    assertThat(namesByStep.get("CaptureDelete"))
        .isNotEmpty()
        .allSatisfy(names ->
            assertThat(names)
                .contains("removed", "absent")
                .doesNotContain(
                    "stale",
                    "young",
                    "ignored",
                    "no-access",
                    "burst",
                    "blocked-target",
                    "before-barrier"));
  }

  static String describeStep(@Nullable Step step) {
    return switch (step) {
      case null -> "Install";
      case Step.Wait wait ->
          "Wait "
              + wait.condition()
              + (wait.blockage() == null ? "" : " " + wait.blockage().kind());
      case Step.UpdateRow update when update.file() == null -> "UpdateRow null";
      default -> step.getClass().getSimpleName();
    };
  }

  private static @Nullable Step decideStep(String factNames) {
    return Reconciler.decideLocalStep(new NamedFacts(List.of(factNames.split(" "))).createFacts());
  }

  private record NamedFacts(List<String> names) {
    PathFacts createFacts() {
      return new PathFacts(
          "f",
          LocalState.of(createRow(), selectConstant(RebuildPhase.DONE, ""), false),
          selectConstant(PathFilter.Verdict.SYNCED, ""),
          hasName("suspended"),
          selectIf("match", new Step.Match(FILE, true)),
          createChange());
    }

    private @Nullable LocalFile createRow() {
      LocalFile row = hasName("directory") ? DIRECTORY : FILE;
      row = row.withCopy(selectIf("copy", new LocalFile.Copy("owner", false)));
      row = hasName("unpublished") ? row.markUnpublished(row.view()) : row;
      row = hasName("unknown-base") ? LocalFile.ofUnpublished(row.snapshot(), null) : row;
      row = hasName("withheld") ? row.withoutVersion() : row;
      row = hasName("removed") ? row.markRemoved(1) : row;
      return hasName("no-row") ? null : row;
    }

    private ChangeFacts createChange() {
      ChangeFacts repetition =
          ChangeFacts.findRepeatedRead(createDiskState(), !hasName("stale"), 1);
      if (repetition != null) {
        return repetition;
      } else if (hasName("suspected")) {
        return new ChangeFacts.Unread(hasName("rename-search"));
      } else if (hasName("open-for-writing")) {
        return new ChangeFacts.Open(createDelay(), getAge());
      } else if (hasName("unreadable")) {
        return new ChangeFacts.Unreadable(
            new DiskState.Unreadable("denied", true), hasName("many-failures") ? 10 : 1, SECOND);
      } else if (hasName("unstored")) {
        return new ChangeFacts.Unstored(
            !hasName("offline"), hasName("backoff") ? SECOND : Duration.ZERO);
      } else if (hasName("same") || hasName("edited") || hasName("new-directory")) {
        return createPresent();
      }
      return hasName("absent") ? createAbsent() : new ChangeFacts.None();
    }

    private DiskState createDiskState() {
      if (hasName("root-missing")) {
        return new DiskState.RootMissing();
      } else if (hasName("rejected")) {
        return new DiskState.Rejected();
      } else if (hasName("unreadable")) {
        return new DiskState.Unreadable("denied", true);
      } else if (hasName("same") || hasName("edited")) {
        return createPresent().content();
      }
      return hasName("absent") ? new DiskState.Absent() : new DiskState.Suspected();
    }

    private ChangeFacts.Present createPresent() {
      FileStat indexed = FILE.snapshot().stat();
      FileStat stat =
          new FileStat(
              hasName("new-directory") ? FileStat.Type.DIRECTORY : FileStat.Type.FILE,
              indexed.size(),
              indexed.modifiedNanos(),
              indexed.changeNanos(),
              indexed.inode() + (hasName("other-inode") ? 1 : 0),
              Permissions.of(false, hasName("owner-only"), false),
              false);
      Hash hash = Snapshot.getHash(createVersion(hasName("edited") ? 2 : 1).item());
      return new ChangeFacts.Present(
          new DiskState.Present(stat, hash, false, null),
          null,
          getAge(),
          hasName("edited"),
          hasName("uncopied"),
          selectConstant(ChangeFacts.Children.NONE, "-children"),
          selectIf("invalid-rules", "line 1 is invalid"),
          new ChangeFacts.Origin(
              hasName("renamed"),
              selectIf("unsettled-source", "source"),
              selectIf("preceding-path", "backup"),
              hasName("new-parent"),
              hasName("awaits-scans"),
              null),
          new ChangeFacts.Recovery(
              selectConstant(RebuildPhase.DONE, ""),
              false,
              createDelay(),
              selectIf("restored", FILE)));
    }

    private ChangeFacts createAbsent() {
      return new ChangeFacts.Absent(
          !hasName("stale"),
          getAge(),
          !hasName("no-access"),
          false,
          selectConstant(ChangeFacts.Children.NONE, "-children"),
          selectIf("busy-owner", "owner"),
          selectIf("partner", new ChangeFacts.NewName("target", true, hasName("blocked-target"))),
          new ChangeFacts.Evidence(
              hasName("restored"),
              hasName("holding-new-files"),
              List.of(createDelay()),
              !hasName("before-barrier"),
              selectIf("blocked-target", "target")));
    }

    private HeuristicDelay createDelay() {
      if (hasName("burst")) {
        return new HeuristicDelay(SECOND, Duration.ZERO, null);
      }
      return hasName("expired-burst") || hasName("held")
          ? new HeuristicDelay(SECOND, HeuristicDelay.MAX_DELAY, selectIf("held", "reason"))
          : HeuristicDelay.NONE;
    }

    private Duration getAge() {
      return hasName("young") ? Duration.ofMillis(100) : Duration.ofMinutes(1);
    }

    /**
     * Returns the constant whose lowercase name, followed by {@code suffix}, is among the names.
     */
    private <E extends Enum<E>> E selectConstant(E defaultValue, String suffix) {
      return Stream.of(defaultValue.getDeclaringClass().getEnumConstants())
          .filter(value -> hasName(value.name().toLowerCase(Locale.ROOT) + suffix))
          .findFirst()
          .orElse(defaultValue);
    }

    private <T> @Nullable T selectIf(String name, T value) {
      return hasName(name) ? value : null;
    }

    private boolean hasName(String name) {
      return names.contains(name);
    }
  }
}
