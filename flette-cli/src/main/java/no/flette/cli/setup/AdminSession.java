package no.flette.cli.setup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import no.flette.grid.inspect.GridInspector;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.proto.DeviceContact;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Membership;

/** One administrative command: it fetches the newest statements, and may publish a change. */
public final class AdminSession implements Closeable {
  private final AdminHome home;
  private final Administrator administrator;
  private final FileChannel lockChannel;
  private final GridConnection connection;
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
    lastExchange = connection.exchangeStatements(Map.of());
    home.saveMembership(getMembership());
  }

  public Administrator getAdministrator() {
    return administrator;
  }

  public Membership getMembership() {
    return connection.getMembership();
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

  public GridStatus readGridStatus() throws IOException {
    return connection.runInspection(GridInspector::readStatus);
  }

  /** Saves {@code membership}, and sends it to each server that has not failed in this session. */
  public void publishMembership(Membership membership) throws IOException {
    connection.mergeMembership(membership);
    home.saveMembership(getMembership());
    lastExchange = connection.exchangeStatements(lastExchange.failures());
    home.saveMembership(getMembership());
  }

  @Override
  public void close() throws IOException {
    try (lockChannel) {
      connection.close();
    }
  }
}
