package no.flette.grid.trust;

import no.flette.platform.net.Address;

/** What a new node asks the administrator to sign. It holds no secret. */
public sealed interface EnrollmentRequest {
  /** A request to enroll a server that other nodes reach at {@code address}. */
  record ForServer(Address address, PublicIdentity identity) implements EnrollmentRequest {}

  /** A request to enroll a device. */
  record ForDevice(String name, PublicIdentity identity) implements EnrollmentRequest {}

  PublicIdentity identity();
}
