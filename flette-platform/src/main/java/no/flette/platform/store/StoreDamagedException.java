package no.flette.platform.store;

import java.io.IOException;

/**
 * A store has lost or altered data that was durable. Unlike other failures, neither a retry nor a
 * restart helps: the owner deletes the store and rebuilds its content.
 */
public final class StoreDamagedException extends IOException {
  private static final long serialVersionUID = 1;

  public StoreDamagedException(String message) {
    super(message);
  }

  public StoreDamagedException(String message, Throwable cause) {
    super(message, cause);
  }
}
