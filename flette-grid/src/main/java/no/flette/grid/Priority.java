package no.flette.grid;

import no.flette.core.Content;
import no.flette.grid.proto.PriorityProto;
import no.flette.platform.Lane;

/** The order in which content uses a link. The writer decides it once, when it finds a change. */
public enum Priority {
  /** A save of at most one chunk. */
  SMALL_SAVE,
  LARGE_SAVE,
  /** A file of any size that is one of many, and background work. */
  IMPORT;

  /** Returns the priority of a file of {@code size} bytes whose change is in {@code lane}. */
  public static Priority of(Lane lane, long size) {
    if (lane == Lane.BULK) {
      return IMPORT;
    }
    return size <= Content.MAX_CHUNK_BYTES ? SMALL_SAVE : LARGE_SAVE;
  }

  /** An unknown value is an import. */
  public static Priority fromProto(PriorityProto proto) {
    return switch (proto) {
      case SMALL_SAVE -> SMALL_SAVE;
      case LARGE_SAVE -> LARGE_SAVE;
      case IMPORT, UNRECOGNIZED -> IMPORT;
    };
  }

  public PriorityProto toProto() {
    return switch (this) {
      case SMALL_SAVE -> PriorityProto.SMALL_SAVE;
      case LARGE_SAVE -> PriorityProto.LARGE_SAVE;
      case IMPORT -> PriorityProto.IMPORT;
    };
  }

  /** Returns the threads and connections for the content. A large save must delay no small one. */
  public Lane getLane() {
    return this == SMALL_SAVE ? Lane.INTERACTIVE : Lane.BULK;
  }
}
