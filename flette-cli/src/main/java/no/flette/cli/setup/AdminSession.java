package no.flette.cli.setup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

/** One administrative command: it fetches the newest statements, and may publish a change. */
public final class AdminSession implements Closeable {
  private final AdminHome home;
  private final Administrator administrator;
  private final FileChannel lockChannel;
  private final GridConnection connection;
  private final Membership offlineBase;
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
    offlineBase = connection.getMembership();
    offlineChanges = OfflineChanges.loadChanges(home.home());
    membership = MembershipStore.loadMembership(FileSystems.openRoot(home.home().directory()));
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

  /** Returns an editor of {@link #getMembership}. */
  public GridEditor createEditor() {
    GridEditor editor = new GridEditor(administrator, membership);
    if (!isDisconnected() && !lastExchange.hasQuorum()) {
      editor.forbidPurges();
    }
    return editor;
  }

  /** Returns whether a server that was not reached may have a grant that no change here ends. */
  public boolean mayHaveUnseenGrant(String device, FolderId folder) {
    return !lastExchange.failures().isEmpty()
        && membership.getGrantGeneration(device, folder)
            == getPublishedMembership().getGrantGeneration(device, folder);
  }

  /** Returns the cause for each offline change that was dropped since {@link #clearOverrides}. */
  public List<String> listOverrides() {
    return offlineChanges.overrides();
  }

  public void clearOverrides() throws IOException {
    saveOfflineChanges(offlineChanges.statementIds(), List.of());
  }

  public MembershipExchange.Result getLastExchange() {
    return lastExchange;
  }

  /** Returns whether the grid has servers and none of them answered. */
  public boolean isDisconnected() {
    return lastExchange.reachedServers().isEmpty() && !lastExchange.failures().isEmpty();
  }

  public Map<String, DeviceContact> readContacts() throws IOException {
    return connection.runInspection(GridInspector::readContacts);
  }

  public Duration readRetirementAge(FolderId folderId) throws IOException {
    return connection.runInspection(inspector -> inspector.readRetirementAge(folderId));
  }

  public GridStatus readGridStatus() throws IOException {
    return connection.runInspection(GridInspector::readStatus);
  }

  /**
   * Saves {@code edited}, and sends it to each server that has not failed in this session. If none
   * was reached, its new statements become offline changes.
   */
  public void publishMembership(Membership edited) throws IOException {
    if (isDisconnected()) {
      saveOfflineChanges(
          edited.omitStatements(getPublishedMembership().listStatementIds()).listStatementIds(),
          offlineChanges.overrides());
      saveMembership(edited);
      publishOfflineChanges();
    } else {
      sendMembership(edited);
    }
  }

  /** Adds the statements of another node, and tries the servers that they name. */
  public void mergeMembership(Membership other) throws IOException {
    connection.mergeMembership(other);
    lastExchange = connection.exchangeStatements(lastExchange.failures());
    publishOfflineChanges();
  }

  /** If a server answers, signs the offline changes again on its statements and sends them. */
  private void publishOfflineChanges() throws IOException {
    List<Signed> statements =
        membership.listStatementsExcept(getPublishedMembership().listStatementIds());
    // A change of address may be the only way to reach a server.
    List<ServerInfo> movedServers =
        connection.exchangeWithServers(listMovedServers()).reachedServers();
    if (statements.isEmpty() || (isDisconnected() && movedServers.isEmpty())) {
      saveMembership(getPublishedMembership().mergeStatements(statements));
      return;
    }
    GridEditor editor = new GridEditor(administrator, getPublishedMembership());
    if (!lastExchange.hasQuorum()) {
      editor.forbidPurges();
    }
    List<String> overrides = new ArrayList<>(offlineChanges.overrides());
    Membership signerView = offlineBase;
    for (Signed statement : statements) {
      try {
        editor.rebaseStatement(statement, signerView);
      } catch (IOException error) {
        overrides.add(Objects.toString(error.getMessage()));
      }
      signerView = signerView.mergeStatements(List.of(statement));
    }
    saveOfflineChanges(offlineChanges.statementIds(), overrides);
    sendMembership(editor.getMembership());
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

  private void sendMembership(Membership edited) throws IOException {
    connection.mergeMembership(edited);
    saveMembership(getPublishedMembership());
    saveOfflineChanges(List.of(), offlineChanges.overrides());
    lastExchange = connection.exchangeStatements(lastExchange.failures());
    saveMembership(getPublishedMembership());
  }

  private void saveMembership(Membership newest) throws IOException {
    membership = newest;
    home.saveMembership(newest);
  }

  private void saveOfflineChanges(List<Long> statementIds, List<String> overrides)
      throws IOException {
    OfflineChanges changes = new OfflineChanges(statementIds, overrides);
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
