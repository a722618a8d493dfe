package no.flette.testkit.checker;

import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.ConflictVersion;
import no.flette.testkit.checker.Ancestry.Version;
import no.flette.testkit.checker.Plan.Burst;

/** Merges the records of a run and checks them against every promise. */
final class Checker {
  private final Plan plan;
  private final Report report = new Report();
  private final Map<String, NodeHistory> histories = new TreeMap<>();
  private final Map<String, DeviceView> views = new TreeMap<>();
  private final Map<String, Reachability> reachabilities = new TreeMap<>();
  private final Ancestry ancestry;

  private Checker(Plan plan, Map<String, List<Event>> eventsByNode) {
    this.plan = plan;
    eventsByNode.forEach((node, events) -> histories.put(node, new NodeHistory(node, events)));
    ancestry =
        new Ancestry(
            histories.values().stream().flatMap(node -> node.operations.stream()).toList());
    List<NodeHistory> servers = plan.listServers().stream().map(this::getHistory).toList();
    for (String device : plan.listDevices()) {
      reachabilities.put(
          device, new Reachability(plan, getHistory(device), servers, /* isForWriting= */ false));
    }
  }

  static Report checkRecords(Plan plan, Path directory) throws IOException {
    return checkEvents(plan, RecordFile.readAllEvents(plan, directory));
  }

  static Report checkEvents(Plan plan, Map<String, List<Event>> eventsByNode) {
    return new Checker(plan, eventsByNode).runChecks();
  }

  private Report runChecks() {
    plan.faults().stream()
        .map(Fault::kind)
        .filter(kind -> !kind.isRecordedByNode())
        .forEach(kind -> report.countFault(kind.name()));
    histories.values().forEach(this::checkNode);
    VersionChecks versionChecks = new VersionChecks(ancestry, views, reachabilities, report);
    ancestry.listVersions().forEach(versionChecks::checkVersion);
    plan.bursts().forEach(this::checkBurst);
    plan.listDevices().forEach(device -> checkAcknowledgements(getHistory(device)));
    HistoryChecks historyChecks = new HistoryChecks(plan, ancestry, report);
    reachabilities.forEach((device, reachability) -> {
      DeviceView view = views.get(device);
      if (view != null) {
        historyChecks.checkDevice(view, reachability);
      }
    });
    checkListedConflicts();
    checkFinalTrees();
    PublicationChecks publications =
        new PublicationChecks(plan, histories.values(), ancestry, report);
    publications.checkPublications();
    publications.checkStoredBytes();
    return report;
  }

  private void checkNode(NodeHistory node) {
    String role = plan.listServers().contains(node.name) ? "server " : "device ";
    node.listEvents(Event.NodeDown.class).forEach(down -> report.countFault(role + down.kind()));
    node.listEvents(Event.RecorderStarted.class).stream()
        .skip(1)
        .forEach(_ -> report.countFault(role + "power loss"));
    node.listEvents(Event.ClockJumped.class).forEach(_ -> report.countFault(role + "clock jump"));
    for (Event.GridVerified verification : node.listEvents(Event.GridVerified.class)) {
      report.addChecks(Promise.REPAIR, 1);
      if (!verification.isClean()) {
        report.addViolation(Promise.REPAIR, "repair did not finish: " + verification.output());
      }
    }
    report.addChecks(Promise.STABILITY, 1);
    for (Event.NodeCrashed crash : node.listEvents(Event.NodeCrashed.class)) {
      report.addViolation(
          Promise.STABILITY,
          "at "
              + Report.formatTime(crash.timeMillis())
              + ", "
              + crash.message().lines().findFirst().orElse("")
              + " see its daemon.log");
    }
    for (Event.BurstDamaged damage : node.listEvents(Event.BurstDamaged.class)) {
      report.addViolation(Promise.INTEGRITY, node.name + ": " + damage);
    }
    for (Operation operation : node.operations) {
      report.countOperation(operation.getKind().name());
      for (FileContent displaced : operation.displaced()) {
        if (ancestry.findVersion(displaced).isEmpty()) {
          report.addViolation(
              Promise.INTEGRITY, operation + " found " + displaced + ", which nobody wrote there");
        }
      }
    }
    if (!node.listEvents(Event.Scanned.class).isEmpty()) {
      views.put(node.name, new DeviceView(node, ancestry, report));
    }
    if (!plan.listServers().contains(node.name)
        && node.listEvents(Event.Finished.class).isEmpty()) {
      report.addViolation(Promise.CONVERGENCE, node.name + " did not finish the healed phase");
    }
  }

  /** A late acknowledgement would also postpone every other check of the operation. */
  private void checkAcknowledgements(NodeHistory device) {
    List<NodeHistory> servers = plan.listServers().stream().map(this::getHistory).toList();
    Reachability writability = new Reachability(plan, device, servers, /* isForWriting= */ true);
    for (Event.Acknowledged wait : device.listEvents(Event.Acknowledged.class)) {
      long delayMillis = writability.measureDelayMillis(wait.startMillis(), wait.timeMillis());
      if (delayMillis > Delivery.LIMIT_MILLIS
          && !device.hasIndexLoss(wait.startMillis(), wait.timeMillis())) {
        report.addViolation(
            Promise.P6,
            "%s took %s, until %s, to have its changes acknowledged"
                .formatted(
                    device.name,
                    Report.formatTime(delayMillis),
                    Report.formatTime(wait.timeMillis())));
      }
    }
  }

  private void checkBurst(Burst burst) {
    NodeHistory writer = getHistory(burst.device());
    long acknowledgedMillis =
        writer.listEvents(Event.BurstWritten.class).stream()
            .filter(event -> event.name().equals(burst.name()))
            .mapToLong(event -> writer.findAcknowledgedMillis(event.timeMillis()))
            .min()
            .orElse(Long.MAX_VALUE);
    report.countOperation("burst");
    report.addChecks(Promise.P1, burst.fileCount());
    report.addChecks(Promise.INTEGRITY, (long) burst.fileCount() * views.size());
    if (acknowledgedMillis == Long.MAX_VALUE) {
      report.addViolation(Promise.P6, burst + " was never acknowledged");
      return;
    }
    reachabilities.forEach((device, reachability) -> {
      NodeHistory history = getHistory(device);
      long shownMillis =
          history.listEvents(Event.BurstShown.class).stream()
              .filter(event -> event.name().equals(burst.name()))
              .mapToLong(Event::timeMillis)
              .min()
              .orElse(history.listEvents(Event.class).getLast().timeMillis());
      if (!device.equals(burst.device())) {
        report.addBurstDelivery(
            Delivery.measureDelivery(
                history,
                reachability,
                acknowledgedMillis,
                shownMillis,
                () -> "show all of " + burst.name()));
      }
    });
  }

  /** A listing is atomic, so it must never hold a version together with one of its ancestors. */
  private void checkListedConflicts() {
    Set<Version> conflictingVersions = new HashSet<>();
    Set<List<Version>> checkedPairs = new HashSet<>();
    for (NodeHistory device : histories.values()) {
      for (Event.ConflictsListed listing : device.listEvents(Event.ConflictsListed.class)) {
        for (Conflict conflict : listing.conflicts()) {
          List<Version> versions = identifyVersions(conflict);
          conflictingVersions.addAll(versions);
          for (Version first : versions) {
            for (Version second : versions) {
              if (checkedPairs.add(List.of(first, second))
                  && ancestry.isAncestor(first, second)
                  && !ancestry.areBothKept(first, second)) {
                report.addViolation(
                    Promise.P2,
                    "%s flags at %s a conflict of %s with its descendant %s"
                        .formatted(
                            device.name, Report.formatTime(listing.timeMillis()), first, second));
              }
            }
          }
        }
      }
    }
    report.addChecks(Promise.P3, conflictingVersions.size());
  }

  /** Returns the listed versions that their device and size identify. */
  private List<Version> identifyVersions(Conflict conflict) {
    List<Version> identified = new ArrayList<>();
    for (ConflictVersion listed : conflict.versions()) {
      List<Version> matches =
          ancestry.listVersions(conflict.path()).stream()
              .filter(version -> version.writers.getFirst().start().size() == listed.size())
              .filter(version ->
                  version.writers.stream()
                      .anyMatch(writer -> writer.device().equals(listed.device())))
              .toList();
      if (matches.size() == 1 && ancestry.listRepeatedWriters(matches.getFirst()).isEmpty()) {
        identified.add(matches.getFirst());
      }
    }
    return identified;
  }

  private void checkFinalTrees() {
    Set<Version> allVersions = new HashSet<>();
    views.values().forEach(view -> allVersions.addAll(view.finalFiles.values()));
    for (DeviceView view : views.values()) {
      List<Event.Finished> ends = view.history.listEvents(Event.Finished.class);
      if (ends.isEmpty()) {
        continue;
      }
      report.addChecks(Promise.CONVERGENCE, 1);
      Set<Version> missing = new HashSet<>(allVersions);
      view.finalFiles.values().forEach(missing::remove);
      if (!missing.isEmpty()) {
        report.addViolation(
            Promise.CONVERGENCE,
            "%s lacks %d versions that other devices show, such as %s"
                .formatted(view.history.name, missing.size(), missing.iterator().next()));
      }
      checkFinalNames(view, ends.getLast().conflicts());
    }
  }

  /** Each path has one file under its own name, and is flagged exactly if it has more files. */
  private void checkFinalNames(DeviceView view, List<Conflict> conflicts) {
    Map<String, Set<String>> filesByPath = new TreeMap<>();
    Map<String, Set<String>> flaggedByPath = new TreeMap<>();
    for (Conflict conflict : conflicts) {
      if (conflict.path().equals(FileNames.IGNORE_FILE)) {
        continue;
      }
      filesByPath.putIfAbsent(conflict.path(), new TreeSet<>());
      flaggedByPath.put(
          conflict.path(),
          conflict.versions().stream()
              .map(ConflictVersion::file)
              .collect(toCollection(TreeSet::new)));
    }
    view.finalFiles.forEach((file, version) -> {
      String path = version.key.file();
      boolean isOrdinaryFile =
          ancestry.paths.isRepublishableCopy(file)
              && !flaggedByPath.getOrDefault(path, Set.of()).contains(file);
      filesByPath.computeIfAbsent(isOrdinaryFile ? file : path, _ -> new TreeSet<>()).add(file);
    });
    filesByPath.forEach((path, files) -> {
      Set<String> flagged = flaggedByPath.getOrDefault(path, Set.of());
      if (!files.contains(path)
          || !flagged.equals(files.size() > 1 ? files : Set.of())
          || files.stream().map(view.finalFiles::get).distinct().count() < files.size()) {
        report.addViolation(
            files.size() > 1 ? Promise.P3 : Promise.P2,
            "%s finally shows %s as %s, and flags %s"
                .formatted(view.history.name, path, files, flagged));
      }
    });
  }

  private NodeHistory getHistory(String node) {
    return Objects.requireNonNull(histories.get(node), node);
  }
}
