package no.flette.grid.trust;

import no.flette.platform.net.Fingerprint;

/** A node that the administrator enrolled. */
public sealed interface Member permits ServerInfo, DeviceInfo, AdministratorInfo {
  Fingerprint fingerprint();
}
