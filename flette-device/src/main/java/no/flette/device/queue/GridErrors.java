package no.flette.device.queue;

import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.grid.content.MissingRangesException;
import no.flette.grid.proto.Failure;
import no.flette.grid.rpc.RemoteException;

/** Classifies the failures of uploads and segments. */
final class GridErrors {
  private GridErrors() {}

  static boolean isDiskFull(IOException error) {
    return streamCauses(error)
        .anyMatch(cause ->
            cause instanceof IOException io && RemoteException.hasCode(io, Failure.Code.DISK_FULL));
  }

  static boolean isContentMissing(IOException error) {
    return streamCauses(error).anyMatch(MissingRangesException.class::isInstance);
  }

  private static Stream<Throwable> streamCauses(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause);
  }
}
