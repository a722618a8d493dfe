package no.flette.grid.rpc;

import java.io.IOException;
import no.flette.grid.proto.Failure;

/** The version of the wire protocol, and the refusals between nodes of different versions. */
public final class ProtocolVersion {
  public static final int CURRENT = 4;

  /** The protocol of release 0.1.0, whose nodes do not act on {@code UNSUPPORTED_VERSION}. */
  static final int FIRST = 1;

  private ProtocolVersion() {}

  /** A device of the first protocol shows a refusal in its status only if it is FORBIDDEN. */
  static RemoteException createRefusal(int clientVersion) {
    return new RemoteException(
        clientVersion == FIRST ? Failure.Code.FORBIDDEN : Failure.Code.UNSUPPORTED_VERSION,
        "this node uses protocol version %d and the server uses %d; upgrade Flette on %s"
            .formatted(
                clientVersion, CURRENT, clientVersion < CURRENT ? "this node" : "the server"));
  }

  /** Adds the remedy to the refusal by a server of the first protocol, which does not name it. */
  static IOException explainRefusal(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return isMismatch(failure) && !message.contains("upgrade")
        ? new RemoteException(
            Failure.Code.UNSUPPORTED_VERSION, message + "; upgrade Flette on the server")
        : failure;
  }

  /** Returns whether {@code message} is that of a refusal by a server of another version. */
  public static boolean isMismatchMessage(String message) {
    return message.contains("; upgrade Flette on ");
  }

  static boolean isMismatch(IOException failure) {
    return RemoteException.hasCode(failure, Failure.Code.UNSUPPORTED_VERSION);
  }
}
