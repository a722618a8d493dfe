package no.flette.cli.setup;

import java.io.IOException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import no.flette.cli.home.Durations;
import no.flette.cli.home.Times;
import no.flette.grid.proto.GrantFact;
import no.flette.grid.trust.DeviceInfo;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.FolderInfo;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.ServerInfo;
import org.jspecify.annotations.Nullable;

/** The membership as the administrator sees it, with the folders' names. */
public record MembershipListing(
    int reachedServerCount, List<Server> servers, List<Device> devices, List<Folder> folders) {
  /** A server that is not removed. */
  public record Server(
      int number, String address, String site, boolean isDraining, boolean isReached) {}

  public record Device(String name, boolean isRevoked) {}

  /** A shorter retention that takes effect at {@code timeMillis}. */
  public record Reduction(long retentionSeconds, long timeMillis) {
    Reduction(FolderInfo folder) {
      this(folder.retention().toSeconds(), folder.reductionTimeMillis());
    }

    String formatText() {
      return "the retention becomes %s at %s"
          .formatted(
              Durations.formatDuration(Duration.ofSeconds(retentionSeconds)),
              Times.formatTime(timeMillis, ZoneId.systemDefault()));
    }
  }

  /**
   * A folder with the names of its read-write and its read-only devices.
   *
   * @param hasArchive whether an archived folder's archive is kept; null unless most servers were
   *     reached
   */
  public record Folder(
      String name,
      String id,
      long retentionSeconds,
      @Nullable Reduction pendingReduction,
      @Nullable Long retiredMillis,
      boolean isPurged,
      boolean isArchived,
      @Nullable Boolean hasArchive,
      int keyEpoch,
      List<String> readWrite,
      List<String> readOnly) {}

  public static MembershipListing createListing(AdminSession session) throws IOException {
    Membership membership = session.getMembership();
    List<ServerInfo> reached = session.getLastExchange().reachedServers();
    AdminMilestones milestones =
        (reached.isEmpty() || !session.getLastExchange().hasMajority())
            ? null
            : session.openMilestones();
    List<Folder> folders = new ArrayList<>();
    for (FolderAccess folder : session.getAdministrator().listFolders(membership)) {
      Boolean hasArchive =
          (milestones != null && session.getPublishedMembership().isArchived(folder.id()))
              ? milestones.hasArchive(folder.name())
              : null;
      folders.add(describeFolder(membership, folder, hasArchive));
    }
    return new MembershipListing(
        reached.size(),
        membership.listServers().stream()
            .map(server ->
                new Server(
                    server.number(),
                    server.address().toString(),
                    server.site(),
                    server.isDraining(),
                    reached.contains(server)))
            .toList(),
        membership.listDevices().stream()
            .map(device -> new Device(device.name(), device.isRevoked()))
            .toList(),
        folders);
  }

  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    for (Server server : servers) {
      lines.add(
          "server %d: %s%s%s%s"
              .formatted(
                  server.number(),
                  server.address(),
                  server.site().isEmpty() ? "" : ", site " + server.site(),
                  server.isDraining() ? ", draining" : "",
                  server.isReached() ? "" : ", not reached"));
    }
    for (Device device : devices) {
      lines.add("device " + device.name() + (device.isRevoked() ? ": revoked" : ""));
    }
    for (Folder folder : folders) {
      lines.add(
          "folder %s: ID %s, retention %s, key epoch %d"
              .formatted(
                  folder.name(),
                  folder.id(),
                  Durations.formatDuration(Duration.ofSeconds(folder.retentionSeconds())),
                  folder.keyEpoch()));
      if (folder.retiredMillis() != null) {
        lines.add(
            "  %s at %s, %s%s"
                .formatted(
                    folder.isArchived() ? "archived" : "retired",
                    Times.formatTime(folder.retiredMillis(), ZoneId.systemDefault()),
                    folder.isPurged() ? "purged" : "not purged",
                    Boolean.FALSE.equals(folder.hasArchive())
                        ? "; it has no archive: that was not saved, has expired or is released"
                        : ""));
        if (!folder.isArchived() && !folder.isPurged()) {
          continue;
        }
      }
      if (folder.pendingReduction() != null) {
        lines.add("  " + folder.pendingReduction().formatText());
      }
      lines.add("  read-write: " + String.join(", ", folder.readWrite()));
      lines.add("  read-only: " + String.join(", ", folder.readOnly()));
    }
    return lines;
  }

  private static Folder describeFolder(
      Membership membership, FolderAccess folder, @Nullable Boolean hasArchive) {
    List<String> readers =
        membership.listDevices().stream()
            .map(DeviceInfo::name)
            .filter(name -> membership.canReadMilestones(name, folder.id()))
            .toList();
    Predicate<String> isWriter =
        name -> membership.getLastGrant(name, folder.id()) == GrantFact.Access.READ_WRITE;
    FolderInfo info = membership.findFolder(folder.id()).orElseThrow();
    long wallMillis = System.currentTimeMillis();
    return new Folder(
        folder.name(),
        folder.id().toString(),
        info.getRetention(wallMillis).toSeconds(),
        info.isReductionPending(wallMillis) ? new Reduction(info) : null,
        membership.isRetired(folder.id()) ? membership.getRetirementMillis(folder.id()) : null,
        membership.isPurged(folder.id()),
        membership.isArchived(folder.id()),
        hasArchive,
        folder.keys().getCurrentEpoch(),
        readers.stream().filter(isWriter).toList(),
        readers.stream().filter(isWriter.negate()).toList());
  }
}
