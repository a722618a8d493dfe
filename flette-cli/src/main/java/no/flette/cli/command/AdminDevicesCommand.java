package no.flette.cli.command;

import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.cli.home.Times;
import no.flette.cli.setup.AdminSession;
import no.flette.grid.proto.DeviceContact;
import no.flette.grid.proto.DeviceReport;
import no.flette.grid.trust.DeviceInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "devices",
    description = {
      "Show each device's last contact, release and queued work.",
      "The servers supply this, so a device that is offline has the counts of its last contact."
    })
final class AdminDevicesCommand extends AdminSessionCommand {
  record DeviceList(List<DeviceRow> devices) {}

  /** A device, whose {@code lastContact} is null if no server that answered has a report of it. */
  record DeviceRow(String name, boolean isRevoked, @Nullable Contact lastContact) {
    String formatLine() {
      return "%s: %s%s"
          .formatted(
              name,
              isRevoked ? "revoked, " : "",
              lastContact == null ? "no contact is recorded" : lastContact.formatText());
    }
  }

  record Contact(
      long timeMillis,
      boolean isConnected,
      String release,
      long queuedCount,
      long downloadCount,
      long conflictCount,
      long blockedCount,
      long problemCount) {
    static Contact fromProto(DeviceContact contact) {
      DeviceReport report = contact.getReport();
      return new Contact(
          contact.getTimeMillis(),
          contact.getIsConnected(),
          report.getRelease(),
          report.getQueuedCount(),
          report.getDownloadCount(),
          report.getConflictCount(),
          report.getBlockedCount(),
          report.getProblemCount());
    }

    String formatText() {
      return "%s, release %s, %d queued, %d to download, %d conflicts, %d blocked, %d problems"
          .formatted(
              isConnected
                  ? "connected"
                  : "last contact " + Times.formatTime(timeMillis, ZoneId.systemDefault()),
              release,
              queuedCount,
              downloadCount,
              conflictCount,
              blockedCount,
              problemCount);
    }
  }

  @Mixin JsonOption json = new JsonOption();

  @Override
  void runInSession(AdminSession session) throws IOException {
    Map<String, DeviceContact> contacts = session.readContacts();
    List<DeviceRow> rows = new ArrayList<>();
    for (DeviceInfo device : session.getMembership().listDevices()) {
      DeviceContact contact = contacts.get(device.name());
      rows.add(
          new DeviceRow(
              device.name(),
              device.isRevoked(),
              contact == null ? null : Contact.fromProto(contact)));
    }
    printResult(json, new DeviceList(rows), rows.stream().map(DeviceRow::formatLine).toList());
  }
}
