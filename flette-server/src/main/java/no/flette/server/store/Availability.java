package no.flette.server.store;

import com.google.protobuf.ByteString;
import no.flette.core.ServerSet;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.Sites;

/**
 * The servers from which the holders of a segment are selected.
 *
 * @param available those that are neither missing nor draining
 * @param full those that keep the shares that are assigned to them, and take no others
 */
public record Availability(ServerSet available, ServerSet full, Sites sites) {
  /** Returns the servers that can hold a segment whose assigned holders are {@code assigned}. */
  public ServerSet getCandidates(ServerSet assigned) {
    return new ServerSet(
        available.numbers().stream()
            .filter(
                number -> assigned.numbers().contains(number) || !full.numbers().contains(number))
            .toList());
  }

  /** Compares with the fields of a row. */
  public boolean equalsEncoded(
      ByteString availableServers, ByteString fullServers, ByteString siteIds) {
    return availableServers.equals(WireTypes.toProto(available))
        && fullServers.equals(WireTypes.toProto(full))
        && siteIds.equals(sites.ids());
  }
}
