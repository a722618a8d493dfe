package no.flette.cli.setup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import no.flette.cli.home.FolderPath;
import no.flette.grid.FolderId;
import no.flette.grid.client.GridClient;
import no.flette.grid.history.FileScope;
import no.flette.grid.milestone.FolderMilestones;
import no.flette.grid.milestone.Milestone;
import no.flette.grid.placement.Placement;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.trust.FolderAccess;
import no.flette.platform.Errors;
import org.jspecify.annotations.Nullable;

/** Lists and releases milestones, and archives folders, with the administrator's key. */
public final class AdminMilestones {
  private static final String ARCHIVE_NAME = "archive";

  private final AdminSession session;
  private final GridConnection connection;
  private @Nullable GridClient client;

  AdminMilestones(AdminSession session, GridConnection connection) {
    this.session = session;
    this.connection = connection;
  }

  public List<String> listFolderNames() {
    return session.getAdministrator().listFolders(session.getPublishedMembership()).stream()
        .map(FolderAccess::name)
        .toList();
  }

  public FolderMilestones.Listing listMilestones(FolderPath target) throws IOException {
    FolderMilestones milestones = openFolder(target.folder());
    return connection.runOperation(() -> milestones.listMilestones(target.path()));
  }

  /** Returns whether the closed folder has an archive that has not expired and is not released. */
  boolean hasArchive(String folderName) throws IOException {
    return connection.runOperation(openFolder(folderName)::findArchive).isPresent();
  }

  /** Releases the milestone with the name or ID {@code selector}, or cancels its release. */
  public Milestone setReleased(FolderPath target, String selector, boolean isReleased)
      throws IOException {
    requireServers("nothing was changed");
    FolderMilestones milestones = openFolder(target.folder());
    FolderMilestones.Match match =
        connection.runOperation(() -> milestones.findMilestone(target.path(), selector));
    if (match.isBeingDropped() && !isReleased) {
      throw new IOException(
          "the release of '%s' is over a day old and in effect; restore what is left of the milestone now"
              .formatted(selector));
    }
    GridEditor editor = session.createEditor(false);
    editor.setMilestoneReleased(match.signed(), isReleased, System.currentTimeMillis());
    session.publishMembership(editor.getMembership());
    requireServers("repeat this command until it succeeds");
    return connection
        .runOperation(() -> milestones.findMilestone("", match.description().id()))
        .description();
  }

  /** Ends all writes to the folder, and then saves its state. */
  public Milestone archiveFolder(String folderName, Duration keepDuration) throws IOException {
    requireServers("nothing was changed");
    if (session.getLastExchange().reachedServers().size() < Placement.HOLDER_COUNT) {
      throw new IOException(
          GridConnection.describeFailure(
                  "archiving requires %d servers".formatted(Placement.HOLDER_COUNT),
                  session.getLastExchange())
              + "; nothing was changed");
    }
    GridEditor editor = session.createEditor(false);
    // The archive's time is on the grid's clock, and must not precede that of the retirement.
    GridClient connected = connectClient();
    FolderId folderId = editor.getAnyFolder(folderName).id();
    long offsetMillis =
        connection.runOperation(() -> connected.openSearch(folderId).getClockOffsetMillis());
    editor.archiveFolder(folderName, System.currentTimeMillis() + offsetMillis);
    session.publishMembership(editor.getMembership());
    try {
      requireServers("devices may still write");
      FolderMilestones milestones = openFolder(folderName);
      return connection.runOperation(() ->
          milestones.createMilestone(
              ARCHIVE_NAME, new FileScope(""), _ -> true, (_, _) -> false, keepDuration));
    } catch (IOException error) {
      throw new IOException(
          "folder '%s' is closed and keeps all its files, but has no new archive (%s); repeat this command, or run 'flette admin retire-folder --cancel'"
              .formatted(folderName, Errors.describeError(error)),
          error);
    }
  }

  private void requireServers(String consequence) throws IOException {
    MembershipExchange.Result exchange = session.getLastExchange();
    if (!exchange.hasMajority() || session.mayOthersAcknowledge()) {
      throw new IOException(
          GridConnection.describeFailure(
                  "only %d servers were reached".formatted(exchange.reachedServers().size()),
                  exchange)
              + "; "
              + consequence);
    }
  }

  private FolderMilestones openFolder(String folderName) throws IOException {
    FolderId folderId = session.createEditor(false).getAnyFolder(folderName).id();
    GridClient connected = connectClient();
    return connection.runOperation(() -> completedFuture(connected.openMilestones(folderId)));
  }

  private GridClient connectClient() throws IOException {
    if (client == null) {
      client = connection.connectClient(session.getAdministrator(), session.getLastExchange());
    }
    return client;
  }
}
