package no.flette.grid.trust;

import no.flette.platform.net.Address;
import no.flette.platform.net.Fingerprint;

/**
 * A server that is not removed.
 *
 * @param number the index of every share that the server holds
 * @param isDraining whether the server still serves reads but is to receive no new shares
 * @param site the name that servers which can fail together share; empty if it has none
 */
public record ServerInfo(
    int number, Address address, Fingerprint fingerprint, boolean isDraining, String site)
    implements Member {}
