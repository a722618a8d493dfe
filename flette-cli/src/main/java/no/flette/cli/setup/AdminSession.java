package no.flette.cli.setup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.cli.setup.OfflineChanges.OfflineStatement;
import no.flette.grid.FolderId;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.proto.DeviceContact;
import no.flette.grid.proto.Signed;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.Address;

/** One administrative command: it fetches the newest statements, and may publish a change. */
public final class AdminSession implements Closeable {
  private final AdminHome home;
  private final Administrator administrator;
  private final FileChannel lockChannel;
  private final GridConnection connection;

  /** The statements that the connection has, but that no server has confirmed. */
  private final List<Long> unsentIds = new ArrayList<>();

  private OfflineChanges offlineChanges;
  private Membership membership;
  private MembershipExchange.Result lastExchange;

  /** Waits for other commands in {@code home} to end, and exchanges statements with the servers. */
  public AdminSession(AdminHome home) throws IOException {
    this.home = home;
    administrator = home.loadKey();
    lockChannel =
        FileChannel.open(
            home.home().directory().resolve("lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    var _ = lockChannel.lock();
    connection = new GridConnection(home.home());
    membership = MembershipStore.loadMembership(FileSystems.openRoot(home.home().directory()));
    offlineChanges = OfflineChanges.loadChanges(home.home());
    if (membership.listServers().isEmpty() && !OfflineChanges.isStored(home.home())) {
      saveOfflineChanges(new OfflineChanges(List.of(), List.of(), true));
    }
    lastExchange = connection.exchangeStatements(Map.of());
    publishOfflineChanges();
  }

  public Administrator getAdministrator() {
    return administrator;
  }

  /** Returns the membership with this home's offline changes. */
  public Membership getMembership() {
    return membership;
  }

  /** Returns the membership without offline changes, which only this home may publish. */
  public Membership getPublishedMembership() {
    return connection.getMembership();
  }

  /** Returns whether this session has every statement that a command has published successfully. */
  public boolean isCurrent() {
    return (lastExchange.hasMajority() && !lastExchange.reachedServers().isEmpty())
        || offlineChanges.isGridNew();
  }

  public boolean hasOfflineChanges() {
    return !membership.getDigest().equals(getPublishedMembership().getDigest());
  }

  /** Returns an editor for {@link #saveOfflineChange} or for {@link #publishMembership}. */
  public GridEditor createEditor(boolean isOffline) {
    GridEditor editor =
        new GridEditor(administrator, isOffline ? membership : getPublishedMembership());
    if (!isOffline && !lastExchange.hasQuorum()) {
      editor.forbidPurges();
    }
    return editor;
  }

  /** Returns false only if an offline change ends the access. Another home may hold a grant. */
  public boolean mayHaveUnseenGrant(String device, FolderId folder) {
    return membership.getGrantGeneration(device, folder)
        == getPublishedMembership().getGrantGeneration(device, folder);
  }

  /** Returns the cause for each offline change that was dropped since {@link #clearOverrides}. */
  public List<String> listOverrides() {
    return offlineChanges.overrides();
  }

  public void clearOverrides() throws IOException {
    saveOfflineChanges(offlineChanges.statements(), List.of());
  }

  public MembershipExchange.Result getLastExchange() {
    return lastExchange;
  }

  /** Returns whether the grid has servers and none of them answered. */
  public boolean isDisconnected() {
    return lastExchange.reachedServers().isEmpty() && !lastExchange.failures().isEmpty();
  }

  /** Exchanges statements with server {@code number} at {@code address}; false if that fails. */
  public boolean tryAddress(int number, Address address) throws IOException {
    List<ServerInfo> moved =
        getPublishedMembership().findServer(number).stream()
            .map(server ->
                new ServerInfo(
                    number, address, server.fingerprint(), server.isDraining(), server.site()))
            .toList();
    return !connection.exchangeWithServers(moved).reachedServers().isEmpty();
  }

  public Map<String, DeviceContact> readContacts() throws IOException {
    return connection.runInspection(GridInspector::readContacts);
  }

  /** Returns whether the servers that were not reached, with removed ones, may accept a save. */
  public boolean mayOthersAcknowledge() throws IOException {
    List<Integer> numbers =
        lastExchange.failures().keySet().stream().map(ServerInfo::number).toList();
    return !lastExchange.hasQuorum()
        || (!numbers.isEmpty()
            && !membership.listRemovedNumbers().isEmpty()
            && connection.runInspection(GridInspector::readUnreadRemovals).mayHideCommit(numbers));
  }

  public Duration readRetirementAge(FolderId folderId) throws IOException {
    return connection.runInspection(inspector -> inspector.readRetirementAge(folderId));
  }

  public boolean isReductionApplied(FolderId folderId) throws IOException {
    // The servers' answer is about the published fact, which an offline change may have replaced.
    return !isDisconnected()
        && connection.runInspection(inspector -> inspector.isReductionApplied(folderId));
  }

  /** Fails if this session has reached no server. */
  public AdminMilestones openMilestones() throws IOException {
    if (lastExchange.reachedServers().isEmpty()) {
      throw new IOException(GridConnection.describeFailure(lastExchange));
    }
    return new AdminMilestones(this, connection);
  }

  public GridStatus readGridStatus() throws IOException {
    return connection.runInspection(GridInspector::readStatus);
  }

  /**
   * Sends {@code edited} to each server that has not failed in this session. Until one has it, it
   * is an offline change, so that a later command checks it again.
   */
  public void publishMembership(Membership edited) throws IOException {
    if (offlineChanges.isGridNew()) {
      connection.mergeMembership(edited);
    } else {
      addOfflineStatements(edited, getPublishedMembership());
    }
    saveMembership();
    sendMembership(edited);
  }

  /** Saves the new statements of {@code edited}, which are sent once most servers are reached. */
  public void saveOfflineChange(Membership edited) throws IOException {
    addOfflineStatements(edited, membership);
    publishOfflineChanges();
  }

  /**
   * Fetches the statements of the servers that {@code other} names. Its own statements may be
   * another home's offline changes, so they are kept only as such, and only if its servers are
   * unknown here and unreachable.
   */
  public void fetchFromServersOf(Membership other) throws IOException {
    Membership merged = membership.mergeStatements(other.listStatements());
    MembershipExchange.Result result = connection.exchangeWithServers(merged.listServers());
    if (result.reachedServers().isEmpty()) {
      if (!merged.listServers().stream()
          .allMatch(server -> membership.wasEnrolled(server.fingerprint()))) {
        addOfflineStatements(merged, membership);
        saveMembership();
      }
      throw new IOException(
          GridConnection.describeFailure(result)
              + "; if the servers have moved, run 'flette admin set-address --offline' for each,"
              + " and repeat this command");
    }
    lastExchange = connection.exchangeStatements(lastExchange.failures());
    publishOfflineChanges();
  }

  /** Records the statements that {@code edited} adds to {@code signerView}. */
  private void addOfflineStatements(Membership edited, Membership signerView) throws IOException {
    List<OfflineStatement> statements = new ArrayList<>(offlineChanges.statements());
    List<Long> knownIds = new ArrayList<>(signerView.listStatementIds());
    for (long id : edited.omitStatements(knownIds).listStatementIds()) {
      statements.add(new OfflineStatement(id, List.copyOf(knownIds)));
      knownIds.add(id);
    }
    saveOfflineChanges(statements, offlineChanges.overrides());
    membership = membership.mergeStatements(edited.listStatements());
  }

  private void sendMembership(Membership edited) throws IOException {
    unsentIds.addAll(
        edited.omitStatements(getPublishedMembership().listStatementIds()).listStatementIds());
    connection.mergeMembership(edited);
    lastExchange = connection.exchangeStatements(lastExchange.failures());
    if (!lastExchange.reachedServers().isEmpty()) {
      unsentIds.clear();
    }
    saveMembership();
  }

  /** If most servers answer, signs the offline changes again on their statements and sends them. */
  private void publishOfflineChanges() throws IOException {
    // A change of address may be the only way to reach a server.
    int movedCount = connection.exchangeWithServers(listMovedServers()).reachedServers().size();
    saveMembership();
    if (!hasOfflineChanges()
        || lastExchange.reachedServers().size() + movedCount
            <= lastExchange.failures().size() - movedCount) {
      return;
    }
    GridEditor editor = createEditor(false);
    List<String> overrides = new ArrayList<>(offlineChanges.overrides());
    for (OfflineStatement statement : offlineChanges.statements()) {
      for (Signed signed : retainStatements(List.of(statement.id())).listStatements()) {
        editor
            .rebaseStatement(signed, statement.id(), retainStatements(statement.knownIds()))
            .ifPresent(overrides::add);
      }
    }
    saveOfflineChanges(offlineChanges.statements(), overrides.stream().distinct().toList());
    sendMembership(editor.getMembership());
  }

  private Membership retainStatements(List<Long> ids) {
    return membership.omitStatements(membership.omitStatements(ids).listStatementIds());
  }

  private List<ServerInfo> listMovedServers() {
    return membership.listServers().stream()
        .filter(server ->
            lastExchange.failures().keySet().stream()
                .anyMatch(failed ->
                    failed.fingerprint().equals(server.fingerprint())
                        && !failed.address().equals(server.address())))
        .toList();
  }

  /** Saves the published statements, and the offline ones that none of them has settled. */
  private void saveMembership() throws IOException {
    Membership published = getPublishedMembership().omitStatements(unsentIds);
    List<OfflineStatement> unsettled =
        offlineChanges.statements().stream()
            .filter(statement -> !published.hasSettledStatement(statement.id()))
            .toList();
    List<Long> unsettledIds = unsettled.stream().map(OfflineStatement::id).toList();
    membership = published.mergeStatements(retainStatements(unsettledIds).listStatements());
    home.saveMembership(membership);
    boolean isGridNew =
        offlineChanges.isGridNew()
            && (lastExchange.reachedServers().isEmpty() || !lastExchange.hasMajority());
    saveOfflineChanges(new OfflineChanges(unsettled, offlineChanges.overrides(), isGridNew));
  }

  private void saveOfflineChanges(List<OfflineStatement> statements, List<String> overrides)
      throws IOException {
    saveOfflineChanges(new OfflineChanges(statements, overrides, offlineChanges.isGridNew()));
  }

  private void saveOfflineChanges(OfflineChanges changes) throws IOException {
    if (!changes.equals(offlineChanges)) {
      changes.saveChanges(home.home());
      offlineChanges = changes;
    }
  }

  @Override
  public void close() throws IOException {
    try (lockChannel) {
      connection.close();
    }
  }
}
