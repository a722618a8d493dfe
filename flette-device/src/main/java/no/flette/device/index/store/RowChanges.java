package no.flette.device.index.store;

import java.io.IOException;
import no.flette.grid.format.FormatException;
import org.jspecify.annotations.Nullable;

/** Encodes a sequence of row writes and deletes. */
public final class RowChanges {
  /** Receives one change. {@code value} is null for a delete. */
  public interface Visitor {
    void visitChange(byte[] key, byte @Nullable [] value) throws IOException;
  }

  private final RowWriter writer = new RowWriter();

  public static void visitChanges(byte[] changes, Visitor visitor) throws IOException {
    for (RowReader reader = new RowReader(changes); reader.hasRemaining(); ) {
      byte[] key = reader.readBytes();
      FormatException.checkRange("key length", key.length, 1, Integer.MAX_VALUE);
      visitor.visitChange(key, reader.readNumber() == 0 ? null : reader.readBytes());
    }
  }

  public void addChange(byte[] key, byte @Nullable [] value) {
    writer.writeBytes(key);
    writer.writeNumber(value == null ? 0 : 1);
    if (value != null) {
      writer.writeBytes(value);
    }
  }

  public byte[] toBytes() {
    return writer.toBytes();
  }
}
