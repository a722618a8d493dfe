package no.flette.server.service;

import java.util.HashMap;
import java.util.Map;
import no.flette.grid.proto.DeviceContact;
import no.flette.grid.proto.DeviceContacts;
import no.flette.grid.proto.DeviceReport;
import no.flette.grid.proto.Response;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.trust.DeviceInfo;
import no.flette.grid.trust.Membership;
import no.flette.platform.Clock;
import no.flette.platform.Scheduler;
import no.flette.server.store.ContactIndex;
import no.flette.server.store.ShareStore;

/** Keeps the devices' reports for the administrator. */
public final class ContactService {
  private static final int MAX_REPORT_BYTES = 256;

  private final Scheduler scheduler;
  private final Clock clock;
  private final ContactIndex contacts;
  private final Map<String, RpcChannel> channelsByDevice = new HashMap<>();

  public ContactService(Clock clock, ShareStore store) {
    this.scheduler = store.getScheduler();
    this.clock = clock;
    this.contacts = new ContactIndex(store.getIndex());
  }

  void recordReport(String device, RpcChannel channel, DeviceReport report) {
    if (report.getSerializedSize() <= MAX_REPORT_BYTES) {
      channelsByDevice.put(device, channel);
      saveContact(DeviceContact.newBuilder().setDevice(device).setReport(report));
    }
  }

  void recordDisconnect(String device, RpcChannel channel) {
    if (channelsByDevice.remove(device, channel)) {
      // The store's scheduler drops the task if the server is stopping.
      scheduler.execute(() -> {
        DeviceContact contact = contacts.findContact(device);
        if (contact != null) {
          saveContact(contact.toBuilder());
        }
      });
    }
  }

  Response listContacts(Membership membership) {
    DeviceContacts.Builder result = DeviceContacts.newBuilder();
    for (DeviceInfo device : membership.listDevices()) {
      DeviceContact contact = contacts.findContact(device.name());
      if (contact != null && channelsByDevice.containsKey(device.name())) {
        result.addEntries(
            contact.toBuilder().setIsConnected(true).setTimeMillis(clock.getWallMillis()));
      } else if (contact != null) {
        result.addEntries(contact);
      }
    }
    return Response.newBuilder().setDevices(result).build();
  }

  private void saveContact(DeviceContact.Builder contact) {
    contacts.saveContact(contact.setTimeMillis(clock.getWallMillis()).build());
  }
}
