package no.flette.grid.rpc;

import java.io.IOException;
import java.util.Objects;
import no.flette.grid.proto.Failure;

/**
 * A refusal by the peer. A request handler fails its future with this exception to choose the code;
 * any other {@link IOException} is sent as {@code INTERNAL}.
 */
public final class RemoteException extends IOException {
  private static final long serialVersionUID = 1;
  private static final int MAX_MESSAGE_LENGTH = 1024;

  private final Failure.Code code;

  public RemoteException(Failure.Code code, String message) {
    super(message);
    this.code = code;
  }

  public Failure.Code getCode() {
    return code;
  }

  /** Returns whether {@code error} is a refusal with {@code code}. */
  public static boolean hasCode(Throwable error, Failure.Code code) {
    return error instanceof RemoteException remote && remote.code == code;
  }

  static RemoteException fromFailure(Failure failure) {
    Failure.Code code =
        failure.getCode() == Failure.Code.UNRECOGNIZED ? Failure.Code.INTERNAL : failure.getCode();
    return new RemoteException(code, truncateMessage(failure.getMessage()));
  }

  static Failure toFailure(IOException error) {
    return Failure.newBuilder()
        .setCode(error instanceof RemoteException remote ? remote.code : Failure.Code.INTERNAL)
        .setMessage(truncateMessage(Objects.toString(error.getMessage(), error.toString())))
        .build();
  }

  private static String truncateMessage(String message) {
    return message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
  }
}
