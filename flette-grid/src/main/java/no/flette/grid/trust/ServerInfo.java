package no.flette.grid.trust;

import no.flette.platform.net.Address;
import no.flette.platform.net.Fingerprint;

/**
 * A server that is not removed.
 *
 * @param number the index of every share that the server holds
 * @param isDraining whether the server still serves reads but is to receive no new shares
 */
public record ServerInfo(int number, Address address, Fingerprint fingerprint, boolean isDraining)
    implements Member {}
