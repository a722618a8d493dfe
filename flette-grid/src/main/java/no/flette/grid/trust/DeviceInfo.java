package no.flette.grid.trust;

import no.flette.platform.net.Fingerprint;

/** A device. Its name is its identity and is never assigned again, even after a revocation. */
public record DeviceInfo(String name, PublicIdentity identity, boolean isRevoked)
    implements Member {
  @Override
  public Fingerprint fingerprint() {
    return identity.fingerprint();
  }
}
