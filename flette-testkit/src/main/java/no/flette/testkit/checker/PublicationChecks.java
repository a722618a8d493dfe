package no.flette.testkit.checker;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import no.flette.core.PathKeys;
import no.flette.testkit.checker.Ancestry.Version;
import no.flette.testkit.checker.Event.Publication;

/** Checks that the users' operations account for what the grid lists and stores. */
final class PublicationChecks {
  /** Twice the 10/3 of the erasure code, which leaves room for repeated uploads and for repair. */
  private static final double MAX_STORED_BYTES_PER_BYTE = 20 / 3.0;

  private static final long METADATA_BYTES_PER_SERVER = 1 << 20;
  private static final long UNLIMITED_COUNT = Integer.MAX_VALUE;

  /** A content, which the history identifies by its size, or else a delete at a path. */
  private record Change(String device, String subject) {}

  private final Plan plan;
  private final Collection<NodeHistory> nodes;
  private final Ancestry ancestry;
  private final Report report;
  private final Map<String, Integer> sizesByContentId = new HashMap<>();
  private final Map<Change, Long> allowedCounts = new HashMap<>();

  PublicationChecks(Plan plan, Collection<NodeHistory> nodes, Ancestry ancestry, Report report) {
    this.plan = plan;
    this.nodes = nodes;
    this.ancestry = ancestry;
    this.report = report;
    for (NodeHistory node : nodes) {
      node.operations.forEach(save -> sizesByContentId.put(save.start().id(), save.start().size()));
    }
  }

  void checkPublications() {
    ancestry.listVersions().forEach(this::allowChanges);
    for (NodeHistory node : nodes) {
      for (Event.PublicationsListed listing : node.listEvents(Event.PublicationsListed.class)) {
        Map<Change, Long> remainingCounts = new HashMap<>(allowedCounts);
        report.addChecks(Promise.USER_ACTION, listing.publications().size());
        for (Publication publication : listing.publications()) {
          Change change =
              publication.isDelete()
                  ? toDelete(publication.device(), publication.path())
                  : new Change(publication.device(), String.valueOf(publication.size()));
          if (remainingCounts.merge(change, -1L, Long::sum) < 0 && !hasUnknownCause(publication)) {
            report.addViolation(Promise.USER_ACTION, "no operation explains " + publication);
          }
        }
      }
    }
  }

  void checkStoredBytes() {
    long savedBytes =
        sizesByContentId.values().stream().mapToLong(Integer::longValue).sum()
            + plan.bursts().stream().mapToLong(BurstFiles::sumFileSizes).sum();
    long storedBytes = 0;
    for (NodeHistory node : nodes) {
      storedBytes +=
          node.listEvents(Event.VolumesMeasured.class).stream()
              .mapToLong(Event.VolumesMeasured::volumeBytes)
              .max()
              .orElse(0);
    }
    report.addChecks(Promise.SPACE, 100 * storedBytes / Math.max(1, savedBytes));
    if (storedBytes
        > MAX_STORED_BYTES_PER_BYTE * savedBytes + METADATA_BYTES_PER_SERVER * plan.serverCount()) {
      report.addViolation(
          Promise.SPACE,
          "the servers stored %d bytes for %d saved bytes".formatted(storedBytes, savedBytes));
    }
  }

  private void allowChanges(Version version) {
    String size = String.valueOf(sizesByContentId.get(version.key.contentId()));
    for (Operation writer :
        version.writers.subList(version.hasFollowedRename ? 1 : 0, version.writers.size())) {
      allowChange(new Change(writer.device(), size), writer);
    }
    version.choices.forEach(choice -> allowChange(new Change(choice.device(), size), choice));
    version.possibleWriters.forEach(
        writer -> allowChange(new Change(writer.device(), size), writer));
    for (Operation displacer : version.displacers) {
      allowChange(toDelete(displacer.device(), version.key.file()), displacer);
    }
  }

  /** A device with an old or new index may publish an operation again. */
  private void allowChange(Change change, Operation cause) {
    allowedCounts.merge(change, cause.hasBase() ? 1 : UNLIMITED_COUNT, Long::sum);
  }

  /** The record lacks the exact effect of some operations, and does not list directories. */
  private boolean hasUnknownCause(Publication publication) {
    String origin = ancestry.paths.findOrigin(publication.path());
    boolean isDirectory =
        PathKeys.getParent(origin).equals(FileNames.SHARED_DIRECTORY)
            && !origin.endsWith(FileNames.DOCUMENT_EXTENSION);
    return nodes.stream()
        .filter(node -> node.name.equals(publication.device()))
        .flatMap(node -> node.operations.stream())
        .filter(operation -> isDirectory || !operation.isExact())
        .anyMatch(operation -> ancestry.canAffect(operation, origin));
  }

  private Change toDelete(String device, String path) {
    return new Change(device, ancestry.paths.findOrigin(path));
  }
}
