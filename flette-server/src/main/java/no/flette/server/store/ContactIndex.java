package no.flette.server.store;

import java.nio.charset.StandardCharsets;
import no.flette.core.Hash;
import no.flette.grid.proto.DeviceContact;
import org.jspecify.annotations.Nullable;

/**
 * The last contact of each device. It is advisory, so it is never synced and a rebuild loses it.
 */
public record ContactIndex(Index index) {
  public @Nullable DeviceContact findContact(String device) {
    return index.getMessage(encodeKey(device), DeviceContact.parser());
  }

  public void saveContact(DeviceContact contact) {
    index.putMessage(encodeKey(contact.getDevice()), contact);
    index.commitWrites();
  }

  private static byte[] encodeKey(String device) {
    return Table.DEVICE_CONTACT.encodeKey(
        Hash.computeHash(device.getBytes(StandardCharsets.UTF_8)).word0());
  }
}
