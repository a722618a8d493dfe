package no.flette.grid.trust;

import no.flette.platform.net.Fingerprint;

/** The TLS key with which the administrator exchanges statements and inspects the servers. */
public record AdministratorInfo(Fingerprint fingerprint) implements Member {}
